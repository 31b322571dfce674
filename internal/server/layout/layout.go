package layout

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// PresenceTimeout is how long a stream stays selectable without a chunk or a call of NotePresence.
const PresenceTimeout = time.Second

// Config connects a Layout to its server.
type Config struct {
	// ThumbnailCount is at most media.MaxThumbnailCount.
	ThumbnailCount int
	// HasMiddleLayer enables media.MiddleChannel.
	HasMiddleLayer bool
	// GetCache returns the recent chunks of stream, or nil.
	GetCache func(stream media.StreamID) *livechunk.Cache
	// PublishChunk receives each chunk of the programme once, also while that is media.NotLive. captureTime differs from
	// the chunk's only just after a switch: on a channel, no frame of the old stream is later than the
	// key frame of the new one.
	PublishChunk func(now clock.Instant, chunk *livechunk.Chunk, channels media.ChannelSet, captureTime clock.Instant)
}

type speakerState struct {
	control.SpeakerState
	epoch media.Epoch
	// presenceTime is the last sign of the program, and presenceTimes that of each stream.
	presenceTime  clock.Instant
	presenceTimes [media.KindCount]clock.Instant
	// noSourceTime is the last call of NoteNoSource, or 0.
	noSourceTime clock.Instant
	// publishedEnds is the counter after the highest published chunk of each video stream.
	publishedEnds [media.KindCount]uint32
	// claimCounter is the counter of the speaker's latest claim.
	claimCounter uint64
	voice        voice
	shedding     [media.KindCount]shedState
	presentation presentation
}

func (speaker *speakerState) getStream(kind media.Kind) media.StreamID {
	return media.StreamID{Epoch: speaker.epoch, Speaker: speaker.ID, Kind: kind}
}

func (speaker *speakerState) hasStream(now clock.Instant, kind media.Kind) bool {
	return speaker.presenceTimes[kind] != 0 && now.Sub(speaker.presenceTimes[kind]) < PresenceTimeout
}

func (speaker *speakerState) canShow(now clock.Instant, kind media.Kind) bool {
	return speaker != nil && speaker.IsOnStage && speaker.hasStream(now, kind)
}

// Layout is one server's selection of speakers and the state of its channels.
type Layout struct {
	config  Config
	control *control.Snapshot
	// speakers is ordered by ID.
	speakers []*speakerState
	claim    Claim
	// selection has the speaker of each channel, or 0. Those of media.PictureChannels are the active speaker.
	selection []media.SpeakerID
	channels  []channel
}

// The indexes of the channels, which are also their bits in a media.ChannelSet.
const (
	mainIndex = iota
	fallbackIndex
	middleIndex
	firstThumbnailIndex
)

// New returns a layout without speakers.
func New(config Config) *Layout {
	count := firstThumbnailIndex + config.ThumbnailCount
	return &Layout{config: config, selection: make([]media.SpeakerID, count), channels: make([]channel, count)}
}

func (layout *Layout) searchSpeaker(id media.SpeakerID) (index int, isFound bool) {
	return slices.BinarySearchFunc(layout.speakers, id, func(speaker *speakerState, id media.SpeakerID) int { return cmp.Compare(speaker.ID, id) })
}

func (layout *Layout) findSpeaker(id media.SpeakerID) *speakerState {
	if index, isFound := layout.searchSpeaker(id); isFound {
		return layout.speakers[index]
	}
	return nil
}

func (layout *Layout) getSpeaker(id media.SpeakerID) *speakerState {
	index, isFound := layout.searchSpeaker(id)
	if !isFound {
		layout.speakers = slices.Insert(layout.speakers, index, &speakerState{SpeakerState: layout.control.GetSpeaker(id)})
	}
	return layout.speakers[index]
}

// SetControl applies the producers' pin, mutes and stage.
func (layout *Layout) SetControl(now clock.Instant, snapshot *control.Snapshot) {
	layout.control = snapshot
	for _, speaker := range layout.speakers {
		speaker.SpeakerState = snapshot.GetSpeakerAt(speaker.ID, speaker.epoch)
	}
	layout.HandleTick(now)
}

// NotePresence records that the program of id runs with epoch, which is its latest, and that it has
// the streams for which hasKind returns true.
func (layout *Layout) NotePresence(now clock.Instant, id media.SpeakerID, epoch media.Epoch, hasKind func(media.Kind) bool) {
	speaker := layout.getSpeaker(id)
	hasChanged := speaker.epoch != epoch
	if hasChanged {
		speaker.epoch, speaker.publishedEnds, speaker.shedding = epoch, [media.KindCount]uint32{}, [media.KindCount]shedState{}
		speaker.SpeakerState, speaker.presentation = layout.control.GetSpeakerAt(id, epoch), presentation{}
	}
	speaker.presenceTime = now
	for kind := range media.Kind(media.KindCount) {
		if hasKind(kind) {
			hasChanged = hasChanged || !speaker.hasStream(now, kind)
			speaker.presenceTimes[kind] = now
		}
	}
	if hasChanged {
		layout.HandleTick(now)
	}
}

// NoteNoSource records that the program of id has no page or encoder.
func (layout *Layout) NoteNoSource(now clock.Instant, id media.SpeakerID) {
	layout.getSpeaker(id).noSourceTime = now
}

// HasLeft reports whether the program of id had no source when it was last present. Its last chunks may follow that message.
func (layout *Layout) HasLeft(id media.SpeakerID) bool {
	speaker := layout.findSpeaker(id)
	return speaker != nil && speaker.noSourceTime != 0 && speaker.presenceTime.Sub(speaker.noSourceTime) < PresenceTimeout
}

// AddChunk publishes chunk if it is audible or on a channel. It returns the chunk's channels.
// chunk.Mark must include this server's control state.
func (layout *Layout) AddChunk(now clock.Instant, chunk *livechunk.Chunk) (channels media.ChannelSet) {
	stream := chunk.Stream
	layout.NotePresence(now, stream.Speaker, stream.Epoch, func(kind media.Kind) bool { return kind == stream.Kind })
	speaker := layout.getSpeaker(stream.Speaker)
	if stream.Kind == media.Audio {
		speaker.voice.addChunk(now, chunk, layout.claim.Speaker == stream.Speaker)
	} else if speaker.presentation.addChunk(chunk) {
		layout.HandleTick(now)
	}
	switch {
	case chunk.Mark >= media.Backstage:
	case stream.Kind != media.Audio:
		channels = layout.addVideoChunk(now, speaker, chunk)
	case layout.admitAudio(now, speaker, chunk):
		layout.config.PublishChunk(now, chunk, 0, chunk.CaptureTime)
	}
	return channels
}

// AddInterpretedChunk records the presence and the level of an interpreter, whose audio is no part of the programme.
func (layout *Layout) AddInterpretedChunk(now clock.Instant, chunk *livechunk.Chunk) {
	layout.NotePresence(now, chunk.Stream.Speaker, chunk.Stream.Epoch, func(kind media.Kind) bool { return kind == media.Audio })
	layout.getSpeaker(chunk.Stream.Speaker).voice.addChunk(now, chunk, false)
}

// Activity describes what a speaker is doing.
type Activity struct {
	IsPresent, IsTalking, HasAudio, HasMainVideo, HasThumbnail, HasScreen bool
}

// GetActivity returns the activity of the program of id with epoch.
func (layout *Layout) GetActivity(now clock.Instant, id media.SpeakerID, epoch media.Epoch) Activity {
	speaker := layout.findSpeaker(id)
	if speaker == nil || speaker.epoch != epoch || now.Sub(speaker.presenceTime) >= PresenceTimeout {
		return Activity{}
	}
	return Activity{
		IsPresent: true, IsTalking: speaker.voice.hasVoiceWithin(now, media.TalkspurtGap), HasAudio: speaker.hasStream(now, media.Audio),
		HasMainVideo: speaker.hasStream(now, media.MainVideo), HasThumbnail: speaker.hasStream(now, media.ThumbnailVideo),
		HasScreen: speaker.presentation.hasScreen && speaker.hasStream(now, media.MainVideo),
	}
}
