package statistics

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"example.com/meshrelay/internal/base/csvtable"
)

// MaxViewerSpanCount bounds one person's spans in a request and in a Part. It takes that many jumps within a replay.
const MaxViewerSpanCount = 100

// ViewerRecord is what one person has played of a replay.
type ViewerRecord struct {
	Subject string `json:"subject"`
	Name    string `json:"name,omitempty"`
	// Spans holds positions in the replay. Their union is the same however often a page repeats them, and to whichever server.
	Spans []Span `json:"spans"`
}

func (record *ViewerRecord) getWatchedSeconds() (seconds int64) {
	for _, span := range record.Spans {
		seconds += span[1] - span[0]
	}
	return seconds
}

// ViewerRow is one person who has watched the replay.
type ViewerRow struct {
	Subject string `json:"subject"`
	Name    string `json:"name"`
	// Seconds counts each second of the replay once.
	Seconds int64 `json:"seconds"`
}

// ViewerLog collects one server's viewers of replays, in a Part for each meeting. It is safe for concurrent use.
type ViewerLog struct {
	region, server string
	mutex          sync.Mutex
	meetings       map[string]*viewerPart
}

type viewerPart struct {
	Part
	// indexes has the index in Viewers of each subject.
	indexes map[string]int
}

// NewViewerLog returns an empty log for one run of server.
func NewViewerLog(region, server string) *ViewerLog {
	return &ViewerLog{region: region, server: server, meetings: map[string]*viewerPart{}}
}

// AddViewing merges the spans of added into that person's record for meeting.
func (log *ViewerLog) AddViewing(meeting string, added ViewerRecord) {
	if added.Spans = mergeSpans(added.Spans); len(added.Spans) == 0 {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	part := log.meetings[meeting]
	if part == nil {
		id := PartID{Period: Period{Meeting: meeting}, Server: log.server, Run: rand.Text()}
		part = &viewerPart{Part{Header: Header{Version: FormatVersion, PartID: id, Region: log.region}}, map[string]int{}}
		log.meetings[meeting] = part
	}
	index, isKnown := part.indexes[added.Subject]
	if !isKnown && len(part.Viewers) == maxAttendeeCount {
		if !part.IsTruncated {
			part.IsTruncated, part.Sequence = true, part.Sequence+1
		}
		return
	}
	if !isKnown {
		index, part.indexes[added.Subject] = len(part.Viewers), len(part.Viewers)
		part.Viewers = append(part.Viewers, ViewerRecord{Subject: added.Subject, Name: added.Name})
	}
	// The spans are replaced and not changed, so a copy of the Part can share them.
	record := &part.Viewers[index]
	if spans := mergeSpans(slices.Concat(record.Spans, added.Spans)); len(spans) <= MaxViewerSpanCount && !slices.Equal(spans, record.Spans) {
		record.Spans, part.Sequence = spans, part.Sequence+1
	}
}

// SaveParts writes the Parts that have changed to store, and forgets those for which isDeleted is true.
func (log *ViewerLog) SaveParts(store *Store, isDeleted func(Period) bool) (err error) {
	log.mutex.Lock()
	meetings := slices.Collect(maps.Keys(log.meetings))
	log.mutex.Unlock()
	for _, meeting := range meetings {
		if part := log.copyUnsavedPart(meeting, store, isDeleted(Period{Meeting: meeting})); part != nil {
			err = cmp.Or(err, store.SavePart(part))
		}
	}
	return err
}

func (log *ViewerLog) copyUnsavedPart(meeting string, store *Store, isDeleted bool) *Part {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if isDeleted {
		delete(log.meetings, meeting)
	}
	if part := log.meetings[meeting]; part != nil && store.IsNewer(part.Header) {
		return part.applyProjection(Projection{})
	}
	return nil
}

// addViewers merges the Parts of ViewerLogs among parts, and returns the other Parts.
func (report *Report) addViewers(parts []*Part) (others []*Part) {
	records := map[string]*ViewerRecord{}
	for _, part := range parts {
		if len(part.Viewers) == 0 {
			others = append(others, part)
			continue
		}
		if part.IsTruncated {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Server %s lists only its first %d viewers of the replay.", part.Server, maxAttendeeCount))
		}
		for _, added := range part.Viewers {
			if records[added.Subject] == nil {
				records[added.Subject] = &ViewerRecord{Subject: added.Subject}
			}
			record := records[added.Subject]
			record.Name, record.Spans = cmp.Or(record.Name, added.Name), mergeSpans(append(record.Spans, added.Spans...))
		}
	}
	report.ReplayViewers = make([]ViewerRow, 0, len(records))
	for _, record := range records {
		report.ReplayViewers = append(report.ReplayViewers, ViewerRow{Subject: record.Subject, Name: record.Name, Seconds: record.getWatchedSeconds()})
	}
	slices.SortFunc(report.ReplayViewers, func(left, right ViewerRow) int { return strings.Compare(left.Subject, right.Subject) })
	return others
}

// writeViewersCSV writes each viewer of the replay. As in the attendees' file, the first record carries the warnings.
func (report *Report) writeViewersCSV(output io.Writer) error {
	records := [][]string{{csvtable.ByteOrderMark + "subject", "name", "watched_seconds", "warnings"}}
	for _, row := range report.ReplayViewers {
		records = append(records, []string{row.Subject, row.Name, formatCount(uint64(row.Seconds)), ""})
	}
	if len(report.Warnings) > 0 {
		if len(records) == 1 {
			records = append(records, make([]string, len(records[0])))
		}
		records[1][len(records[0])-1] = strings.Join(report.Warnings, " ")
	}
	return csvtable.Write(output, records)
}
