package checker

import (
	"fmt"
	"math/bits"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker/synthetic"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

const (
	// PlayDeadline is the longest time from capture to the player for a frame that is on time.
	PlayDeadline = 540 * time.Millisecond
	// MaxSpeakerCount lets a set of speakers fit one word.
	MaxSpeakerCount = 64
	// startDelay is the time from an attendee's start, or the end of an outage, until media is owed.
	startDelay = 2 * time.Second
	// After the scenario's go_live_at, audio is owed from liveAudioDelay, and video from the first key frame after liveVideoDelay.
	liveAudioDelay, liveVideoDelay = time.Second, 4 * time.Second
	// switchDelay is the time after the overlap of two turns during which both speakers' video counts.
	switchDelay = time.Second
	// DrainTime follows the measured time, so that its last frames can be played and saved, and its
	// last egress window can be compared with later delivery.
	DrainTime = 3 * time.Second
	// tickDuration is the step of the sliding egress window.
	tickDuration = 100 * time.Millisecond
)

// Period is the time from Start up to, and excluding, End. End may be plan.Never.
type Period struct {
	Start, End time.Duration
}

func (period Period) containsTime(instant time.Duration) bool {
	return instant >= period.Start && instant < period.End
}

// SourceOutage is a period in which a speaker's media cannot reach a region.
type SourceOutage struct {
	Period
	Speaker media.SpeakerID
	// Region is an index, or scenario.Any if the speaker itself is down or cut off.
	Region int
}

// Config is what the checker knows before a run.
type Config struct {
	Plan          *plan.Plan
	SourceOutages []SourceOutage
	// StartsWaiting is true if the meeting begins before it is live, with every speaker backstage. HasCommands is true
	// if the driver calls Shard.NoteCommands.
	StartsWaiting, HasCommands bool
	// HasRewinds permits Attendee.NoteRewind.
	HasRewinds bool
}

// NewConfig returns the configuration with the outages that the events of runPlan cause.
func NewConfig(runPlan *plan.Plan) Config {
	_, startsWaiting := runPlan.GetGoLiveTime()
	config := Config{Plan: runPlan, StartsWaiting: startsWaiting, HasCommands: startsWaiting, HasRewinds: runPlan.Scenario.HasRewinds()}
	for _, event := range runPlan.Events {
		period := Period{Start: event.Start, End: event.End}
		if event.Action == scenario.ActionRestartSpeaker {
			config.SourceOutages = append(config.SourceOutages, SourceOutage{period, runPlan.Speakers[event.Speaker].ID, scenario.Any})
		}
		if event.Action != scenario.ActionPartition {
			continue
		}
		for _, speaker := range runPlan.Speakers {
			for region := range runPlan.Scenario.Regions {
				if slices.Contains(event.Regions, region) != slices.Contains(event.Regions, speaker.Region) {
					config.SourceOutages = append(config.SourceOutages, SourceOutage{period, speaker.ID, region})
				}
			}
		}
	}
	return config
}

// speakerSet has bit i set for the speaker with ID i+1.
type speakerSet = uint64

func getSpeakerBit(speaker media.SpeakerID) speakerSet { return 1 << (speaker - 1) }

// slot is what one region is owed in one frame interval. Every speaker captures one frame of a kind
// in each slot, and the slot's index is that frame's synthetic.Descriptor.Index.
type slot struct {
	// accepted holds the talking speakers for audio. For video it holds the speakers whose picture
	// counts as the active speaker's.
	accepted speakerSet
	// interpreters holds those whose audio is owed to their listeners.
	interpreters speakerSet
	second       int32
	// owedCount is the number of frames owed.
	owedCount uint8
}

// Meeting is the ground truth of a run.
type Meeting struct {
	config   Config
	scenario *scenario.Scenario
	profile  synthetic.Profile
	source   *synthetic.Source
	// slots is indexed by region, kind and slot index.
	slots       [][media.KindCount][]slot
	intervals   [media.KindCount]time.Duration
	maxCounters [media.KindCount]int64
	// phases is indexed by speaker ID - 1 and kind.
	phases [][media.KindCount]time.Duration
	// Seconds and ticks are counted from origin, which is at most 0, so that one of each starts with
	// the measured time. The seconds from firstSecond up to endSecond are measured.
	origin                 time.Duration
	firstSecond, endSecond int
	measured               Period
	// recoveryHorizons has, for each event, the period whose bad seconds are attributed to it.
	recoveryHorizons []Period
	// eventStarts is sorted.
	eventStarts []time.Duration
}

// NewMeeting computes what is owed to whom and when.
func NewMeeting(config Config) (*Meeting, error) {
	runPlan, source := config.Plan, config.Plan.Scenario
	if len(runPlan.Speakers) == 0 || len(runPlan.Speakers) > MaxSpeakerCount {
		return nil, fmt.Errorf("check meeting: speaker count is %d, expected 1 to %d", len(runPlan.Speakers), MaxSpeakerCount)
	}
	meeting := &Meeting{config: config, scenario: source, profile: newProfile(source.Media), measured: Period{source.Warmup, runPlan.End}}
	meeting.source = synthetic.NewSource(meeting.profile, source.Seed)
	meeting.firstSecond = int((source.Warmup + time.Second - 1) / time.Second)
	meeting.endSecond = meeting.firstSecond + int((source.Duration+time.Second-1)/time.Second)
	meeting.origin = source.Warmup - time.Duration(meeting.firstSecond)*time.Second
	meeting.recoveryHorizons = listRecoveryHorizons(runPlan)
	for _, event := range runPlan.Events {
		meeting.eventStarts = append(meeting.eventStarts, event.Start)
	}
	slices.Sort(meeting.eventStarts)
	meeting.phases = make([][media.KindCount]time.Duration, len(runPlan.Speakers))
	meeting.slots = make([][media.KindCount][]slot, len(source.Regions))
	for kind := range media.Kind(media.KindCount) {
		meeting.intervals[kind] = meeting.source.GetFrameInterval(kind)
		for index, speaker := range runPlan.Speakers {
			meeting.phases[index][kind] = meeting.source.GetCaptureTime(speaker.ID, kind, 0)
		}
		meeting.buildSlots(kind)
		frameChunkCount := 2 * max(meeting.countChunks(synthetic.Descriptor{Kind: kind, IsKey: true}), meeting.countChunks(synthetic.Descriptor{Kind: kind}))
		meeting.maxCounters[kind] = int64(len(meeting.slots[0][kind])) * frameChunkCount
	}
	return meeting, nil
}

func newProfile(source scenario.Media) synthetic.Profile {
	convertVideo := func(video scenario.Video) synthetic.VideoProfile {
		return synthetic.VideoProfile{Bitrate: int64(video.Bitrate), FrameRate: video.FramesPerSecond, KeyFrameInterval: video.KeyFrameInterval, KeyFrameRatio: video.KeyFrameRatio}
	}
	return synthetic.Profile{
		Main: convertVideo(source.Main), Thumbnail: convertVideo(source.Thumbnail), MiddleBitrate: int64(source.MiddleBitrate),
		Audio: synthetic.AudioProfile{Bitrate: int64(source.Audio.Bitrate), FrameDuration: source.Audio.FrameDuration},
	}
}

// GetEndTime returns when the driver stops. Media must flow until then.
func (meeting *Meeting) GetEndTime() time.Duration { return meeting.measured.End + DrainTime }

// NewEncoder returns the encoder of a speaker program that starts at start.
func (meeting *Meeting) NewEncoder(speaker media.SpeakerID, start time.Duration) *synthetic.Encoder {
	return synthetic.NewEncoder(synthetic.EncoderConfig{
		Profile: meeting.profile, IsAudioOnly: meeting.isInterpreter(speaker), Seed: meeting.scenario.Seed, Speaker: speaker, EncodeDelay: meeting.scenario.EncodeDelay,
		IsTalking: func(captureTime time.Duration) bool {
			return meeting.config.Plan.IsTalking(int(speaker)-1, captureTime)
		},
	}, start)
}

func (meeting *Meeting) buildSlots(kind media.Kind) {
	slotCount := int(meeting.GetEndTime()/meeting.intervals[kind]) + 1
	for region := range meeting.slots {
		meeting.slots[region][kind] = make([]slot, slotCount)
	}
	everyone := ^speakerSet(0) >> (MaxSpeakerCount - len(meeting.config.Plan.GetProgrammeSpeakers()))
	for index := range slotCount {
		start := time.Duration(index) * meeting.intervals[kind]
		accepted := meeting.findAcceptedSpeakers(kind, index)
		active := speakerSet(1) << meeting.config.Plan.GetActiveSpeaker(start)
		for region := range meeting.slots {
			unavailable := meeting.findUnavailableSpeakers(region, start)
			available := everyone &^ unavailable
			entry := slot{accepted: accepted, second: int32(meeting.getSecond(start))}
			switch kind {
			case media.Audio:
				entry.accepted, entry.interpreters = accepted&available, accepted&^everyone&^unavailable
				entry.owedCount = uint8(bits.OnesCount64(entry.accepted))
			case media.MainVideo:
				entry.owedCount = uint8(bits.OnesCount64(active & available))
			case media.ThumbnailVideo:
				// One of the available speakers is in the main picture.
				entry.owedCount = uint8(min(meeting.scenario.Media.ThumbnailCount, max(bits.OnesCount64(available)-1, 0)))
			}
			if kind != media.Audio && active&available == 0 {
				entry.accepted = everyone // The region goes on with any speaker that it can receive.
			}
			if start < meeting.getFirstOwedTime(kind) {
				entry.owedCount, entry.interpreters = 0, 0
			}
			meeting.slots[region][kind][index] = entry
		}
	}
}

// getFirstOwedTime returns the earliest capture time that is owed to anybody.
func (meeting *Meeting) getFirstOwedTime(kind media.Kind) time.Duration {
	goLiveTime, startsWaiting := meeting.config.Plan.GetGoLiveTime()
	switch {
	case !startsWaiting:
		return 0
	case kind == media.Audio:
		return goLiveTime + liveAudioDelay
	}
	return goLiveTime + liveVideoDelay
}

func (meeting *Meeting) findAcceptedSpeakers(kind media.Kind, index int) (accepted speakerSet) {
	runPlan, start := meeting.config.Plan, time.Duration(index)*meeting.intervals[kind]
	if kind == media.Audio {
		for speaker := range runPlan.Speakers {
			if runPlan.IsTalking(speaker, start+meeting.phases[speaker][kind]) {
				accepted |= 1 << speaker
			}
		}
		return accepted
	}
	// The slot in which a turn starts holds frames of both turns.
	first, last := runPlan.GetTurnIndex(start-meeting.scenario.SpeakerSwitch.Overlap-switchDelay), runPlan.GetTurnIndex(start+meeting.intervals[kind]-1)
	for _, turn := range runPlan.Turns[first : last+1] {
		accepted |= 1 << turn.Speaker
	}
	return accepted
}

// findUnavailableSpeakers returns the speakers whose frames captured at captureTime are not owed in
// region, because an outage covers part of the time until their deadline or ended less than 2 s ago.
func (meeting *Meeting) findUnavailableSpeakers(region int, captureTime time.Duration) (unavailable speakerSet) {
	for _, outage := range meeting.config.SourceOutages {
		if (outage.Region == region || outage.Region == scenario.Any) && captureTime+PlayDeadline > outage.Start && captureTime-startDelay < outage.End {
			unavailable |= getSpeakerBit(outage.Speaker)
		}
	}
	return unavailable
}

func (meeting *Meeting) getCaptureTime(speaker media.SpeakerID, kind media.Kind, index uint32) time.Duration {
	return meeting.phases[speaker-1][kind] + time.Duration(index)*meeting.intervals[kind]
}

func (meeting *Meeting) isMeasuredSlot(entry *slot) bool {
	return int(entry.second) >= meeting.firstSecond && int(entry.second) < meeting.endSecond
}

func (meeting *Meeting) isKnownStream(stream media.StreamID) bool {
	return stream.Speaker >= 1 && int(stream.Speaker) <= len(meeting.phases) && stream.Kind < media.KindCount
}

// getSecond returns the index of the second that contains instant. The last measured second may be
// shorter than the others, and all later times have the index endSecond.
func (meeting *Meeting) getSecond(instant time.Duration) int {
	if instant >= meeting.measured.End {
		return meeting.endSecond
	}
	return int((max(instant, 0) - meeting.origin) / time.Second)
}

// getTick returns the index of the tick that contains instant, and the last index for later times.
func (meeting *Meeting) getTick(instant time.Duration) int {
	return int((min(max(instant, 0), meeting.GetEndTime()) - meeting.origin) / tickDuration)
}
