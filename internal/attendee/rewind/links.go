package rewind

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/attendee/congestion"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/peerlink"
	"example.com/meshrelay/internal/link/rewindlink"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// A consumer closes a link that it has not used for idleTimeout. The holder waits twice as long.
	idleTimeout = 6 * time.Second
	// maxLinkCount bounds the links in each direction.
	maxLinkCount = 8
	// A standing queue of maxQueueDelay lowers a source's rate by decreaseFactor, at most once in decreaseInterval. It is below the
	// delay at which live media backs off, so rewound media yields first.
	maxQueueDelay, decreaseInterval = 25 * time.Millisecond, 400 * time.Millisecond
	decreaseFactor, increaseFactor  = 0.7, 1.15
	// A source sends from minRateFactor to maxRateFactor times the rate of main video.
	minRateFactor, maxRateFactor = 0.2, 4
)

// sourceRate is the rate that the attendee requests from one source.
type sourceRate struct {
	delay congestion.DelayFilter
	// reduction is 1 minus the share of the highest rate, so the zero value is that rate.
	reduction    float64
	decreaseTime clock.Instant
}

// getRate takes the rate of main video, in bytes per second like the result.
func (source *sourceRate) getRate(mainRate int) int {
	return int((1 - source.reduction) * maxRateFactor * float64(mainRate))
}

func (source *sourceRate) scaleRate(factor float64) {
	source.reduction = 1 - min(max((1-source.reduction)*factor, minRateFactor/maxRateFactor), 1)
}

// checkQueue reports whether it has lowered the rate.
func (source *sourceRate) checkQueue(now clock.Instant) bool {
	isCongested := min(source.delay.GetStandingDelay(), source.delay.GetLastDelay()) > maxQueueDelay && now.Sub(source.decreaseTime) >= decreaseInterval
	if isCongested {
		source.decreaseTime = now
		source.scaleRate(decreaseFactor)
	}
	return isCongested
}

// Link is the link between a consumer, which has dialed, and a holder.
type Link struct {
	link peerlink.Link
	sourceRate
	peer                                       wire.PeerID
	isDialed, isLocal, isEstablished, isClosed bool
	useTime                                    clock.Instant
	// uploads is the holder's queue.
	uploads []rewindlink.Upload
}

// linkSet holds the links that are not closed.
type linkSet struct {
	*sharedState
	list []*Link
}

func (links *linkSet) findLink(peer wire.PeerID, isDialed bool) *Link {
	if index := slices.IndexFunc(links.list, func(link *Link) bool { return link.peer == peer && link.isDialed == isDialed }); index >= 0 {
		return links.list[index]
	}
	return nil
}

// addLink closes the least recently used link of that direction if there are too many.
func (links *linkSet) addLink(added *Link) {
	var oldest *Link
	count := 0
	for _, link := range links.list {
		if link.isDialed == added.isDialed {
			if count++; oldest == nil || link.useTime < oldest.useTime {
				oldest = link
			}
		}
	}
	links.closeLinks(func(link *Link) bool {
		return link == oldest && count >= maxLinkCount || link.peer == added.peer && link.isDialed == added.isDialed
	})
	added.useTime, links.list = links.now, append(links.list, added)
}

// getHolderLink returns the link to the holder that directive names, which it dials if necessary.
func (links *linkSet) getHolderLink(directive *wire.Directive) *Link {
	link := links.findLink(directive.Peer, true)
	if link == nil {
		link = &Link{peer: directive.Peer, isDialed: true, isLocal: directive.IsLocal}
		links.addLink(link)
		link.link.Session = links.config.Host.DialHolder(directive, link)
	}
	link.useTime = links.now
	return link
}

func (links *linkSet) establishLink(link *Link, established peerlink.Session) {
	if link.link.Session, link.isEstablished = established, true; !link.isDialed {
		links.addLink(link)
	}
}

func (links *linkSet) closeLinks(isClosing func(link *Link) bool) {
	links.list = slices.DeleteFunc(links.list, func(link *Link) bool {
		if link.isClosed = isClosing(link); link.isClosed {
			links.config.Sender.Flush()
			link.link.Session.Close()
		}
		return link.isClosed
	})
}

func (links *linkSet) closeIdleLinks() {
	links.closeLinks(func(link *Link) bool {
		idleDuration := links.now.Sub(link.useTime)
		return idleDuration > 2*idleTimeout || link.isDialed && idleDuration > idleTimeout
	})
}
