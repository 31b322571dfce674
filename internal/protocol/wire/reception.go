package wire

import (
	"encoding/binary"

	"example.com/meshrelay/internal/base/binenc"
)

// MaxReceptionSeconds is the longest outage that an attendee can report afterwards.
const MaxReceptionSeconds = 120

// PlayedSecond counts what an attendee played on time of the media that was captured in one second.
type PlayedSecond struct {
	// AudioCount is in chunks. MainCount, MiddleCount and ReducedCount are the frames that were shown as the active
	// speaker's picture, from main video, from middle video and from a thumbnail stream.
	AudioCount, MainCount, MiddleCount, ReducedCount uint16
	// IsStarting is true while a new attendee may be waiting for its first key frame.
	IsStarting bool
}

// HasPicture reports whether a frame of the active speaker's picture was shown.
func (second PlayedSecond) HasPicture() bool {
	return second.MainCount > 0 || second.MiddleCount > 0 || second.ReducedCount > 0
}

// Peering is what an attendee exchanges with other attendees.
type Peering uint8

// The values of Peering.
const (
	// NotUploading applies if neither of the others does.
	NotUploading Peering = iota
	// Uploading has sent media to an attendee in the last seconds.
	Uploading
	// Unreachable was assigned peers, and has exchanged media with none of them.
	Unreachable
)

// Reception is the part of a Report that only the console and the reports use.
type Reception struct {
	// Seconds repeats each second until a cell has confirmed it. The first starts at FirstSecond of the
	// region clock with ClockID.
	ClockID     uint16
	FirstSecond int64
	Seconds     []PlayedSecond
	Peering     Peering
	// IsForwarded is true if Seconds were sent on to a WHEP player, which does not say what it has played.
	IsForwarded bool
}

// forwardedFlag is Reception.IsForwarded in the byte of Reception.Peering.
const forwardedFlag = 0x80

func appendReception(buffer []byte, reception *Reception) []byte {
	flags := byte(reception.Peering)
	if reception.IsForwarded {
		flags |= forwardedFlag
	}
	buffer = append(buffer, flags, byte(len(reception.Seconds)))
	if len(reception.Seconds) == 0 {
		return buffer
	}
	buffer = binary.AppendVarint(binary.BigEndian.AppendUint16(buffer, reception.ClockID), reception.FirstSecond)
	for _, second := range reception.Seconds {
		for _, count := range [...]uint16{second.AudioCount, second.MainCount, second.ReducedCount} {
			buffer = binary.AppendUvarint(buffer, uint64(count))
		}
		countAndFlag := uint64(second.MiddleCount) << 1
		if second.IsStarting {
			countAndFlag |= 1
		}
		buffer = binary.AppendUvarint(buffer, countAndFlag)
	}
	return buffer
}

func readReception(reader *binenc.Reader) Reception {
	flags := reader.ReadUint8()
	reception := Reception{Peering: min(Peering(flags&^forwardedFlag), Unreachable), IsForwarded: flags&forwardedFlag != 0}
	secondCount := min(reader.ReadUint8(), MaxReceptionSeconds)
	if secondCount == 0 {
		return reception
	}
	reception.ClockID, reception.FirstSecond = reader.ReadUint16(), reader.ReadVarint()
	reception.Seconds = make([]PlayedSecond, secondCount)
	for index := range reception.Seconds {
		reception.Seconds[index] = PlayedSecond{
			AudioCount: uint16(reader.ReadUvarint()), MainCount: uint16(reader.ReadUvarint()), ReducedCount: uint16(reader.ReadUvarint()),
		}
		countAndFlag := reader.ReadUvarint()
		reception.Seconds[index].MiddleCount, reception.Seconds[index].IsStarting = uint16(countAndFlag>>1), countAndFlag&1 != 0
	}
	return reception
}
