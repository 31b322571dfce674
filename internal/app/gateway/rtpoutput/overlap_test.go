package rtpoutput_test

import (
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
	"example.com/meshrelay/internal/protocol/media"
)

// getAudioSpan returns the RTP time from the first packet of track 0 to the last.
func (packets recorder) getAudioSpan() time.Duration {
	return time.Duration(packets[0][len(packets[0])-1].Timestamp-packets[0][0].Timestamp) * time.Second / 48_000
}

func TestShortenedPauseAddsNoAudioDelay(t *testing.T) {
	packets, offset := recorder{}, time.Duration(0)
	writer := rtpoutput.NewAudioWriter(1, packets.sendPacket)
	writeAudio(writer, 1, 0, offset, 25)
	for counter := uint32(1); counter <= 50; counter++ {
		offset += 10 * time.Millisecond
		writeAudio(writer, 1, counter, offset, 70)
	}
	pauseEndCount := len(packets[0])
	for counter := uint32(51); counter <= 100; counter++ {
		offset += 20 * time.Millisecond
		writeAudio(writer, 1, counter, offset, 25)
	}
	if delay, voiceCount := packets.getAudioSpan()-offset, len(packets[0])-pauseEndCount; delay.Abs() > 25*time.Millisecond || voiceCount != 50 {
		t.Errorf("RTP time minus capture time is %v with %d voice packets, expected at most 25ms and 50", delay, voiceCount)
	}
	for index, packet := range packets[0][1:] {
		if previous := packets[0][index]; packet.SequenceNumber != previous.SequenceNumber+1 || packet.Timestamp != previous.Timestamp+960 {
			t.Fatalf("packet %v follows %v, expected no gap", packet.Header, previous.Header)
		}
	}
}

func TestSourceChangesAddNoAudioDelay(t *testing.T) {
	packets, offset := recorder{}, -10*time.Millisecond
	writer := rtpoutput.NewAudioWriter(1, packets.sendPacket)
	for turn := range uint32(30) {
		offset -= 10 * time.Millisecond
		for index := range uint32(50) {
			offset += 20 * time.Millisecond
			writeAudio(writer, media.SpeakerID(1+turn%2), 50*turn+index, offset, uint8(20+index/2))
		}
	}
	if delay, turnCount := packets.getAudioSpan()-offset, len(slices.Compact(packets.getSources(0))); delay.Abs() > 25*time.Millisecond || turnCount != 30 {
		t.Errorf("RTP time minus capture time is %v after %d turns, expected at most 25ms after 30", delay, turnCount)
	}
}

func TestFastAudioClockLosesNoAudiblePacket(t *testing.T) {
	packets := recorder{}
	writer := rtpoutput.NewAudioWriter(1, packets.sendPacket)
	for counter := range uint32(1000) {
		writeAudio(writer, 1, counter, time.Duration(counter)*19900*time.Microsecond, 25)
	}
	if count := len(packets[0]); count != 1000 {
		t.Errorf("packet count is %d, expected 1000", count)
	}
}

func TestTrackIsNotIdleBetweenLongPackets(t *testing.T) {
	packets := recorder{}
	writer := rtpoutput.NewAudioWriter(1, packets.sendPacket)
	for counter := range uint32(20) {
		for index, level := range []uint8{25, 65} {
			offset := time.Duration(120*int(counter)+100*index) * time.Millisecond
			frame := newFrame(media.SpeakerID(1+index), media.Audio, counter, offset, []byte{0xfb, 6}) // 6 frames of 20 ms.
			frame.Header = media.Header{Codec: media.Opus, IsKey: true, Level: level}
			writer.WriteFrame(frame.CaptureTime, frame)
		}
	}
	if sources := slices.Compact(packets.getSources(0)); !slices.Equal(sources, []uint32{1}) {
		t.Errorf("sources are %v, expected only speaker 1", sources)
	}
}
