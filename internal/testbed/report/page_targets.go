package report

import (
	"slices"
	"strings"
)

const (
	// A scenario whose name ends in pageSuffix, and that pageTargets lacks, has the targets of its scenario of agents with
	// pageEgress more egress.
	pageSuffix = "-browsers"
	pageEgress = 0.01
)

// pageTargets adds the targets of each scenario of pages that has its own.
var pageTargets = map[string]func(list *targetList){
	"all-browsers":             (*targetList).addAllBrowsersTargets,
	"all-browsers-relays":      (*targetList).addAllBrowsersTargets,
	"all-browsers-no-mdns":     (*targetList).addAllBrowsersTargets,
	"interpreters":             (*targetList).addInterpreterTargets,
	"latecomers":               (*targetList).addLatecomerTargets,
	"half-browsers":            func(list *targetList) { list.addQuality(0.075, 0.9995, 0.998) },
	"peak-faults-browsers":     (*targetList).addServerFaultTargets,
	"rolling-restart-browsers": (*targetList).addServerFaultTargets,
	"mass-reload":              (*targetList).addServerFaultTargets,
	"not-a-lan-browsers":       scenarioTargets["not-a-lan"],
	"one-megabit-browsers":     func(list *targetList) { list.addPicture(list.total, 0.22, 0.97) },
	"deep-cascade":             func(list *targetList) { list.addPicture(list.total, 0.22, 0.95) },
	"region-restart-browsers":  func(list *targetList) { list.addOutageTargets(0.12, 16, 20) },
	"server-stalls": func(list *targetList) {
		list.addOutageTargets(0.08, 23, 25)
		list.addShare(list.selectSecondsOfIndia(23), 0.9, audioKey)
		list.addShare(list.selectSecondsOfIndia(26), 0.9, mainKey)
	},
	"pause-during-move": func(list *targetList) {
		list.addShare(list.selectSecondsOfIndia(19), 0.9, audioKey)
		list.addShare(list.selectSecondsOfIndia(22), 0.9, mainKey)
	},
	"region-flaps": func(list *targetList) { list.addMaximum(list.total, audioGapKey, 5000) },
	"office-wifi": func(list *targetList) {
		list.addEgress(list.total, "egress_share", 0.05)
		list.addShare(list.selectClass("office"), 0.999, audioKey)
		list.addShare(list.selectClass("office"), 0.96, mainKey)
	},
	"policed-udp": func(list *targetList) {
		list.addShare(slices.Concat(list.selectClass("office"), list.selectClass("visitor")), 0.85, mainKey)
		list.addShare(list.selectClass("home"), 0.97, mainKey)
	},
	"full-office-relay": func(list *targetList) {
		list.addMaximum(list.total, audioGapKey, 3500)
		list.addShare(list.selectClass("tower"), 0.93, mainKey)
	},
	"stalls-laptops": func(list *targetList) {
		list.addShare(list.total, 0.992, mainKey)
		list.addMaximum(list.total, collateralKey, 0.00002)
	},
	"stalls-cluster": func(list *targetList) { list.addShare(list.total, 0.95, mainKey) },
	"stalls-go-live": func(list *targetList) {
		list.addMaximum(selectPeriods(list.report.TotalTimeline, 10, 0), collateralKey, 0.01)
	},
	"cold-burst-browsers": func(list *targetList) {
		list.addOutageTargets(0.10, 15, 18)
		list.addMaximum(list.total, "first_audio_p99_ms", 7000)
	},
	"downlink-outage-browsers": func(list *targetList) {
		list.addOutageTargets(0.12, 15, 20)
		list.addShareFrom(0, 0.9, audioKey)
	},
	"region-outage": func(list *targetList) {
		const returnSecond = 65
		list.addOutageTargets(0.09, 13, 16)
		list.addShare(selectPeriods(list.report.TotalTimeline, returnSecond, 1), 0.999, audioKey)
		list.addShare(selectPeriods(list.report.TotalTimeline, returnSecond, 0), 0.9999, audioKey)
	},
	"town-hall": func(list *targetList) {
		list.addQuality(0.08, 0.9995, 0.995)
		list.addRecovery(3)
		list.addShare(list.selectSecondsOfIndia(11), 0.9, audioKey)
		list.addShare(list.selectSecondsOfIndia(14), 0.999, audioKey)
		list.addShare(list.selectSecondsOfIndia(15), 0.99, mainKey)
		list.addMinimum(list.selectRegion("india"), "good_session_share", 0.97)
	},
	"go-live-rush": func(list *targetList) {
		list.addQuality(0.08, 0.9995, 0.995)
		list.addStartup(1500, 3500)
	},
	"locked-offices": func(list *targetList) {
		list.addEgress(list.total, "egress_share", 0.06)
		list.addShare(list.classes, 0.999, audioKey)
		list.addShare(list.classes, 0.99, mainKey, thumbnailKey)
	},
}

// findTargets returns the function that adds the targets of a scenario, or nil, and the egress that it may use beyond them.
func findTargets(scenarioName string) (addTargets func(list *targetList), extraEgress float64) {
	if addTargets, hasOwn := pageTargets[scenarioName]; hasOwn {
		return addTargets, 0
	}
	if agentScenarioName, hasPages := strings.CutSuffix(scenarioName, pageSuffix); hasPages {
		return scenarioTargets[agentScenarioName], pageEgress
	}
	return scenarioTargets[scenarioName], 0
}

func (list *targetList) addAllBrowsersTargets() {
	list.addQuality(0.07, 0.9999, 0.998)
	list.addEgress(list.total, "mesh_egress_share", 0.01)
	list.addMaximum(list.total, "site_copies", 2)
	list.addMinimum(list.total, "good_session_share", 0.99)
	list.addStartup(1500, 3500)
	list.addPageBytes(1_500_000)
}

func (list *targetList) addInterpreterTargets() {
	list.extraEgress += 0.01
	list.addAllBrowsersTargets()
	list.addShare(list.report.selectLanguages(), 0.999, audioKey, interpretationKey)
}

func (list *targetList) addServerFaultTargets() {
	list.addQuality(0.075, 0.9998, 0.998)
	list.addRecovery(3)
}

// addOutageTargets requires audio from audioSecond of the measured time on, and video from videoSecond on.
func (list *targetList) addOutageTargets(egress float64, audioSecond, videoSecond int) {
	list.addEgress(list.total, "egress_share", egress)
	list.addShareFrom(audioSecond, 0.999, audioKey)
	list.addShareFrom(videoSecond, 0.99, mainKey, thumbnailKey)
}
