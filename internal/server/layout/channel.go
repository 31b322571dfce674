package layout

import (
	"iter"
	"math"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// boundaryMargin exceeds the difference between the capture times of two chunks of one frame, which
// can pass through different clock offsets.
const boundaryMargin = 2 * time.Millisecond

// maxPostponement is the most by which a switch dates a frame after its capture. With the largest playout delay, the frame
// is still due within the 800 ms for which video may be played.
const maxPostponement = 270 * time.Millisecond

// span is a stream's time on a channel. Its stream is the zero value if the channel is empty.
type span struct {
	stream       media.StreamID
	firstCounter uint32
	// startTime is the earliest capture time that the span's chunks are published with.
	startTime clock.Instant
}

func (span span) hasChunk(chunk *livechunk.Chunk) bool {
	return span.stream == chunk.Stream && chunk.Counter >= span.firstCounter
}

type channel struct {
	target media.StreamID
	// previous keeps the frames that were captured before current.startTime and arrive after the switch.
	current, previous span
	// latestTime is the latest capture time that the channel has published, and latestKeyTime that of a key frame.
	latestTime, latestKeyTime clock.Instant
	// rejectsKeyFrames is true once a key frame of current has prevented the switch to target. Its next one ends current.
	rejectsKeyFrames bool
}

func (channel *channel) setTarget(target media.StreamID) {
	channel.rejectsKeyFrames = channel.rejectsKeyFrames && target == channel.target
	if channel.target = target; target.Speaker == 0 {
		channel.current, channel.previous = span{}, span{}
	}
}

func (channel *channel) isAwaiting(stream media.StreamID) bool {
	return channel.target == stream && channel.current.stream != stream
}

// startSpan switches to target at a key frame. If the old stream is over maxPostponement ahead, players skip its last frames.
// A key frame among those would switch them back, so the channel then awaits the next key frame of target.
func (channel *channel) startSpan(firstCounter uint32, captureTime clock.Instant) (hasSwitched bool) {
	startTime := min(max(captureTime, channel.latestTime.Add(boundaryMargin)), captureTime.Add(maxPostponement))
	if channel.rejectsKeyFrames = startTime < channel.latestKeyTime.Add(boundaryMargin); channel.rejectsKeyFrames {
		return false
	}
	channel.previous, channel.current = channel.current, span{stream: channel.target, firstCounter: firstCounter, startTime: startTime}
	return true
}

func (layout *Layout) addVideoChunk(now clock.Instant, speaker *speakerState, chunk *livechunk.Chunk) (channels media.ChannelSet) {
	// A chunk is published once, so a channel cannot start at a key frame that another has passed.
	frameStart, hasSwitched := chunk.GetFrameStart(), false
	if chunk.Header.IsKey && frameStart >= speaker.publishedEnds[chunk.Stream.Kind] {
		for index := range layout.channels {
			if channel := &layout.channels[index]; channel.isAwaiting(chunk.Stream) && channel.startSpan(frameStart, chunk.CaptureTime) {
				hasSwitched = true
			}
		}
	}
	if !hasSwitched {
		return layout.publishVideoChunk(now, speaker, chunk)
	}
	// Chunks of this and later frames may have overtaken chunk. The cache has them, and chunk itself.
	for cached := range layout.config.GetCache(chunk.Stream).GetChunks(frameStart, math.MaxUint32) {
		channels = layout.publishVideoChunk(now, speaker, cached)
	}
	return channels
}

func (layout *Layout) publishVideoChunk(now clock.Instant, speaker *speakerState, chunk *livechunk.Chunk) (channels media.ChannelSet) {
	if chunk.Mark >= media.Backstage {
		return 0
	}
	// A thumbnail can leave one channel while it enters another, so all spans together decide its time.
	captureTime := chunk.CaptureTime
	for index := range layout.channels {
		for _, span := range [...]span{layout.channels[index].current, layout.channels[index].previous} {
			if span.hasChunk(chunk) {
				captureTime = max(captureTime, span.startTime)
			}
		}
	}
	for index := range layout.channels {
		channel := &layout.channels[index]
		if channel.rejectsKeyFrames && chunk.Header.IsKey && channel.current.hasChunk(chunk) && captureTime > channel.latestKeyTime.Add(boundaryMargin) {
			channel.previous, channel.current = channel.current, span{startTime: captureTime.Add(-boundaryMargin)}
		}
		if channel.current.hasChunk(chunk) || (channel.previous.hasChunk(chunk) && captureTime < channel.current.startTime) {
			channels, channel.latestTime = channels|1<<index, max(channel.latestTime, captureTime)
			if chunk.Header.IsKey {
				channel.latestKeyTime = max(channel.latestKeyTime, captureTime)
			}
		}
	}
	if channels == 0 {
		return 0
	}
	speaker.publishedEnds[chunk.Stream.Kind] = max(speaker.publishedEnds[chunk.Stream.Kind], chunk.Counter+1)
	layout.config.PublishChunk(now, chunk, channels, captureTime)
	return channels
}

// GetCurrentChannels returns the channels that carry chunk and have not switched to another stream since.
func (layout *Layout) GetCurrentChannels(chunk *livechunk.Chunk) (channels media.ChannelSet) {
	for index := range layout.channels {
		if layout.channels[index].current.hasChunk(chunk) {
			channels |= 1 << index
		}
	}
	return channels
}

// IsStreamShown reports whether a channel carries or awaits stream, or returns to it once it is no longer shed.
func (layout *Layout) IsStreamShown(stream media.StreamID) bool {
	for index := range layout.channels {
		if channel := &layout.channels[index]; channel.target == stream || channel.current.stream == stream {
			return true
		}
	}
	active := layout.findSpeaker(layout.GetActiveSpeaker())
	return active != nil && stream == active.getStream(media.MainVideo)
}

// GetAwaitedStreams yields the streams whose key frame a channel awaits. With includeCurrent, it also
// yields those that channels already carry.
func (layout *Layout) GetAwaitedStreams(includeCurrent bool) iter.Seq[media.StreamID] {
	return func(yield func(media.StreamID) bool) {
		for index := range layout.channels {
			channel := &layout.channels[index]
			if channel.target.Speaker != 0 && (includeCurrent || channel.isAwaiting(channel.target)) && !yield(channel.target) {
				return
			}
		}
	}
}
