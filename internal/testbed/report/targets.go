package report

import (
	"slices"

	"example.com/meshrelay/internal/testbed/checker"
)

const (
	// Runs at or below smallScale may use smallScaleEgress more egress, since seeds do not shrink.
	smallScale, smallScaleEgress = 0.05, 0.03
	// regionMissFactor is how many times the share that a target allows one region may miss.
	regionMissFactor = 3
	starvedRegion    = "india"
)

// Target compares one figure with its limit.
type Target struct {
	Key string `json:"key"`
	// Scope is "total", or the region, class or event with the worst value.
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
	report  *Report
	total   []scope
	targets []Target
}

// qualityTargets holds the egress, audio and main video targets of the scenarios that are not about
// the fallback picture.
var qualityTargets = map[string][3]float64{
	"all-hands":          {0.075, 0.999, 0.995},
	"home-day":           {0.06, 0.999, 0.99},
	"opening":            {0.10, 0.999, 0.98},
	"rescue-storm":       {0.12, 0.999, 0.97},
	"congestion-cascade": {0.12, 0.999, 0.97},
	"stale-maps":         {0.10, 0.999, 0.99},
	"unreliable-peers":   {0.15, 0.999, 0.98},
	"server-faults":      {0.10, 0.998, 0.98},
}

func selectScopes(prefix string, names []string, figures map[string]checker.Figures, excluded ...string) (scopes []scope) {
	for _, name := range names {
		if !slices.Contains(excluded, name) {
			scopes = append(scopes, scope{prefix + name, figures[name]})
		}
	}
	return scopes
}

// listTargets returns nil unless the report's scenario is one of the ten reference scenarios.
func listTargets(report *Report) []Target {
	list := &targetList{report: report, total: []scope{{"total", report.Total}}}
	regions, classes := selectScopes("region ", report.RegionNames, report.Regions), selectScopes("class ", report.ClassNames, report.Classes)
	if limits, isKnown := qualityTargets[report.Scenario]; isKnown {
		list.addQuality(list.total, limits)
		list.addMinimum(regions, "audio_on_time", 1-regionMissFactor*(1-limits[1]))
		list.addMinimum(regions, "main_on_time", 1-regionMissFactor*(1-limits[2]))
		list.addMinimum(regions, "thumbnail_on_time", 1-regionMissFactor*(1-limits[2]))
	}
	switch report.Scenario {
	case "all-hands":
		list.addMaximum(list.total, "mesh_egress_share", 0.02+list.getEgressAllowance())
		list.addMinimum(slices.Concat(regions, classes), "good_audio_attendee_share", 0.99)
		list.addMaximum(list.total, "audio_arrival_p99_ms", 300)
		list.addMaximum(list.total, "audio_play_p99_ms", 520)
		list.addStartup()
		list.addMaximum(list.total, "upload_per_delivered", 1.25)
		list.addMaximum(classes, "uplink_queue_p99_ms", 50)
		list.addMaximum(list.total, "site_copies", 1.5)
	case "home-day":
		list.addMaximum(classes, "uplink_queue_p99_ms", 100)
	case "opening":
		list.addStartup()
	case "rescue-storm":
		list.addRecovery(3)
		list.addMaximum(list.total, "merge_p99_ms", 2000)
	case "congestion-cascade":
		list.addRecovery(5)
	case "stale-maps":
		list.addMaximum(list.total, "stale_request_share", 0.02)
	case "server-faults":
		list.addRecovery(3)
	case "starved-region":
		starved, others := selectScopes("region ", []string{starvedRegion}, report.Regions), selectScopes("region ", report.RegionNames, report.Regions, starvedRegion)
		list.addPicture(starved)
		list.addMinimum(starved, "thumbnail_on_time", 0.5)
		list.addQuality(others, qualityTargets["home-day"])
		list.addMaximum(others, "uplink_queue_p99_ms", 100)
	case "few-agents":
		list.addPicture(list.total)
		list.addMinimum(selectScopes("class ", report.ClassNames, report.Classes, report.ServerFedClasses...), "main_on_time", 0.99)
	}
	if list.targets != nil {
		list.addMinimum(list.total, "saved_share", 0.999)
	}
	return list.targets
}

func (list *targetList) getEgressAllowance() float64 {
	if list.report.Scale <= smallScale {
		return smallScaleEgress
	}
	return 0
}

func (list *targetList) addQuality(scopes []scope, limits [3]float64) {
	list.addMaximum(scopes, "egress_share", limits[0]+list.getEgressAllowance())
	list.addMinimum(scopes, "audio_on_time", limits[1])
	list.addMinimum(scopes, "main_on_time", limits[2])
	list.addMinimum(scopes, "thumbnail_on_time", limits[2])
}

func (list *targetList) addPicture(scopes []scope) {
	list.addMaximum(scopes, "egress_share", 0.25)
	list.addMinimum(scopes, "audio_on_time", 0.999)
	list.addMinimum(scopes, "picture_on_time", 0.97)
	list.addMaximum(scopes, "quality_changes_per_minute", 2)
}

func (list *targetList) addStartup() {
	list.addMaximum(list.total, "first_audio_p99_ms", 1000)
	list.addMaximum(list.total, "first_video_p99_ms", 3000)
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
