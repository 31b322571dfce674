package statistics

import (
	"cmp"
	"encoding/base64"
	"maps"
	"net/netip"
	"slices"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/cell"
)

// FormatVersion is the version of a Part on disk and between servers.
const FormatVersion = 2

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
	// Region is that of the attendees. HostRegion is the server's if that is their fallback region, and otherwise empty.
	Region     string `json:"region"`
	HostRegion string `json:"host_region,omitempty"`
	// Sequence increases with each change of the Part.
	Sequence uint64 `json:"sequence"`
	// FirstSecond and LastSecond are the Unix times of the earliest and the latest sample, or 0 without one.
	FirstSecond int64 `json:"first_second"`
	LastSecond  int64 `json:"last_second"`
}

// AttendeeRecord is one person's presence in one site.
type AttendeeRecord struct {
	Subject string `json:"subject"`
	Name    string `json:"name,omitempty"`
	Site    string `json:"site,omitempty"`
	// Spans holds the times present, in seconds since Header.FirstSecond. A Part from version 1 has none.
	Spans []Span `json:"spans,omitempty"`
	// Seconds is the time present by cell.Sharing, and SupplyingSeconds the time of uploading to others.
	Seconds          [cell.SharingCount]uint32 `json:"seconds,omitzero"`
	SupplyingSeconds uint32                    `json:"supplying_seconds,omitempty"`
	// PublicIP is the last valid cell.Attendee.PublicIP.
	PublicIP netip.Addr `json:"public_ip,omitzero"`
	// Session is zero in a Part that was stored without it.
	Session Session `json:"session,omitzero"`
}

// Actions is the producers' actions, from the oldest, and the speakers that they name.
type Actions struct {
	Log      []control.Entry        `json:"log"`
	Speakers []control.SpeakerState `json:"speakers"`
}

// Body is the content of a Part.
type Body struct {
	// Total has every wire byte as its egress. Sites have only media.
	Total     Timeline            `json:"total"`
	Sites     map[string]Timeline `json:"sites"`
	Attendees []AttendeeRecord    `json:"attendees"`
	// Viewers is the only content of a Part of a ViewerLog.
	Viewers []ViewerRecord `json:"viewers,omitempty"`
	// IsTruncated is true if Attendees or Viewers reached its limit.
	IsTruncated bool `json:"is_truncated"`
	// RecordingFaultSeconds is the time in each faulty recording.Health, by name.
	RecordingFaultSeconds map[string]uint64 `json:"recording_fault_seconds"`
	// LiveSpans holds the Unix times at which the run sampled the live meeting. HasEnded is true if it then saw the end.
	LiveSpans []Span `json:"live_spans,omitempty"`
	HasEnded  bool   `json:"has_ended,omitempty"`
	// Regions names the regions of the deployment. Each has a Part once the meeting was live.
	Regions []string `json:"regions"`
	Actions
	// IsFromVersion1 is true for a Part that has neither spans nor Actions, and that counts only the media that arrived.
	IsFromVersion1 bool `json:"is_from_version_1,omitempty"`
}

// Part is what one run of one server has counted while the meeting was live.
type Part struct {
	Header
	Body
}

// Projection selects what a reader needs of a Part. The zero value selects everything.
type Projection struct {
	// IsTimelineOnly selects Total, LiveSpans, the timeline of Site unless that is nil, and the spans of that scope under hashed subjects.
	IsTimelineOnly bool    `json:"is_timeline_only"`
	Site           *string `json:"site"`
}

func (header *Header) getServingRegion() string { return cmp.Or(header.HostRegion, header.Region) }

func (header *Header) hasSamples() bool { return header.FirstSecond != 0 }

// applyProjection returns a copy of the selected fields that shares nothing mutable with part.
func (part *Part) applyProjection(projection Projection) *Part {
	copied := &Part{Header: part.Header, Body: Body{Total: part.Total.clone(), Sites: map[string]Timeline{}, IsFromVersion1: part.IsFromVersion1}}
	for name, timeline := range part.Sites {
		if !projection.IsTimelineOnly || projection.Site != nil && *projection.Site == name {
			copied.Sites[name] = timeline.clone()
		}
	}
	for _, record := range part.Attendees {
		if projection.IsTimelineOnly {
			if projection.Site != nil && *projection.Site != record.Site {
				continue
			}
			hash := hashSubject(record.Subject)
			record = AttendeeRecord{Subject: base64.RawStdEncoding.EncodeToString(hash[:]), Spans: record.Spans}
			if projection.Site != nil {
				record.Site = *projection.Site
			}
		}
		record.Spans = slices.Clone(record.Spans)
		copied.Attendees = append(copied.Attendees, record)
	}
	if !projection.IsTimelineOnly {
		copied.IsTruncated, copied.RecordingFaultSeconds = part.IsTruncated, maps.Clone(part.RecordingFaultSeconds)
		copied.Regions, copied.Actions, copied.Viewers = part.Regions, part.Actions, slices.Clone(part.Viewers)
	}
	copied.LiveSpans, copied.HasEnded = slices.Clone(part.LiveSpans), part.HasEnded
	return copied
}
