package speaker

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/recording/epochlog"
)

const (
	// epochLinkInterval is the time between two messages with links to each server.
	epochLinkInterval = 500 * time.Millisecond
	// maxMessageLinkCount lets a message fit one datagram.
	maxMessageLinkCount = 16
	// epochLinkRepeatCount is how often a server gets each link after the spool has resent the chunks of the earlier starts.
	epochLinkRepeatCount = 10
)

// epochLinks tells the servers how the starts of this program follow each other.
type epochLinks struct {
	log          *epochlog.Log
	nextSendTime clock.Instant
	// messageCount counts the messages while any server answered. backlogCount is its value when the spool last had chunks of earlier starts.
	messageCount, backlogCount int
	// standbyEpoch is an offline epoch without frames. A program that is standing by uses it in its pings, so that the
	// links lead to an epoch with a clock reading: those of earlier starts, and that of a later join without a server.
	standbyEpoch media.Epoch
	// hasHadStandbyEpoch is true once standbyEpoch was set.
	hasHadStandbyEpoch bool
}

func (speaker *Speaker) getEpochState() epochlog.State {
	return epochlog.State{
		Epoch:      cmp.Or(speaker.provisional.epoch, speaker.epoch, speaker.offlineEpoch, speaker.epochLinks.standbyEpoch),
		OriginTime: speaker.originTime, ControlVersion: speaker.stage.version, IsUnannounced: speaker.isAnnounced && speaker.epoch > speaker.highestEpoch,
		IsProvisional: speaker.provisional.epoch != 0,
	}
}

// updateEpochLinks stores the current epoch, and sends the next group of links.
func (speaker *Speaker) updateEpochLinks(now clock.Instant) {
	state := &speaker.epochLinks
	canJoin := !speaker.isMonitor && speaker.stage.state.Phase != control.Ended
	// After the end, one epoch dates the earlier starts and closes the last period on air.
	followsEarlierStart := !state.hasHadStandbyEpoch && (state.log.GetPreviousEpoch() != 0 || speaker.config.HasEarlierLoss)
	if !speaker.isStandingBy() {
		state.standbyEpoch = 0
	} else if state.log.NeedsEpoch() || (canJoin || followsEarlierStart) && state.standbyEpoch == 0 {
		state.standbyEpoch, state.hasHadStandbyEpoch = speaker.createOfflineEpoch(), true
	}
	state.log.SetState(now, speaker.getEpochState())
	if now < state.nextSendTime || speaker.forwarder == nil {
		return
	}
	state.nextSendTime = now.Add(epochLinkInterval)
	groups := slices.Collect(slices.Chunk(state.log.GetLinks(), maxMessageLinkCount))
	if speaker.spool.HasEarlierChunks(now, state.log.GetStartTime()) {
		state.backlogCount = state.messageCount
	}
	if state.messageCount >= state.backlogCount+epochLinkRepeatCount*len(groups) {
		if !canJoin {
			state.standbyEpoch = 0
		}
		return
	}
	message := []byte{speakerwire.EpochLinksType}
	for _, link := range groups[state.messageCount%len(groups)] {
		message = epochlog.AppendLink(message, link)
	}
	state.messageCount++
	for _, link := range speaker.links {
		speaker.sendPacket(now, link, message, sentPacket{})
	}
}
