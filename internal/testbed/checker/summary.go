package checker

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/andybalholm/brotli"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
)

// summaryVersion changes with every change to the fields of Summary or their meaning.
const summaryVersion = 12

// The counters of one second. Frames count at their capture time and bytes when they are sent or played.
const (
	audioOwed = iota
	audioOnTime
	mainOwed
	mainOnTime
	// These repeat the four above for what was captured before an event and due after its start.
	audioOwedAtEvent
	audioOnTimeAtEvent
	mainOwedAtEvent
	mainOnTimeAtEvent
	thumbnailOwed
	thumbnailOnTime
	pictureOnTime
	middleOnTime
	// These count the audio whose attendee had no stall of its own between capture and deadline.
	unstalledAudioOwed
	unstalledAudioMissed
	// These are the parts of audioOwed and audioOnTime that are the selected interpreter's.
	interpretationOwed
	interpretationOnTime
	audioSkips
	mainLate
	mainUndecodable
	deliveredBytes
	egressBytes
	uploadBytes
	chunkRequests
	staleRequests
	starvingAttendees
	rescueRequests
	rescueRefusals
	seedBytes
	rescueBytes
	leaseBytes
	serverFedBytes
	controlBytes
	// The next three are parts of controlBytes, and primaryAudioBytes is a part of seedBytes.
	tcpBytes
	sessionlessBytes
	statusBytes
	primaryAudioBytes
	// rewindTime and rewindOnTime are nanoseconds. rewindServerBytes is the wire bytes of the rewound media that servers sent.
	rewindTime
	rewindOnTime
	rewoundBytes
	rewindServerBytes
	counterCount
)

// The histograms of the measured time.
const (
	audioArrivalDelay = iota
	audioPlayDelay
	uplinkQueueDelay
	mergeDelay
	rewindStartDelay
	histogramCount
)

type counters [counterCount]int64

func (sums *counters) addCounters(other *counters) {
	for index, value := range other {
		sums[index] += value
	}
}

// groupKey selects the attendees of one access class in one region.
type groupKey struct {
	Region, Class uint8
	// Language divides only what is played. Traffic counts under media.OriginalLanguage.
	Language media.Language
}

// group holds the sums of some attendees.
type group struct {
	Seconds                     []counters
	EgressTicks, DeliveredTicks []int64
	Histograms                  [histogramCount]histogram
}

func (meeting *Meeting) newGroup() *group {
	tickCount := meeting.getTick(meeting.GetEndTime()) + 1
	return &group{Seconds: make([]counters, meeting.endSecond+1), EgressTicks: make([]int64, tickCount), DeliveredTicks: make([]int64, tickCount)}
}

func (sums *group) mergeGroup(other *group) {
	sums.Seconds = extendSlice(sums.Seconds, len(other.Seconds))
	for second := range other.Seconds {
		sums.Seconds[second].addCounters(&other.Seconds[second])
	}
	sums.EgressTicks, sums.DeliveredTicks = addSlices(sums.EgressTicks, other.EgressTicks), addSlices(sums.DeliveredTicks, other.DeliveredTicks)
	for index := range sums.Histograms {
		sums.Histograms[index] = addSlices(sums.Histograms[index], other.Histograms[index])
	}
}

// ServerOutage is a time in which a server was killed, paused or isolated.
type ServerOutage struct {
	Server deployment.ServerID
	// End is plan.Never if the server does not return.
	Start, End time.Duration
	// LosesDisk is true if the server returns with an old or empty disk, or never.
	LosesDisk bool
	// IsRestart is true if the server's program has ended.
	IsRestart bool
}

type serverUsage struct {
	Server                   deployment.ServerID
	CPUTime, MeasuredCPUTime time.Duration
	MaxResidentBytes         int64
}

// Summary is what some shards observed. All its values are integers or sorted before use, so the
// result does not depend on how a run is split or on the order of merging. Its fields are exported
// for encoding only.
type Summary struct {
	Violations violationLog
	Groups     map[groupKey]*group
	Attendees  []*attendeeRecord
	// Played lists the distinct frames that attendees played, sorted.
	Played map[media.StreamID]playedFrames
	// Arrivals lists the audio arrivals whose capture time only the speaker's log can tell.
	Arrivals []audioArrival
	Sent     map[media.StreamID]*streamLog
	Recorded map[media.StreamID][]recordedChunk
	// RecordedRuns replaces Recorded between PackSummary and UnpackSummaries.
	RecordedRuns map[media.StreamID][]recordedRun
	// Aired has the slots that each region's attendees played, if the run has commands.
	Aired map[airedKey]slotSet
	// Served has the same slots by the region of the attendee's primary server.
	Served map[servedKey]slotSet
	// Rewound has the last time at which each slot was played in a rewind, and RewoundTicks each region's ticks with such a frame,
	// if the run has commands.
	Rewound      map[airedKey][]time.Duration
	RewoundTicks map[uint8]slotSet
	// OffAirNotices has those of the speakers with a fallback region.
	OffAirNotices map[noticeKey][]offAirNotice
	// FallbackTicks has the ticks with a packet between an attendee and a server of its fallback region.
	FallbackTicks map[Host]slotSet
	AccessOutages []AccessOutage
	Commands      []Command
	Deletions     []Deletion
	// Export is nil if the driver does not report one.
	Export *Export
	// SiteIngressBytes and SpeakerBytes cover the measured time, and Backbone the whole run.
	SiteIngressBytes  map[int]int64
	SpeakerBytes      int64
	Backbone          map[direction]*backboneLog
	HasDecodedPackets bool
	// UnservedAudio lists the audio requests that a server passed over in favor of video.
	UnservedAudio  []audioRequest
	ServerOutages  []ServerOutage
	SpeakerCrashes []speakerCrash
	// HasServerClockStep is true if a server's calendar time was stepped.
	HasServerClockStep bool
	ServerUsages       []serverUsage
	EmulatorLag        histogram
}

// NewSummary returns a summary of nothing, into which others can be merged.
func NewSummary() *Summary {
	return &Summary{
		Groups: map[groupKey]*group{}, Played: map[media.StreamID]playedFrames{}, Sent: map[media.StreamID]*streamLog{},
		Recorded: map[media.StreamID][]recordedChunk{}, SiteIngressBytes: map[int]int64{}, Backbone: map[direction]*backboneLog{},
		Aired: map[airedKey]slotSet{}, Served: map[servedKey]slotSet{}, OffAirNotices: map[noticeKey][]offAirNotice{}, FallbackTicks: map[Host]slotSet{},
		Rewound: map[airedKey][]time.Duration{}, RewoundTicks: map[uint8]slotSet{},
	}
}

// Merge adds other to summary. The caller must not use other afterwards.
func (summary *Summary) Merge(other *Summary) {
	summary.Violations.mergeLog(&other.Violations)
	for key, sums := range other.Groups {
		getOrCreate(summary.Groups, key).mergeGroup(sums)
	}
	summary.Attendees = append(summary.Attendees, other.Attendees...)
	for stream, frames := range other.Played {
		summary.Played[stream] = compactPlayedFrames(append(summary.Played[stream], frames...))
	}
	summary.Arrivals = append(summary.Arrivals, other.Arrivals...)
	summary.SpeakerCrashes = append(summary.SpeakerCrashes, other.SpeakerCrashes...)
	for stream, log := range other.Sent {
		if _, isDuplicate := summary.Sent[stream]; isDuplicate {
			summary.Violations.addViolation(WrongChunk, 0, label("speaker"), "two speaker programs published %v", stream)
		}
		summary.Sent[stream] = log
	}
	for stream, chunks := range other.Recorded {
		for counter, chunk := range chunks {
			if chunk.IsPresent {
				summary.addRecordedChunk(stream, uint32(counter), chunk)
			}
		}
	}
	mergeSlotSets(summary.Aired, other.Aired)
	mergeSlotSets(summary.Served, other.Served)
	summary.mergeRewinds(other)
	mergeSlotSets(summary.FallbackTicks, other.FallbackTicks)
	for key, notices := range other.OffAirNotices {
		summary.OffAirNotices[key] = append(summary.OffAirNotices[key], notices...)
	}
	summary.AccessOutages = append(summary.AccessOutages, other.AccessOutages...)
	summary.Commands, summary.Deletions = append(summary.Commands, other.Commands...), append(summary.Deletions, other.Deletions...)
	summary.Export = cmp.Or(summary.Export, other.Export)
	for site, byteCount := range other.SiteIngressBytes {
		summary.SiteIngressBytes[site] += byteCount
	}
	summary.SpeakerBytes += other.SpeakerBytes
	for key, log := range other.Backbone {
		getOrCreate(summary.Backbone, key).mergeLog(log)
	}
	summary.HasDecodedPackets = summary.HasDecodedPackets || other.HasDecodedPackets
	summary.UnservedAudio = append(summary.UnservedAudio, other.UnservedAudio...)
	summary.ServerOutages = append(summary.ServerOutages, other.ServerOutages...)
	summary.HasServerClockStep = summary.HasServerClockStep || other.HasServerClockStep
	summary.ServerUsages = append(summary.ServerUsages, other.ServerUsages...)
	summary.EmulatorLag = addSlices(summary.EmulatorLag, other.EmulatorLag)
}

func getOrCreate[K comparable, V any](values map[K]*V, key K) *V {
	value := values[key]
	if value == nil {
		value = new(V)
		values[key] = value
	}
	return value
}

// Encode writes the summary in the format that DecodeSummary reads.
func (summary *Summary) Encode(writer io.Writer) error {
	const compressionLevel = 10 // The result is a fifth smaller than gzip's, and takes a second for a large summary.
	compressor := brotli.NewWriterLevel(writer, compressionLevel)
	encoder := gob.NewEncoder(compressor)
	if err := errors.Join(encoder.Encode(summaryVersion), encoder.Encode(summary), compressor.Close()); err != nil {
		return fmt.Errorf("encode checker summary: %w", err)
	}
	return nil
}

// DecodeSummary reads a summary that Encode wrote.
func DecodeSummary(reader io.Reader) (*Summary, error) {
	decoder, summary := gob.NewDecoder(brotli.NewReader(reader)), NewSummary()
	var version int
	if err := decoder.Decode(&version); err != nil {
		return nil, fmt.Errorf("decode checker summary: %w", err)
	}
	if version != summaryVersion {
		return nil, fmt.Errorf("decode checker summary: version is %d, expected %d", version, summaryVersion)
	}
	if err := decoder.Decode(summary); err != nil {
		return nil, fmt.Errorf("decode checker summary: %w", err)
	}
	return summary, nil
}
