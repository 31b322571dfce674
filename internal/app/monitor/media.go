package monitor

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/ingest"
)

const (
	// windowRoundCount is the number of rounds over which shares are measured.
	windowRoundCount = 5
	// maxLossShare is measured over at least minPacketCount packets.
	maxLossShare, minPacketCount = 0.05, 50
	// A site has a problem if over maxAffectedShare of its attendees, and at least minAffectedCount, are affected.
	maxAffectedShare, minAffectedCount = 0.2, 3
	// unmappedSite is the subject for the attendees outside the subnet map.
	unmappedSite = "(no site)"
)

// mediaCheck reads the machines' counters.
type mediaCheck struct {
	*Monitor
	// samples has the last rounds, the oldest first.
	samples []mediaSample
	// isOwed has the speakers who sent media on stage when they were last present.
	isOwed map[media.SpeakerID]bool
}

type mediaSample struct {
	ingest.Status
	sites map[string]cell.SiteStatistics
}

func (check *mediaCheck) findProblems(context.Context) []Problem {
	sample, hasAudience := mediaSample{Status: check.GetIngestStatus(), sites: map[string]cell.SiteStatistics{}}, false
	for _, site := range check.GetSites() {
		sum := sample.sites[site.Name]
		sum.Add(&site)
		sample.sites[site.Name], hasAudience = sum, hasAudience || site.GetAttendeeCount() > 0
	}
	check.hasAudience.Store(hasAudience)
	check.samples = append(check.samples[max(len(check.samples)-windowRoundCount, 0):], sample)
	first := &check.samples[0]
	return slices.Concat(check.findLinkProblems(first, &sample), check.findSpeakerProblems(first, &sample), findSiteProblems(first, &sample))
}

// getLossShare returns 0 if too few packets were sent between two readings of a counter.
func getLossShare(first, last ingest.LossCounts) float64 {
	if last.SentCount-first.SentCount < minPacketCount {
		return 0
	}
	return float64(last.LostCount-first.LostCount) / float64(last.SentCount-first.SentCount)
}

func (check *mediaCheck) findLinkProblems(first, last *mediaSample) (problems []Problem) {
	for index, peer := range last.Peers[:min(len(first.Peers), len(last.Peers))] {
		name := check.Server.Deployment.GetServer(peer.ID).Name
		var problem Problem
		if share := getLossShare(first.Peers[index].Loss, peer.Loss); !peer.IsReachable {
			problem = newProblem(LinkDown, name, "The link to %s is down.", name)
		} else if share > maxLossShare {
			problem = newProblem(LinkLoss, name, "The link to %s loses %.0f%% of its packets.", name, 100*share)
		} else {
			continue
		}
		problem.isOffMediaPath = peer.ID.Region != check.Server.ID.Region && !last.dependsOnLink(peer)
		problems = append(problems, problem)
	}
	return problems
}

// dependsOnLink reports whether on-air media of another region uses the link to peer, or has no other link.
func (sample *mediaSample) dependsOnLink(peer ingest.PeerStatus) bool {
	hasSpeaker := slices.ContainsFunc(sample.Speakers, func(speaker ingest.SpeakerStatus) bool {
		return speaker.IsOnStage && speaker.Region == int(peer.ID.Region)
	})
	return hasSpeaker && (peer.IsReachable || !slices.ContainsFunc(sample.Peers, func(other ingest.PeerStatus) bool {
		return other.IsReachable && other.ID.Region == peer.ID.Region
	}))
}

// findSpeakerProblems judges the speakers who publish to this region.
func (check *mediaCheck) findSpeakerProblems(first, last *mediaSample) (problems []Problem) {
	wasOwed, isLive := check.isOwed, last.Control != nil && last.Control.Phase == control.Live
	check.isOwed = map[media.SpeakerID]bool{}
	for _, speaker := range last.Speakers {
		if speaker.Region != int(check.Server.ID.Region) {
			continue
		}
		name, lossShare, firstIndex := cmp.Or(speaker.Name, speaker.Subject), 0.0, len(problems)
		if index := slices.IndexFunc(first.Speakers, func(earlier ingest.SpeakerStatus) bool { return earlier.ID == speaker.ID }); index >= 0 {
			lossShare = getLossShare(first.Speakers[index].Uplink, speaker.Uplink)
		}
		isLost := !speaker.IsPresent && !speaker.HasLeft && wasOwed[speaker.ID]
		check.isOwed[speaker.ID] = isLive && speaker.IsOnStage && (isLost || speaker.HasAudio || speaker.HasMainVideo)
		switch {
		case isLost:
			problems = append(problems, newProblem(SpeakerUplink, name, "%s is on stage, and was cut off without leaving.", name))
		case lossShare > maxLossShare:
			problems = append(problems, newProblem(SpeakerUplink, name, "The uplink of %s loses %.0f%% of its packets.", name, 100*lossShare))
		case speaker.WarningFlags&media.CongestionWarning != 0:
			problems = append(problems, newProblem(SpeakerUplink, name, "The uplink of %s is too slow for the video.", name))
		case speaker.IsLate:
			problems = append(problems, newProblem(SpeakerUplink, name, "The media of %s arrives too late to play.", name))
		}
		if texts := (speaker.WarningFlags &^ media.CongestionWarning).ListTexts(); len(texts) > 0 {
			problems = append(problems, newProblem(SpeakerEncoder, name, "%s: %s.", name, strings.Join(texts, ". ")))
		}
		for index := firstIndex; index < len(problems); index++ {
			problems[index].isOffMediaPath = !speaker.IsOnStage
		}
	}
	return problems
}

func findSiteProblems(first, last *mediaSample) (problems []Problem) {
	if last.Control == nil || last.Control.Phase != control.Live {
		return nil
	}
	for key, site := range last.sites {
		name, total := cmp.Or(key, unmappedSite), site.GetAttendeeCount()
		isAffected := func(count float64) bool { return count >= minAffectedCount && count > maxAffectedShare*float64(total) }
		if isAffected(float64(site.CapLimitedCount)) {
			problems = append(problems, newProblem(EgressCap, name,
				"%s: %d of %d attendees get less than their links sustain, since peers cannot supply them and the cap has no room.", name, site.CapLimitedCount, total))
		}
		if count := site.AttendeeCounts[cell.PeersUnreachable] + site.AttendeeCounts[cell.UDPBlocked]; isAffected(float64(count)) {
			problems = append(problems, newProblem(SitePeersBlocked, name,
				"%s: %d of %d attendees reach no peer, %d of them for lack of UDP.", name, count, total, site.AttendeeCounts[cell.UDPBlocked]))
		}
		earlierSite := first.sites[key]
		earlier, current := earlierSite.SumDelivery(), site.SumDelivery()
		owedTime := float64(current.PictureOwedMilliseconds - earlier.PictureOwedMilliseconds)
		reducedShare := (owedTime - float64(current.MainOnTimeMilliseconds-earlier.MainOnTimeMilliseconds)) / max(owedTime, 1)
		if isAffected(reducedShare * float64(total)) {
			problems = append(problems, newProblem(SiteVideoReduced, name, "%s: %d attendees lack main video %.0f%% of the time.", name, total, 100*reducedShare))
		}
	}
	return problems
}
