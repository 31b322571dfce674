// Package due computes the quality that a network can carry under the egress cap, from a plan alone.
//
// The levels are audio, the picture, the thumbnails and main video, and a level's demand is 1.25 times its payload.
// Each access class is due the highest level that fits its downlink and can be supplied: by 60% of the upload that can
// reach it, and by servers. Servers have the floor, or 20% of all that the region is due, and pay for lower levels first.
package due

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/scenario"
)

// levels can be due. A middle level is not, since speakers need not send that layer.
var levels = [...]stripe.Level{stripe.AudioLevel, stripe.PictureLevel, stripe.ThumbnailLevel, stripe.FullLevel}

// LevelCount is the number of levels that can be due.
const LevelCount = len(levels)

// ClassQuality is what the attendees of one access class in one region are due at one time.
type ClassQuality struct {
	AttendeeCount int
	// DueCounts has, for each of levels, the attendees that are due at least that level.
	DueCounts [LevelCount]int
}

// GetShare returns the share of the attendees that are due at least level, and 0 if there is none.
func (quality ClassQuality) GetShare(level stripe.Level) float64 {
	index, _ := slices.BinarySearch(levels[:], level)
	return float64(quality.DueCounts[index]) / float64(max(quality.AttendeeCount, 1))
}

// Model answers for one plan.
type Model struct {
	plan *plan.Plan
	// payloadRates has the payload of each level in bit/s.
	payloadRates [LevelCount]float64
	// targets has, for each event, the attendees that it affects.
	targets [][]plan.Target
}

// NewModel returns the model of run.
func NewModel(run *plan.Plan) *Model {
	source := run.Scenario.Media
	audio, thumbnail := float64(source.Audio.Bitrate), float64(source.Thumbnail.Bitrate)
	thumbnails := thumbnail * float64(min(source.ThumbnailCount, max(len(run.GetProgrammeSpeakers())-1, 0)))
	model := &Model{plan: run}
	model.payloadRates = [...]float64{audio, audio + thumbnail, audio + thumbnail + thumbnails, audio + float64(source.Main.Bitrate) + thumbnails}
	for index := range run.Events {
		model.targets = append(model.targets, model.findTargets(&run.Events[index]))
	}
	return model
}

// findTargets takes the attendees with the widest uplinks for the top uploaders, which only a run can name.
func (model *Model) findTargets(event *plan.Event) []plan.Target {
	if !event.IsSelectedAtRunTime() {
		return event.Targets
	}
	var uploads []plan.Upload
	for index, attendee := range model.plan.Attendees {
		if attendee.Start <= event.Start && attendee.Leave > event.Start {
			uplink := model.plan.Scenario.AccessClasses[attendee.Class].Uplink
			uploads = append(uploads, plan.Upload{Attendee: index, SentBytes: int64(uplink)})
		}
	}
	return model.plan.SelectTopUploaders(event, uploads)
}

// host is an attendee's link at one time, in bit/s.
type host struct {
	uplink, downlink float64
	isPresent        bool
}

// listHosts returns the attendees' links at elapsed. A paused or misbehaving attendee neither supplies nor is owed.
func (model *Model) listHosts(elapsed time.Duration) []host {
	run := model.plan
	overridden, isAbsent := map[int]scenario.Access{}, map[int]bool{}
	getAccess := func(attendee int) scenario.Access {
		return cmp.Or(overridden[attendee], run.Scenario.AccessClasses[run.Attendees[attendee].Class].Access)
	}
	for index, event := range run.Events {
		for _, target := range model.targets[index] {
			switch {
			case elapsed < target.At || elapsed >= event.End:
			case event.Action == scenario.ActionDegrade:
				overridden[target.Attendee] = event.Access.ApplyTo(getAccess(target.Attendee))
			case slices.Contains([]scenario.Action{scenario.ActionLeave, scenario.ActionPause, scenario.ActionMisbehave}, event.Action):
				isAbsent[target.Attendee] = true
			}
		}
	}
	hosts := make([]host, len(run.Attendees))
	for index := range run.Attendees {
		if attendee := &run.Attendees[index]; attendee.Start <= elapsed && elapsed < attendee.Leave && !isAbsent[index] && !attendee.IsOfficeRelay {
			access := getAccess(index)
			hosts[index] = host{uplink: float64(max(access.Uplink-access.CrossTraffic, 0)), downlink: float64(access.Downlink), isPresent: true}
			if run.Scenario.AccessClasses[attendee.Class].IsReceiveOnly {
				hosts[index].uplink = 0
			}
		}
	}
	return hosts
}

// GetQualities returns what is due at elapsed since the start of the run, by region and class.
func (model *Model) GetQualities(elapsed time.Duration) [][]ClassQuality {
	hosts := model.listHosts(elapsed)
	regions := make([]regionSupply, len(model.plan.Scenario.Regions))
	for index := range regions {
		regions[index] = newRegionSupply(model)
	}
	siteHosts := make([][]host, len(model.plan.Sites))
	for index, current := range hosts {
		switch attendee := &model.plan.Attendees[index]; {
		case !current.isPresent:
		case attendee.Site == plan.NoSite:
			regions[attendee.Region].addHome(attendee.Class, current)
		default:
			siteHosts[attendee.Site] = append(siteHosts[attendee.Site], current)
		}
	}
	for index, site := range model.plan.Sites {
		regions[site.Region].addSite(site.Class, siteHosts[index])
	}
	qualities := make([][]ClassQuality, len(regions))
	for index := range regions {
		qualities[index] = regions[index].computeQualities()
	}
	return qualities
}
