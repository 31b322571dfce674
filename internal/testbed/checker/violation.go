package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Violation is one way to break a promise.
type Violation uint8

// The violations, which the package comment defines.
const (
	Order Violation = iota
	WrongChunk
	UnreportedGap
	LateAudio
	SavedChunkLost
	EgressCap
	RescuePriority
	BackboneDuplicate
	CrossRegionPeer
	AudioStall
	OffAirPlayed
	OffAirExported
	OnAirNotExported
	RemovedAdmitted
	CommandLost
	WrongDeletion
	WrongExportStatus
	ViolationCount = 17
)

// String returns the violation's key in a report.
func (violation Violation) String() string {
	return [ViolationCount]string{
		"order", "wrong_chunk", "unreported_gap", "late_audio", "saved_chunk_lost", "egress_cap",
		"rescue_priority", "backbone_duplicate", "cross_region_peer", "audio_stall", "off_air_played", "off_air_exported",
		"on_air_not_exported", "removed_admitted", "command_lost", "wrong_deletion", "wrong_export_status",
	}[violation]
}

// maxExampleCount is the number of examples kept for each violation.
const maxExampleCount = 5

// Example describes one occurrence of a violation.
type Example struct {
	// RunSeconds counts from the start of the warmup.
	RunSeconds float64 `json:"run_time_s"`
	Node       string  `json:"node"`
	Detail     string  `json:"detail"`
}

// violationLog counts each violation and keeps its earliest examples, whatever the order of calls.
type violationLog [ViolationCount]struct {
	Count    int64
	Examples []Example
}

func (log *violationLog) addViolation(violation Violation, instant time.Duration, node fmt.Stringer, format string, arguments ...any) {
	entry := &log[violation]
	entry.Count++
	if len(entry.Examples) < maxExampleCount || instant.Seconds() <= entry.Examples[maxExampleCount-1].RunSeconds {
		entry.Examples = selectEarliestExamples(append(entry.Examples, Example{instant.Seconds(), node.String(), fmt.Sprintf(format, arguments...)}))
	}
}

func (log *violationLog) mergeLog(other *violationLog) {
	for violation := range log {
		log[violation].Count += other[violation].Count
		log[violation].Examples = selectEarliestExamples(slices.Concat(log[violation].Examples, other[violation].Examples))
	}
}

func selectEarliestExamples(examples []Example) []Example {
	slices.SortFunc(examples, func(left, right Example) int {
		return cmp.Or(cmp.Compare(left.RunSeconds, right.RunSeconds), cmp.Compare(left.Node, right.Node), cmp.Compare(left.Detail, right.Detail))
	})
	return examples[:min(len(examples), maxExampleCount)]
}

// label names something other than a Host in an Example.
type label string

func (name label) String() string { return string(name) }
