package board

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// SourceTimeout is the age of its last report from which a source of automatic captions counts as failed.
	SourceTimeout = 4 * time.Second
	// failedSourceLifetime is how long the console lists a failed source.
	failedSourceLifetime = 10 * time.Minute
	// MaxProblemCount bounds SourceReport.Problems.
	MaxProblemCount = 8
	// MaxProblemCharacterCount bounds each of them.
	MaxProblemCharacterCount = 400
	// MaxSourceNameCharacterCount is the length of a DNS label.
	MaxSourceNameCharacterCount = 63
)

// SourceReport is the periodic report of a source of automatic captions.
type SourceReport struct {
	// ID is the Source of its captions, and new at each start. Of two sources with equally many problems, the lower ID is active.
	ID   string `json:"id"`
	Name string `json:"name"`
	// Languages begins with the spoken one.
	Languages []string `json:"languages"`
	Problems  []string `json:"problems,omitempty"`
	// HasStopped is true in the last report of an orderly stop.
	HasStopped bool `json:"has_stopped,omitempty"`
}

type sourceRecord struct {
	SourceReport
	// Time is in Unix milliseconds.
	Time int64 `json:"time"`
}

func (record *sourceRecord) hasFailed(now int64) bool {
	return now-record.Time > SourceTimeout.Milliseconds()
}

// LanguageState tells whether a source posts its captions in one language.
type LanguageState string

// The values of LanguageState.
const (
	Active LanguageState = "active"
	// Standby means that another source is active, or that this one has failed.
	Standby LanguageState = "standby"
	// Overridden means that a captioner or a service without a source is posting.
	Overridden LanguageState = "overridden"
)

// SourceStatus is a source's last report, and its consequences.
type SourceStatus struct {
	SourceReport
	// States has an entry for each of Languages.
	States    map[string]LanguageState `json:"states"`
	HasFailed bool                     `json:"has_failed,omitempty"`
}

// PrepareSourceReport validates and normalizes report, and returns its record. now is in Unix milliseconds.
func (board *Board) PrepareSourceReport(report *SourceReport, now int64) (record []byte, err error) {
	if report.ID, err = cleanText("id", report.ID, 1, maxCaptionIDCharacterCount); err != nil {
		return nil, err
	}
	if report.Name, err = cleanText("name", report.Name, 1, MaxSourceNameCharacterCount); err != nil {
		return nil, err
	}
	if len(report.Languages) == 0 || len(report.Languages) > MaxLanguageCount || len(report.Problems) > MaxProblemCount {
		return nil, fmt.Errorf("the report has %d languages and %d problems, expected 1 to %d and at most %d", len(report.Languages), len(report.Problems), MaxLanguageCount, MaxProblemCount)
	}
	for index, name := range report.Languages {
		if report.Languages[index], err = ParseLanguage(name); err != nil {
			return nil, err
		}
	}
	for index, problem := range report.Problems {
		if report.Problems[index], err = cleanText("a problem", problem, 1, MaxProblemCharacterCount); err != nil {
			return nil, err
		}
	}
	return encodeRecord(sourceKind, sourceRecord{*report, now}), nil
}

func (board *Board) applySourceReport(added *sourceRecord) {
	old := board.sources[added.ID]
	if old != nil && old.HasStopped != added.HasStopped {
		if old.HasStopped {
			return // A delayed report does not revive a source.
		}
	} else if old != nil && cmp.Or(cmp.Compare(old.Time, added.Time), slices.Compare(encodeJSON(old), encodeJSON(added))) > 0 {
		return
	}
	board.sources[added.ID] = added
}

// isTranslation reports whether caption is automatic, and not in the spoken language of its source. A removal has no source.
func (board *Board) isTranslation(caption *Caption) bool {
	source := board.sources[caption.Source]
	return source != nil && slices.Index(source.Languages, caption.Language) > 0
}

// ListSources returns the sources that run at now, or have failed recently and were not started again, ordered by ID.
func (board *Board) ListSources(now int64) (statuses []SourceStatus) {
	all := slices.SortedFunc(maps.Values(board.sources), func(left, right *sourceRecord) int { return cmp.Compare(left.ID, right.ID) })
	activeSources, reportTimes := map[string]*sourceRecord{}, map[string]int64{}
	for _, source := range all {
		reportTimes[source.Name] = max(reportTimes[source.Name], source.Time)
		for _, language := range source.Languages {
			if best := activeSources[language]; !source.HasStopped && !source.hasFailed(now) && (best == nil || len(source.Problems) < len(best.Problems)) {
				activeSources[language] = source
			}
		}
	}
	for _, source := range all {
		isReplaced := reportTimes[source.Name] > source.Time || now-source.Time > failedSourceLifetime.Milliseconds()
		if source.HasStopped || source.hasFailed(now) && isReplaced {
			continue
		}
		status := SourceStatus{SourceReport: source.SourceReport, States: map[string]LanguageState{}, HasFailed: source.hasFailed(now)}
		for _, language := range source.Languages {
			switch {
			case activeSources[language] != source:
				status.States[language] = Standby
			case board.captions.isOverridden(language, now):
				status.States[language] = Overridden
			default:
				status.States[language] = Active
			}
		}
		statuses = append(statuses, status)
	}
	return statuses
}
