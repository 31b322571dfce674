package report

import "slices"

const rewindKey, rewindStartKey, rewindServerKey = "rewind_on_time", "rewind_start_p99_ms", "rewind_server_share"

func buildRewindTable(scopes []scope) table {
	scopes = slices.DeleteFunc(slices.Clone(scopes), func(candidate scope) bool { return candidate.figures.RewindOnTime.IsMissing() })
	return buildFigureTable("Rewinds", scopes, []column{{"on time", rewindKey}, {"start p99", rewindStartKey}, {"from servers", rewindServerKey}})
}

// addLatecomerTargets leaves the live figures to a comparison with the same run without rewinds.
func (list *targetList) addLatecomerTargets() {
	list.addMinimum(list.total, rewindKey, 0.99)
	list.addMaximum(list.total, rewindStartKey, 2000)
	list.addMaximum(list.total, rewindServerKey, 0.2)
	list.addMaximum(list.total, "site_copies", 3)
}
