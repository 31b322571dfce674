package report

import "slices"

const audioKey, mainKey, thumbnailKey, pictureKey = "audio_on_time", "main_on_time", "thumbnail_on_time", "picture_on_time"

const collateralKey, audioGapKey = "collateral_audio_loss", "longest_audio_gap_ms"

// scenarioTargets adds the targets of each scenario of agents that has some.
var scenarioTargets = map[string]func(list *targetList){
	"all-hands": func(list *targetList) {
		list.addQuality(0.065, 0.9995, 0.998)
		list.addEgress(list.total, "mesh_egress_share", 0.005)
		list.addMinimum(slices.Concat(list.regions, list.classes), "good_audio_attendee_share", 0.99)
		list.addMaximum(list.total, "audio_arrival_p99_ms", 300)
		list.addMaximum(list.total, "audio_play_p99_ms", 520)
		list.addStartup(1000, 3000)
		list.addMaximum(list.total, "upload_per_delivered", 1.25)
		list.addMaximum(list.classes, "uplink_queue_p99_ms", 50)
		list.addMaximum(list.total, "site_copies", 1.5)
	},
	"home-day": func(list *targetList) {
		list.addQuality(0.025, 0.9995, 0.998)
		list.addMaximum(list.classes, "uplink_queue_p99_ms", 50)
	},
	"opening": func(list *targetList) {
		list.addQuality(0.075, 0.9995, 0.998)
		list.addStartup(1000, 3000)
	},
	"rescue-storm": func(list *targetList) {
		list.addQuality(0.04, 0.9995, 0.998)
		list.addRecovery(3)
		list.addMaximum(list.total, "merge_p99_ms", 2000)
	},
	"congestion-cascade": func(list *targetList) {
		list.addQuality(0.06, 0.9995, 0.997)
		list.addRecovery(5)
	},
	"stale-maps": func(list *targetList) {
		list.addQuality(0.075, 0.9995, 0.998)
		list.addMaximum(list.total, "stale_request_share", 0.02)
	},
	"unreliable-peers": func(list *targetList) { list.addQuality(0.10, 0.9995, 0.995) },
	"server-faults": func(list *targetList) {
		list.addQuality(0.075, 0.9995, 0.998)
		list.addRecovery(3)
	},
	"starved-region": func(list *targetList) {
		starved, others := list.selectRegion("india"), list.selectOtherRegions("india")
		list.addPicture(starved, 0.25, 0.99)
		list.addShare(starved, 0.8, thumbnailKey)
		list.addMaximum(starved, "quality_changes_per_minute", 2)
		list.addEgress(others, "egress_share", 0.025)
		list.addShare(others, 0.9995, audioKey)
		list.addShare(others, 0.998, mainKey, thumbnailKey)
		list.addMaximum(others, "uplink_queue_p99_ms", 50)
	},
	"few-agents": func(list *targetList) {
		list.addPicture(list.total, 0.25, 0.99)
		list.addMaximum(list.total, "quality_changes_per_minute", 2)
		list.addShare(list.selectOtherClasses(list.report.ServerFedClasses...), 0.995, mainKey)
	},
	"thin-opening": func(list *targetList) {
		list.addPicture(list.total, 0.12, 0.99)
		list.addShare(selectPeriods(list.report.TotalTimeline, 45, 1), 0.99, mainKey, thumbnailKey)
	},
	"one-megabit": func(list *targetList) { list.addPicture(list.total, 0.17, 0.995) },
	"low-turnout": func(list *targetList) { list.addQuality(0.075, 0.999, 0.995) },
	"cold-burst": func(list *targetList) {
		list.addEgress(list.total, "egress_share", 0.10)
		list.addShareFrom(15, 0.999, audioKey)
		list.addShareFrom(15, 0.995, mainKey, thumbnailKey)
		list.addStartup(4000, 7000)
	},
	"downlink-outage": func(list *targetList) {
		list.addEgress(list.total, "egress_share", 0.12)
		list.addShareFrom(0, 0.95, audioKey)
		list.addShareFrom(15, 0.999, audioKey)
		list.addShareFrom(20, 0.99, mainKey, thumbnailKey)
	},
	"uplink-outage": func(list *targetList) {
		list.addEgress(list.total, "egress_share", 0.25)
		list.addShare(selectPeriods(list.report.TotalTimeline, 13, 0), 0.999, audioKey)
		list.addShare(selectPeriods(list.report.TotalTimeline, 20, 0), 0.97, pictureKey)
	},
	"region-restart": func(list *targetList) { list.addOutageTargets(0.12, 16, 20) },
	"not-a-lan": func(list *targetList) {
		list.addEgress(list.total, "egress_share", 0.15)
		list.addShare(list.classes, 0.999, audioKey)
		list.addShare(list.selectOtherClasses("slow"), 0.97, mainKey, thumbnailKey)
		list.addShare(list.selectClass("slow"), 0.97, pictureKey)
	},
	"rolling-restart": func(list *targetList) {
		list.addQuality(0.075, 0.999, 0.995)
		list.addRecovery(3)
		if list.report.Scale >= 1 { // A small region uses one server.
			list.addMaximum(list.selectRegion("europe"), "max_server_attendee_share", 0.5)
		}
	},
	"firewalled-offices": func(list *targetList) {
		list.addQuality(0.04, 0.999, 0.995)
		list.addMaximum(list.total, "site_copies", 1.5)
	},
	"starved-udp":     func(list *targetList) { list.addMaximum(list.total, audioGapKey, 3500) },
	"wifi-everywhere": func(list *targetList) { list.addQuality(0.15, 0.999, 0.993) },
	"full-hour": func(list *targetList) {
		list.addQuality(0.08, 0.9995, 0.998)
		list.addShare(selectPeriods(list.report.Timeline, 0, 300), 0.995, mainKey)
	},
}
