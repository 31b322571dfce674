package speaker

import (
	"slices"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/deployment"
)

// SetDeployment replaces Config.Deployment by one with the same regions. The speaker dials new servers, and closes its
// sessions to those that are retired or have another key, since no export reads them.
func (speaker *Speaker) SetDeployment(_ clock.Instant, servers *deployment.Deployment) {
	updated := *servers
	updated.Regions = slices.Clone(servers.Regions)
	// Each index keeps its link, so no list gets shorter.
	for _, link := range speaker.links {
		region := &updated.Regions[link.id.Region]
		for region.Servers = slices.Clip(region.Servers); len(region.Servers) <= int(link.id.Index); {
			region.Servers = append(region.Servers, deployment.Server{IsVacant: true})
		}
		if updated.GetServer(link.id).StaticKey != speaker.config.Deployment.GetServer(link.id).StaticKey {
			speaker.abandonChunks(link)
			speaker.closeLink(link)
		}
	}
	speaker.config.Deployment = &updated
	speaker.addLinks()
}

// addLinks gives each index of the servers of the region and of its fallback region a link, and tells the spool.
func (speaker *Speaker) addLinks() {
	regions := []int{speaker.config.Region}
	if fallback, isFound := speaker.config.Deployment.FindFallbackRegion(speaker.config.Region); isFound {
		// The spool tells two regions apart, so another fallback region applies from the next start.
		if !slices.ContainsFunc(speaker.links, func(link *serverLink) bool { return speaker.isFallback(link) && int(link.id.Region) != fallback }) {
			regions = append(regions, fallback)
		}
	}
	for _, region := range regions {
		for index := range speaker.config.Deployment.Regions[region].Servers {
			id := deployment.ServerID{Region: uint8(region), Index: uint8(index)}
			if !slices.ContainsFunc(speaker.links, func(link *serverLink) bool { return link.id == id }) {
				speaker.links = append(speaker.links, &serverLink{id: id})
			}
		}
	}
	var fallbackServers deployment.ServerSet
	for index, link := range speaker.links {
		if speaker.isFallback(link) {
			fallbackServers.Add(uint8(index))
		}
	}
	speaker.spool.GrowServers(len(speaker.links))
	speaker.spool.SetFallbackServers(fallbackServers)
}

func (speaker *Speaker) isFallback(link *serverLink) bool {
	return int(link.id.Region) != speaker.config.Region
}

// shouldDial reports whether the speaker needs a session to the server of link.
func (speaker *Speaker) shouldDial(now clock.Instant, link *serverLink) bool {
	return !speaker.config.Deployment.GetServer(link.id).IsVacant && (!speaker.isFallback(link) || speaker.needsFallbackRegion(now))
}

// isRemoved reports whether that is the last answer of a server of its own region, whose silence is then no loss of the region.
func (speaker *Speaker) isRemoved() bool {
	return slices.ContainsFunc(speaker.links, func(link *serverLink) bool { return link.feedback.IsRemoved && !speaker.isFallback(link) })
}

func (speaker *Speaker) needsFallbackRegion(now clock.Instant) bool {
	return !speaker.isRemoved() && (speaker.isRegionLost || now >= speaker.regionLossTime || speaker.stage.restrictions.needsFallbackRegion())
}

// updateRegion closes the sessions to the fallback region once the speaker's own forwards again, can save, and has each restriction,
// or has removed the speaker.
func (speaker *Speaker) updateRegion(now clock.Instant) {
	var responsiveCount int
	var lastFeedback clock.Instant
	for _, link := range speaker.links {
		if !speaker.isFallback(link) && link.isResponsive(now) {
			responsiveCount++
			lastFeedback = max(lastFeedback, link.feedbackTime)
			speaker.regionLossTime = lastFeedback.Add(speaker.getPingInterval() + 2*maxLag)
		}
	}
	canSave := responsiveCount >= min(2, speaker.config.Deployment.Regions[speaker.config.Region].CountServers())
	speaker.isRegionLost = now >= speaker.regionLossTime || speaker.isRegionLost && !canSave
	if speaker.needsFallbackRegion(now) || !canSave && !speaker.isRemoved() {
		return
	}
	for _, link := range speaker.links {
		isOpen := link.session != nil || link.dialing != nil
		isInUse := link == speaker.forwarder || link == speaker.backup || link.inFlightBytes > 0
		if speaker.isFallback(link) && isOpen && (!isInUse || speaker.isRemoved()) {
			speaker.abandonChunks(link)
			speaker.closeLink(link)
		}
	}
}

func (speaker *Speaker) closeLink(link *serverLink) {
	for _, open := range [...]*session.Session{link.session, link.dialing} {
		if open != nil {
			speaker.table.Close(open)
		}
	}
	speaker.env.Network.CloseStream(speaker.getStreamEndpoint(link))
	*link = serverLink{id: link.id}
}
