package report

import (
	"maps"
	"slices"
)

const interpretationKey = "interpretation_on_time"

var languageColumns = []column{
	{"listeners", "attendee_count"}, {"interpreter", interpretationKey}, {"audio", audioKey}, {"main", mainKey},
	{"good audio", "good_audio_attendee_share"}, {"arrival p99", "audio_arrival_p99_ms"}, {"max gap", audioGapKey},
}

func (report *Report) selectLanguages() []scope {
	return selectScopes("language ", slices.Sorted(maps.Keys(report.Languages)), report.Languages)
}
