package export

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// A speaker writes its first frames to its disk in a provisional offline epoch, and replaces them once it has the final one. If a
// stall or an old copy of the disk keeps the provisional frames, a later start sends them too.

const (
	// maxHeldCounter exceeds the counters of a provisional epoch, which holds seconds of media or spool.MaxProvisionalBytes.
	maxHeldCounter = 8192
	// maxDuplicateSkew bounds the difference between the programme times of a frame's two versions, which have one clock.
	maxDuplicateSkew = media.MaxErrorBound
)

// frameContent is equal for both versions of a frame.
type frameContent struct {
	// latestTimestamp is the end of the source span, which no revision changes.
	latestTimestamp, checksum uint32
	chunkCount                uint16
}

// getHeldFrames returns the frames that can have another version.
func (stream *indexedStream) getHeldFrames() []Frame {
	if end := slices.IndexFunc(stream.frames, func(frame Frame) bool { return frame.FirstCounter >= maxHeldCounter }); end >= 0 {
		return stream.frames[:end]
	}
	return stream.frames
}

func (stream *indexedStream) getContent(frame Frame) frameContent {
	return frameContent{latestTimestamp: frame.sourceTimestamp + frame.sourceSpan, checksum: stream.checksums[frame.FirstCounter], chunkCount: frame.ChunkCount}
}

// removeFramesOf removes each audio packet and each whole group of pictures that other also has.
func (stream *indexedStream) removeFramesOf(other *indexedStream) {
	otherTimes := map[frameContent]time.Duration{}
	for _, frame := range other.getHeldFrames() {
		otherTimes[other.getContent(frame)] = frame.GetTime()
	}
	isUnique := func(frame Frame) bool {
		otherTime, isPresent := otherTimes[stream.getContent(frame)]
		return !isPresent || frame.FirstCounter >= maxHeldCounter || (otherTime-frame.GetTime()).Abs() > maxDuplicateSkew
	}
	kept := stream.frames[:0]
	for rest := stream.frames; len(rest) > 0; {
		count := 1
		for count < len(rest) && stream.id.Kind != media.Audio && !rest[count].IsKey {
			count++
		}
		if slices.ContainsFunc(rest[:count], isUnique) {
			kept = append(kept, rest[:count]...)
		}
		rest = rest[count:]
	}
	stream.frames = kept
}

// removeProvisionalFrames removes from each offline epoch the frames that another epoch of its speaker has, unless that is a shorter
// offline one. It follows dateFrames, and returns the sources that still have frames.
func removeProvisionalFrames(sources []*indexedSource) []*indexedSource {
	for _, source := range sources {
		for _, other := range sources {
			isFinal := !other.id.Epoch.IsOffline() || other.end >= source.end
			if source == other || !source.id.Epoch.IsOffline() || source.id.Speaker != other.id.Speaker || !isFinal ||
				other.start-maxDuplicateSkew > source.end || source.start-maxDuplicateSkew > other.end {
				continue
			}
			for kind := range source.streams {
				source.streams[kind].removeFramesOf(&other.streams[kind])
			}
		}
	}
	return keepSourcesWithFrames(sources)
}
