package server_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

// extremeFields are the least and the largest values of fixed and variable-length integers.
var extremeFields = [][]byte{
	{0}, {0xff}, {0, 0, 0, 0, 0, 0, 0, 0}, {0xff, 0xff}, {0xff, 0xff, 0xff, 0xff, 0x07}, {0x80, 0, 0, 0, 0, 0, 0, 0},
	{0x7f, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, {0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff},
}

// corruptMessages returns a well-framed packet in which one in corruptionPeriod of plaintext's messages is
// changed. seen collects the messages, so that old ones can be repeated to any receiver.
func corruptMessages(random *rand.Rand, corruptionPeriod int, seen *[][]byte, plaintext []byte) []byte {
	const lengthBits = 11
	output, reader := slices.Clone(plaintext[:wire.PacketHeaderBytes]), wire.NewPacketReader(plaintext)
	for messageType, body, isPresent := reader.ReadMessage(); isPresent; messageType, body, isPresent = reader.ReadMessage() {
		isChanged := random.IntN(corruptionPeriod) == 0
		if index := random.IntN(min(len(body), 48) + 1); isChanged {
			switch field := extremeFields[random.IntN(len(extremeFields))]; random.IntN(6) {
			case 0:
				messageType = wire.Type(random.IntN(int(wire.CancelType) + 2))
			case 1:
				body = slices.Concat(body[:index], field, body[min(index+1, len(body)):])
			case 2:
				copy(body[index:], field)
			case 3:
				copy(body[index:], []byte{byte(random.Uint32())})
			default:
				output = append(output, (*seen)[random.IntN(len(*seen))]...)
			}
		}
		message := append(binary.BigEndian.AppendUint16(nil, uint16(messageType)<<lengthBits|uint16(len(body))), body...)
		if output = append(output, message...); len(body) < 200 || isChanged {
			*seen = append(*seen, message)
		}
	}
	return output[:min(len(output), session.MaxPlaintextBytes)]
}

// FuzzAttendeeMessages lets half of the attendees send corrupt and repeated messages under valid keys,
// to their cells and their peers. No node may crash, stall or play a wrong frame.
func FuzzAttendeeMessages(f *testing.F) {
	f.Add(uint64(1), uint8(2), wire.Join{ID: 9}.AppendTo(wire.Goodbye{}.AppendTo(nil)))
	f.Add(uint64(2), uint8(20), wire.Report{}.AppendTo(wire.Join{ID: 9, Suppliers: [16]wire.PeerID{wire.ServerSupplier, wire.ServerSupplier + 1}}.AppendTo(nil)))
	f.Add(uint64(3), uint8(5), wire.Fault{Supplier: wire.ServerSupplier, Stripes: 0xffff}.AppendTo(wire.Demand{Stripes: 0xffff}.AppendTo(nil)))
	f.Add(uint64(4), uint8(9), wire.Nack{Count: 255}.AppendTo(wire.ManifestRequest{End: 1 << 62}.AppendTo(nil)))
	f.Fuzz(func(t *testing.T, seed uint64, corruptionPeriod uint8, insertedMessages []byte) {
		meeting := servertest.StartMeeting(t, seed)
		attendees := meeting.StartAttendees(12)
		seen := [][]byte{insertedMessages}
		for _, faulty := range attendees[:len(attendees)/2] {
			faulty.ScheduleTask(time.Duration(meeting.Random.Int64N(int64(servertest.WarmupDuration))), func(clock.Instant) {
				faulty.RewriteMessage = func(plaintext []byte) []byte {
					if meeting.Random.IntN(8*int(corruptionPeriod)+8) == 0 {
						plaintext = append(plaintext, insertedMessages...)
					}
					return corruptMessages(meeting.Random, int(corruptionPeriod)+1, &seen, plaintext)
				}
			})
		}
		meeting.RunFor(servertest.WarmupDuration)
		if shares := meeting.MeasurePlayedShares(attendees[len(attendees)/2:], 2*time.Second); shares[media.Audio] < 0.9 {
			t.Errorf("correct attendees played %.3f of the audio, expected at least 0.9", shares[media.Audio])
		}
	})
}
