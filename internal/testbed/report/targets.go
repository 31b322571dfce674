package report

import (
	"slices"

	"example.com/meshrelay/internal/testbed/checker"
)

const (
	// Runs at or below smallScale may use smallScaleEgress more egress, since seeds do not shrink, and miss
	// smallScaleMissFactor times as much.
	smallScale, smallScaleEgress, smallScaleMissFactor = 0.05, 0.03, 2
	// regionMissFactor is how many times the share that a target allows one region may miss.
	regionMissFactor = 3
)

// Target compares one figure with its limit.
type Target struct {
	Key string `json:"key"`
	// Scope is "total", or the region, class, period or event with the worst value.
	Scope     string         `json:"scope"`
	Value     checker.Figure `json:"value"`
	Limit     float64        `json:"limit"`
	IsMaximum bool           `json:"is_maximum"`
	// IsMet is false if Value is missing.
	IsMet bool `json:"met"`
}

// scope is a named set of figures.
type scope struct {
	name    string
	figures checker.Figures
}

type targetList struct {
	report                  *Report
	total, regions, classes []scope
	targets                 []Target
	// extraEgress is added to every limit on egress.
	extraEgress float64
}

func selectScopes(prefix string, names []string, figures map[string]checker.Figures, excluded ...string) (scopes []scope) {
	for _, name := range names {
		if !slices.Contains(excluded, name) {
			scopes = append(scopes, scope{prefix + name, figures[name]})
		}
	}
	return scopes
}

// listTargets returns nil unless the report's scenario has targets.
func listTargets(report *Report) []Target {
	addTargets, extraEgress := findTargets(report.Scenario)
	if addTargets == nil {
		return nil
	}
	list := &targetList{report: report, total: []scope{{"total", report.Total}}, extraEgress: extraEgress}
	list.regions, list.classes = list.selectOtherRegions(), list.selectOtherClasses()
	addTargets(list)
	list.addMinimum(list.total, "saved_share", 0.999)
	return list.targets
}

func (list *targetList) selectRegion(name string) []scope {
	return selectScopes("region ", []string{name}, list.report.Regions)
}

func (list *targetList) selectOtherRegions(excluded ...string) []scope {
	return selectScopes("region ", list.report.RegionNames, list.report.Regions, excluded...)
}

func (list *targetList) selectClass(name string) []scope {
	return selectScopes("class ", []string{name}, list.report.Classes)
}

func (list *targetList) selectOtherClasses(excluded ...string) []scope {
	return selectScopes("class ", list.report.ClassNames, list.report.Classes, excluded...)
}

func (list *targetList) addEgress(scopes []scope, key string, limit float64) {
	if list.report.Scale <= smallScale {
		limit += smallScaleEgress
	}
	list.addMaximum(scopes, key, limit+list.extraEgress)
}

// addShare adds the least share on time of each of keys.
func (list *targetList) addShare(scopes []scope, limit float64, keys ...string) {
	if list.report.Scale <= smallScale {
		limit = 1 - smallScaleMissFactor*(1-limit)
	}
	for _, key := range keys {
		list.addMinimum(scopes, key, limit)
	}
}

// addShareFrom adds a share of the meeting and of each region, from a second of the measured time on.
func (list *targetList) addShareFrom(second int, limit float64, keys ...string) {
	total, regions := list.total, list.regions
	if second > 0 {
		total, regions = selectPeriods(list.report.TotalTimeline, second, 0), selectPeriods(list.report.Timeline, second, 0)
	}
	list.addShare(total, limit, keys...)
	list.addShare(regions, 1-regionMissFactor*(1-limit), keys...)
}

// selectSecondsOfIndia returns each second of that region from firstSecond of the measured time on.
func (list *targetList) selectSecondsOfIndia(firstSecond int) []scope {
	timeline := slices.DeleteFunc(slices.Clone(list.report.Timeline), func(point checker.TimelinePoint) bool { return point.Region != "india" })
	return selectPeriods(timeline, firstSecond, 1)
}

func (list *targetList) addQuality(egress, audio, video float64) {
	list.addEgress(list.total, "egress_share", egress)
	list.addShareFrom(0, audio, audioKey)
	list.addShareFrom(0, video, mainKey, thumbnailKey)
}

func (list *targetList) addPicture(scopes []scope, egress, picture float64) {
	list.addEgress(scopes, "egress_share", egress)
	list.addShare(scopes, 0.999, audioKey)
	list.addShare(scopes, picture, pictureKey)
}

func (list *targetList) addStartup(audioMilliseconds, videoMilliseconds float64) {
	list.addMaximum(list.total, "first_audio_p99_ms", audioMilliseconds)
	list.addMaximum(list.total, "first_video_p99_ms", videoMilliseconds)
}

func (list *targetList) addRecovery(limit float64) {
	target := Target{Key: "recovery_s", Scope: "events", Limit: limit, IsMaximum: true}
	for _, event := range list.report.Events {
		if checker.Figure(event.RecoverySeconds) > target.Value {
			target.Scope, target.Value = describeEvent(event), checker.Figure(event.RecoverySeconds)
		}
	}
	target.IsMet = float64(target.Value) <= limit
	list.targets = append(list.targets, target)
}

func (list *targetList) addPageBytes(limit int) {
	byteCount := list.report.PageBytes
	list.targets = append(list.targets, Target{
		Key: "page_bytes", Scope: "total", Value: checker.Figure(byteCount), Limit: float64(limit), IsMaximum: true, IsMet: byteCount <= limit,
	})
}

func (list *targetList) addMinimum(scopes []scope, key string, limit float64) {
	list.addWorstScope(scopes, Target{Key: key, Limit: limit})
}

func (list *targetList) addMaximum(scopes []scope, key string, limit float64) {
	list.addWorstScope(scopes, Target{Key: key, Limit: limit, IsMaximum: true})
}

func (list *targetList) addWorstScope(scopes []scope, target Target) {
	const tolerance = 1e-12 // Limits are sums of decimal fractions.
	for index, candidate := range scopes {
		value := getFigure(&candidate.figures, target.Key)
		if index == 0 || target.Value.IsMissing() || target.IsMaximum && value > target.Value || !target.IsMaximum && value < target.Value {
			target.Scope, target.Value = candidate.name, value
		}
	}
	if target.IsMet = float64(target.Value) >= target.Limit-tolerance; target.IsMaximum {
		target.IsMet = float64(target.Value) <= target.Limit+tolerance
	}
	if len(scopes) > 0 {
		list.targets = append(list.targets, target)
	}
}
