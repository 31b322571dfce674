package statistics

import (
	"maps"
	"slices"

	"example.com/meshrelay/internal/cell"
)

// FormatVersion is the version of a Part on disk and between servers.
const FormatVersion = 1

// Period is what one report covers: a meeting, or one of its rehearsals.
type Period struct {
	Meeting string `json:"meeting"`
	// Rehearsal is the ID of a rehearsal, or empty for the meeting itself.
	Rehearsal string `json:"rehearsal"`
}

// PartID identifies one run of one server in a Period.
type PartID struct {
	Period
	Server string `json:"server"`
	Run    string `json:"run"`
}

// Header describes one version of a Part.
type Header struct {
	Version int `json:"version"`
	PartID
	Region string `json:"region"`
	// Sequence increases with each change of the Part.
	Sequence uint64 `json:"sequence"`
	// FirstSecond and LastSecond are the Unix times of the earliest and the latest sample.
	FirstSecond int64 `json:"first_second"`
	LastSecond  int64 `json:"last_second"`
}

// AttendeeRecord is one person's presence in one site.
type AttendeeRecord struct {
	Subject string `json:"subject"`
	Name    string `json:"name"`
	Site    string `json:"site"`
	// Seconds is the time present by cell.Sharing, and SupplyingSeconds the time with a downstream neighbor.
	Seconds          [cell.SharingCount]uint32 `json:"seconds"`
	SupplyingSeconds uint32                    `json:"supplying_seconds"`
}

// Body is the content of a Part.
type Body struct {
	// Total has every wire byte as its egress. Sites have only media.
	Total     Timeline            `json:"total"`
	Sites     map[string]Timeline `json:"sites"`
	Attendees []AttendeeRecord    `json:"attendees"`
	// IsTruncated is true if Attendees reached its limit.
	IsTruncated bool `json:"is_truncated"`
	// RecordingFaultSeconds is the time in each faulty recording.Health, by name.
	RecordingFaultSeconds map[string]uint64 `json:"recording_fault_seconds"`
}

// Part is what one run of one server has counted while the meeting was live.
type Part struct {
	Header
	Body
}

// Projection selects what a reader needs of a Part. The zero value selects everything.
type Projection struct {
	// IsTimelineOnly selects Total, and the timeline of Site unless that is nil.
	IsTimelineOnly bool    `json:"is_timeline_only"`
	Site           *string `json:"site"`
}

// applyProjection returns a deep copy of the selected fields.
func (part *Part) applyProjection(projection Projection) *Part {
	copied := &Part{Header: part.Header, Body: Body{Total: part.Total.clone(), Sites: map[string]Timeline{}}}
	for name, timeline := range part.Sites {
		if !projection.IsTimelineOnly || projection.Site != nil && *projection.Site == name {
			copied.Sites[name] = timeline.clone()
		}
	}
	if !projection.IsTimelineOnly {
		copied.Attendees, copied.IsTruncated, copied.RecordingFaultSeconds = slices.Clone(part.Attendees), part.IsTruncated, maps.Clone(part.RecordingFaultSeconds)
	}
	return copied
}
