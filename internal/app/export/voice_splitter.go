package export

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/export/matroska"
)

// voiceSegment is a file with one voice's packets for a segment's input.
type voiceSegment struct {
	// name is empty if the voice is silent.
	name string
	// leadDuration is the time by which the file's first packet precedes the input.
	leadDuration time.Duration
}

// voiceSplitter writes an audio track without gaps as one file for each segment of the mix. Seeking in the speaker's own file
// would decode from its last video key frame, which can be an hour earlier.
type voiceSplitter struct {
	directory  string
	voiceIndex int

	segments []voiceSegment
	endTime  time.Duration
	// err is the first failure, which costs only the MP4.
	err error
	// pending has the packets from the start of the next segment's input.
	pending []packet
}

func (splitter *voiceSplitter) addPacket(next packet) {
	splitter.pending, splitter.endTime = append(splitter.pending, next), next.time+matroska.GetOpusDuration(next.payload)
	if _, end := getSegmentInput(len(splitter.segments)); splitter.endTime >= end {
		splitter.writeSegment()
	}
}

func (splitter *voiceSplitter) finishTrack() {
	for time.Duration(len(splitter.segments))*segmentDuration < splitter.endTime {
		splitter.writeSegment()
	}
}

func (splitter *voiceSplitter) writeSegment() {
	index := len(splitter.segments)
	start, _ := getSegmentInput(index)
	segment := voiceSegment{leadDuration: start - splitter.pending[0].time}
	if splitter.err == nil && slices.ContainsFunc(splitter.pending, func(next packet) bool { return !bytes.Equal(next.payload, opusSilence) }) {
		segment.name = fmt.Sprintf("voice-%d-%d.webm", splitter.voiceIndex, index)
		splitter.err = writeAudioFile(filepath.Join(splitter.directory, segment.name), splitter.pending)
	}
	splitter.segments = append(splitter.segments, segment)
	nextStart, _ := getSegmentInput(index + 1)
	for len(splitter.pending) > 1 && splitter.pending[1].time <= nextStart {
		splitter.pending = splitter.pending[1:]
	}
}

func writeAudioFile(path string, packets []packet) error {
	writer, err := matroska.CreateFile(path, nil, true, matroska.Metadata{})
	if err != nil {
		return err
	}
	for _, next := range packets {
		if err = writer.WriteAudio(next.time-packets[0].time, next.payload); err != nil {
			break
		}
	}
	return errors.Join(err, writer.Close())
}
