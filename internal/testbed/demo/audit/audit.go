// Package audit checks the promises of a meeting with real media whose agents all run in this process
// and so share one clock. It compares what speakers sent with what attendees played and what servers
// stored. The testbed's checker cannot do that, since it regenerates synthetic payloads.
//
// The caller's duties, in order:
//
//  1. Give each speaker an observer from NewSpeaker, and each attendee a player from NewAttendee.
//  2. Call CheckEgress about once a second for each region.
//  3. Stop all nodes, then call CheckRecording, CheckBackbone and GetReport.
package audit

import (
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
)

// maxExampleCount bounds the violations that a Report describes.
const maxExampleCount = 10

// Report is the outcome of a meeting.
type Report struct {
	// Violations counts each kind that occurred, and Examples describes the first ones.
	Violations map[checker.Violation]int
	Examples   []string
	// PlayedFrameCounts is summed over attendees, by media.Kind.
	PlayedFrameCounts [media.KindCount]int
	// StarvedAttendeeCount is the number of attendees that played no audio or no active speaker's picture.
	StarvedAttendeeCount                               int
	SentChunkCount, SavedChunkCount, SkippedAudioCount int
	MaxAudioDelay                                      time.Duration
}

type sentChunk struct {
	payloadHash uint64
	captureTime clock.Instant
	// acknowledgedBy and storedBy are servers of the speaker's region.
	acknowledgedBy, storedBy deployment.ServerSet
	isSaved                  bool
}

type sentStream struct {
	region       int
	chunks       []sentChunk
	payloadBytes int64
}

// Audit holds the history of one meeting. It is safe for concurrent use.
type Audit struct {
	seed maphash.Seed

	mutex     sync.Mutex
	streams   map[media.StreamID]*sentStream
	attendees []*Attendee
	egress    map[int][]egressSample
	report    Report
	page      pageSpeaker
	// laterSpeakerIDs is the argument of SetLaterSpeakers.
	laterSpeakerIDs []media.SpeakerID
}

// New returns an empty history.
func New() *Audit {
	return &Audit{
		seed: maphash.MakeSeed(), streams: map[media.StreamID]*sentStream{}, egress: map[int][]egressSample{},
		report: Report{Violations: map[checker.Violation]int{}},
	}
}

// GetReport returns the outcome so far.
func (audit *Audit) GetReport() Report {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	report := audit.report
	report.Violations, report.Examples = maps.Clone(report.Violations), slices.Clone(report.Examples)
	for _, attendee := range audit.attendees {
		if !attendee.hasAudio || !attendee.hasPicture {
			report.StarvedAttendeeCount++
		}
	}
	return report
}

func (audit *Audit) addViolation(violation checker.Violation, format string, arguments ...any) {
	audit.report.Violations[violation]++
	if len(audit.report.Examples) < maxExampleCount {
		audit.report.Examples = append(audit.report.Examples, violation.String()+": "+fmt.Sprintf(format, arguments...))
	}
}

// findChunk returns nil for a chunk that no speaker has sent.
func (audit *Audit) findChunk(stream media.StreamID, counter uint32) *sentChunk {
	if sent := audit.streams[stream]; sent != nil && int(counter) < len(sent.chunks) {
		return &sent.chunks[counter]
	}
	return nil
}

func (audit *Audit) hashPayload(payload []byte) uint64 { return maphash.Bytes(audit.seed, payload) }
