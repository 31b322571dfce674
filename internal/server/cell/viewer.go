package cell

import (
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/store"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
	"example.com/meshrelay/internal/server/owed"
)

const (
	// A viewer costs viewerAdmissionBytes for its page and handshake, and viewerControlBytes each second
	// for RTCP, STUN and page events.
	viewerAdmissionBytes = 40_000
	viewerControlBytes   = 1_000
	// A frame costs its payload, a sixteenth more for retransmissions, and viewerHeaderBytes per packet.
	viewerPacketBytes = 1_100
	viewerHeaderBytes = 80
	// viewerStreamHeaderBytes is IPv4, TCP with timestamps, and the length of RFC 4571.
	viewerStreamHeaderBytes = 54
	// repetitionReserveBytes is what a repetition at egress.LeafPriority leaves for live video.
	repetitionReserveBytes = 48_000
	// viewerAudioRate is the planned wire rate of a viewer's audio.
	viewerAudioRate = 14_000
	// viewerShare of the allowance is planned for viewers and the tracker together. Audio-only viewers
	// are admitted up to viewerAudioShare.
	viewerShare      = 0.8
	viewerAudioShare = 0.88
	// A demoted viewer is not promoted for minViewerHold. The hold triples with each demotion within maxViewerHold of a promotion.
	minViewerHold   = 4 * time.Second
	maxViewerHold   = 30 * time.Second
	viewerRetryHint = 5 * time.Second
	// One refused viewer per earlyRetryInterval is told to return after earlyRetryHint, because a shortage can be
	// brief, as after a pause of the server. A crowd gets viewerRetryHint, which bounds its requests.
	earlyRetryHint     = time.Second
	earlyRetryInterval = 100 * time.Millisecond
	// viewerPlayInterval is the longest time between two advances of the viewers' playouts.
	viewerPlayInterval = 20 * time.Millisecond
	// viewerMinAudioCutoff leaves audio the time to arrive from another region. ViewerConfig.PathDelay is half of a
	// round trip, so a queue on the viewer's uplink would otherwise make the cell skip all audio.
	viewerMinAudioCutoff = 340 * time.Millisecond
)

// ViewerConfig describes a browser that watches directly from the server.
type ViewerConfig struct {
	// Claims have a verified signature and expiry.
	Claims  auth.Claims
	Address netip.Addr
	// PathDelay is the one-way delay to the viewer. Audio is released early enough to arrive on time. Audio that
	// reaches the cell too late for that is skipped.
	PathDelay time.Duration
	// HasQueue is true if PathDelay includes a queue, which may be on the uplink. Audio is then sent up to viewerMinAudioCutoff.
	HasQueue bool
	// Player receives only frames that the budget has paid for, and repeated frames, which it sends after PayForRepetition.
	Player media.Player
	// HandleClosed is called with a *ViewerRefusal when the cell removes the viewer.
	HandleClosed func(now clock.Instant, reason error)
}

// ViewerRefusal tells why a viewer is not served.
type ViewerRefusal struct {
	Reason string
	// RetryAfter is 0 if the refusal is permanent.
	RetryAfter time.Duration
}

func (refusal *ViewerRefusal) Error() string { return refusal.Reason }

// Viewer is an admitted browser.
type Viewer struct {
	cell     *cellState
	config   ViewerConfig
	site     *SiteStatistics
	playout  *playout.Playout
	account  egress.Account
	cursor   owed.Cursor
	recent   recentCounts
	delivery Delivery

	level, maxLevel stripe.Level
	isCongested     bool
	// promotionTime is promotionHold after the last demotion. lastPromotion is 0 unless a promotion has followed that.
	promotionTime, lastPromotion clock.Instant
	promotionHold                time.Duration
	// brokenChannels have lost a frame to the budget, and wait for a key frame.
	brokenChannels media.ChannelSet
	unpaidBytes    int
	// playedEnds has the counter after the last frame of each stream that the budget has paid for.
	playedEnds map[media.StreamID]uint32
	isStarted  bool
	// silenceTime is when the viewer was found silent, or 0 while it answers.
	silenceTime clock.Instant
	// discardedAudioCount is the chunks that were sent during a silence, and so count as missed before the viewer reports their loss.
	discardedAudioCount int
	// lostAudioCount is the reported loss that the statistics lack.
	lostAudioCount uint64
	// sentPayloadBytes is what a media.MeteredPlayer has sent and the statistics have not counted as delivered.
	sentPayloadBytes int
}

// viewerSet is the viewers of a cell.
type viewerSet struct {
	*cellState
	audience *audience
	gate     *egressGate
	planner  *loadPlanner

	viewerList        []*Viewer
	reservations      viewerReservations
	levelCounts       [stripe.LevelCount]int
	nextAdvance       clock.Instant
	earlyRetryLimiter ratelimit.Limiter
	// retryEnd is the time by which the last viewer that the budget has refused offers again.
	retryEnd clock.Instant
}

func (viewers *viewerSet) getViewerDeadline() clock.Instant {
	if len(viewers.viewerList) == 0 {
		return clock.Never
	}
	return viewers.nextAdvance
}

func (viewers *viewerSet) noteAudio(now clock.Instant, stream media.StreamID, counter uint32, entry *store.Entry) {
	for _, viewer := range viewers.viewerList {
		viewer.playout.NoteAudio(now, stream, counter, entry)
		viewers.nextAdvance = min(viewers.nextAdvance, viewer.playout.GetNextAudioTime())
	}
}

// AdmitViewer debits the page and the handshake of a viewer, and reserves the budget for its audio for viewerReservationDuration.
// Its error is a *ViewerRefusal.
func (viewers *viewerSet) AdmitViewer(now clock.Instant, config ViewerConfig) error {
	site, err := viewers.checkViewer(now, &config)
	if err != nil {
		return err
	}
	if !viewers.hasRoomForViewer() || !viewers.budget.CanSpend(now, egress.PicturePriority, viewerAdmissionBytes) {
		return viewers.refuseViewer(site)
	}
	viewers.gate.spendBudget(viewerAdmissionBytes)
	viewers.reservations.addReservation(now, config.Claims.Subject)
	return nil
}

// checkViewer returns the site of a viewer that the cell may feed.
func (viewers *viewerSet) checkViewer(now clock.Instant, config *ViewerConfig) (*SiteStatistics, error) {
	viewers.beginEvent(now)
	if reason := viewers.getUnavailableReason(); reason != "" {
		return nil, viewers.newRetryRefusal(reason)
	}
	if err := viewers.checkAdmission(&config.Claims); err != nil {
		return nil, &ViewerRefusal{Reason: err.Error()}
	}
	entry, _ := viewers.subnets.Lookup(config.Address)
	return viewers.audience.getSiteStatistics(entry.Site), nil
}

// hasRoomForViewer reports whether the plan has room for the audio of one more viewer, beside those that have a reservation.
func (viewers *viewerSet) hasRoomForViewer() bool {
	viewerCount := len(viewers.viewerList) + viewers.reservations.countReservations(viewers.now) + 1
	return viewers.tracker.GetServerLoad()+float64(viewerCount*viewerAudioRate) <= viewerAudioShare*viewers.planner.getForecastAllowance()
}

func (viewers *viewerSet) refuseViewer(site *SiteStatistics) *ViewerRefusal {
	viewers.counters.Refusals++
	site.Refusals++
	viewers.retryEnd = viewers.now.Add(2 * viewerRetryHint)
	return viewers.newRetryRefusal("the server's egress budget has no room for another viewer without the agent")
}

// AddViewer feeds a viewer that has connected after AdmitViewer, at the highest level that the budget is
// expected to carry. The budget refuses it only after its reservation has expired. Its error is a *ViewerRefusal.
func (viewers *viewerSet) AddViewer(now clock.Instant, config ViewerConfig) (*Viewer, error) {
	site, err := viewers.checkViewer(now, &config)
	if err != nil {
		return nil, err
	}
	if !viewers.reservations.takeReservation(now, config.Claims.Subject) && !viewers.hasRoomForViewer() {
		return nil, viewers.refuseViewer(site)
	}
	viewer := &Viewer{cell: viewers.cellState, config: config, site: site, maxLevel: stripe.FullLevel, account: viewers.ledger.OpenAccount()}
	viewer.playout = playout.New(&viewers.store, viewerPlayer{viewer}, viewers.config.Settings.Playout.Delay)
	viewer.playout.ReadClock = viewers.env.ReadClock
	viewer.updatePlayoutClock()
	viewers.viewerList, viewers.nextAdvance = append(viewers.viewerList, viewer), now
	viewers.levelCounts[viewer.level]++
	viewers.promoteViewer(viewer)
	// What was due before the admission is passed over, since the viewer's previous server may have sent it.
	viewer.playout.Advance(now)
	viewer.isStarted = true
	viewer.playout.SetLevel(now, viewer.level)
	viewer.playout.TakeCounts() // The stored chunks from before the admission were never due.
	return viewer, nil
}

func (viewers *viewerSet) newRetryRefusal(reason string) *ViewerRefusal {
	isEarly := viewers.earlyRetryLimiter.ConsumeTokens(viewers.now, earlyRetryInterval, earlyRetryHint)
	if isEarly {
		return &ViewerRefusal{Reason: reason, RetryAfter: earlyRetryHint}
	}
	return &ViewerRefusal{Reason: reason, RetryAfter: viewerRetryHint + time.Duration(viewers.env.Random.Int64N(int64(viewerRetryHint)))}
}

// RemoveViewer stops feeding viewer. It is idempotent, and must not be called from the viewer's Player.
func (viewers *viewerSet) RemoveViewer(_ clock.Instant, viewer *Viewer) {
	if index := slices.Index(viewers.viewerList, viewer); index >= 0 {
		viewers.viewerList = slices.Delete(viewers.viewerList, index, index+1)
		viewers.levelCounts[viewer.level]--
		viewers.countViewerTraffic(viewer, 0)
	}
}

// getDeliveryDelay adds to the path's delay an allowance for the longer jitter buffer that a browser has behind it.
func (viewer *Viewer) getDeliveryDelay() time.Duration {
	const maxJitterAllowance = 40 * time.Millisecond
	return viewer.config.PathDelay + min(viewer.config.PathDelay, maxJitterAllowance)
}

func (viewer *Viewer) updatePlayoutClock() {
	if viewer.playout.MinAudioCutoff = viewerMinAudioCutoff; !viewer.config.HasQueue {
		viewer.playout.MinAudioCutoff = min(viewerMinAudioCutoff, playout.OnTimeLimit-viewer.config.PathDelay)
	}
	viewer.playout.SetClock(viewer.cell.region, viewer.getDeliveryDelay())
}

// SetPathDelay replaces ViewerConfig.PathDelay and HasQueue. Like the cell's methods, it runs in the cell's context.
func (viewer *Viewer) SetPathDelay(delay time.Duration, hasQueue bool) {
	viewer.config.PathDelay, viewer.config.HasQueue = delay, hasQueue
}

// SetSilent tells whether the viewer has stopped answering. It is still fed, and those frames count as missed once it answers again.
// See also CountViewerOutage. SetSilent runs in the cell's context.
func (viewer *Viewer) SetSilent(now clock.Instant, isSilent bool) {
	if viewer.silenceTime = 0; isSilent {
		viewer.silenceTime = now
	}
}

// SetViewerCongested limits a viewer whose downlink loses packets to thumbnail quality, or ends the limit.
func (viewers *viewerSet) SetViewerCongested(now clock.Instant, viewer *Viewer, isCongested bool) {
	viewer.isCongested = isCongested
	viewers.applyLevelLimit(now, viewer)
}

// SetViewerMaxLevel limits a viewer whose downlink loses audio at a higher level. stripe.FullLevel ends the limit.
func (viewers *viewerSet) SetViewerMaxLevel(now clock.Instant, viewer *Viewer, level stripe.Level) {
	viewer.maxLevel = level
	viewers.applyLevelLimit(now, viewer)
}

func (viewer *Viewer) getLevelLimit() stripe.Level {
	if viewer.isCongested {
		return min(viewer.maxLevel, stripe.ThumbnailLevel)
	}
	return viewer.maxLevel
}

func (viewers *viewerSet) applyLevelLimit(now clock.Instant, viewer *Viewer) {
	if limit := viewer.getLevelLimit(); viewer.level > limit && slices.Contains(viewers.viewerList, viewer) {
		viewers.setViewerLevel(viewer, limit)
		viewer.playout.SetLevel(now, viewer.level)
	}
}

// getUnavailableReason returns why the cell feeds no viewers, or "".
func (viewers *viewerSet) getUnavailableReason() string {
	switch {
	case viewers.isDraining:
		return "this server is stopping"
	case viewers.health == wire.Congested:
		return "this server's link is congested"
	case viewers.health == wire.CutOff:
		return "this server is cut off from the others"
	case !viewers.isReady():
		return "this server is starting"
	default:
		return ""
	}
}

func (viewers *viewerSet) enforceViewerPolicy() {
	for _, viewer := range slices.Clone(viewers.viewerList) {
		switch reason := viewers.getUnavailableReason(); {
		case reason != "":
			viewers.closeViewer(viewer, &ViewerRefusal{Reason: reason, RetryAfter: minRetryHint})
		case viewers.control.IsRevoked(viewer.config.Claims.Subject):
			viewers.closeViewer(viewer, &ViewerRefusal{Reason: errRemoved.Error()})
		}
	}
}

func (viewers *viewerSet) closeViewer(viewer *Viewer, refusal *ViewerRefusal) {
	viewers.RemoveViewer(viewers.now, viewer)
	viewer.config.HandleClosed(viewers.now, refusal)
}

func (viewers *viewerSet) advanceViewers() {
	if viewers.now < viewers.getViewerDeadline() {
		return
	}
	viewers.nextAdvance = viewers.now.Add(viewerPlayInterval)
	for _, viewer := range viewers.viewerList {
		viewer.updatePlayoutClock()
		viewer.playout.Advance(viewers.now)
		viewers.nextAdvance = min(viewers.nextAdvance, viewer.playout.GetNextAudioTime())
	}
}

// creditViewer reports for a viewer, once a second, what it was sent.
func (viewers *viewerSet) creditViewer(viewer *Viewer) {
	counts := viewer.playout.TakeCounts()
	viewers.countViewerTraffic(viewer, int(viewers.ledger.CreditDelivery(&viewer.account, viewer.level, max(counts.DeliveredBytes-viewer.unpaidBytes, 0))))
	viewers.countViewerReception(viewer)
	viewer.unpaidBytes = 0
	viewers.gate.spendBudget(viewerControlBytes)
}

// countViewerTraffic adds to the statistics what the viewer's player has sent, of which up to playedBytes were on time. The budget
// has paid for more: for retransmissions that may never happen, and for frames for which the viewer has no track.
func (viewers *viewerSet) countViewerTraffic(viewer *Viewer, playedBytes int) {
	if player, isMetered := viewer.config.Player.(media.MeteredPlayer); isMetered {
		traffic := player.TakeTraffic()
		wireBytes := traffic.PacketBytes + traffic.DatagramCount*datagramHeaderBytes + traffic.StreamPacketCount*viewerStreamHeaderBytes
		if viewer.config.Address.Unmap().Is6() {
			wireBytes += (traffic.DatagramCount + traffic.StreamPacketCount) * extraIPv6Bytes
		}
		viewers.counters.EgressBytes += uint64(wireBytes)
		viewer.site.EgressBytes += uint64(wireBytes)
		// A frame can be played before one call and sent before the next.
		sentBytes := viewer.sentPayloadBytes + traffic.PayloadBytes
		playedBytes = min(playedBytes, sentBytes)
		viewer.sentPayloadBytes = min(sentBytes-playedBytes, traffic.PayloadBytes)
	}
	viewer.site.DeliveredBytes += uint64(playedBytes)
}

func getViewerWireBytes(packetCount, payloadBytes int) int {
	return payloadBytes + payloadBytes/16 + viewerHeaderBytes*packetCount
}

func getViewerVideoPriority(channels media.ChannelSet) egress.Priority {
	if channels&media.FallbackChannel != 0 {
		return egress.PicturePriority
	}
	return egress.LeafPriority
}

// PayForRepetition debits packetCount packets with payloadBytes that a viewer's player sends now, or returns false. A player
// holds repeated frames until the last one, so a payment in PlayFrame would count in an earlier window of the cap.
func (viewers *viewerSet) PayForRepetition(now clock.Instant, channels media.ChannelSet, packetCount, payloadBytes int) bool {
	priority, wireBytes := getViewerVideoPriority(channels), getViewerWireBytes(packetCount, payloadBytes)
	if priority == egress.LeafPriority && viewers.budget.GetSpareBytes(now, priority) < float64(wireBytes+repetitionReserveBytes) {
		return false
	}
	return viewers.budget.CanSpend(now, priority, wireBytes) && viewers.budget.SpendBytes(now, wireBytes)
}

// viewerPlayer pays for each frame before the viewer's player gets it.
type viewerPlayer struct{ *Viewer }

func (player viewerPlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	if !player.isStarted {
		player.playout.DiscardFrame()
		return
	}
	payloadBytes, priority := 0, getViewerVideoPriority(frame.Channels)
	for _, payload := range frame.Payloads {
		payloadBytes += len(payload)
	}
	if frame.Stream.Kind == media.Audio {
		priority = egress.AudioRescuePriority
	}
	paidBytes := payloadBytes
	if frame.Header.Repeat != media.Original {
		paidBytes = min(payloadBytes, 1) // The player sends at most a padding packet now.
	}
	wireBytes := getViewerWireBytes((paidBytes+viewerPacketBytes-1)/viewerPacketBytes, paidBytes)
	if !frame.Header.IsKey && frame.Channels&player.brokenChannels != 0 || !player.cell.budget.CanSpend(now, priority, wireBytes) {
		player.brokenChannels, player.unpaidBytes = player.brokenChannels|frame.Channels, player.unpaidBytes+payloadBytes
		player.playout.DiscardFrame()
		return
	}
	if player.silenceTime != 0 {
		if player.playout.DiscardFrame(); frame.Stream.Kind == media.Audio {
			player.discardedAudioCount++
		}
	}
	player.brokenChannels &^= frame.Channels
	player.unpaidBytes += payloadBytes - paidBytes
	player.cell.budget.SpendBytes(now, wireBytes)
	player.extendSkip(frame)
	player.config.Player.PlayFrame(now, frame)
}

// extendSkip makes frame.Skip start after the last frame that the viewer's player got, so that it covers discarded frames.
func (player viewerPlayer) extendSkip(frame *media.PlayedFrame) {
	if end, hasPlayed := player.playedEnds[frame.Stream]; hasPlayed && end != frame.FirstCounter {
		frame.Skip = media.Skip{Stream: frame.Stream, FirstCounter: end, EndCounter: frame.FirstCounter, StalledCount: frame.Skip.StalledCount}
	} else {
		frame.Skip = media.Skip{}
	}
	if player.playedEnds == nil {
		player.playedEnds = map[media.StreamID]uint32{}
	}
	player.playedEnds[frame.Stream] = frame.FirstCounter + uint32(len(frame.Payloads))
}

func (player viewerPlayer) NoteAudioArrival(now clock.Instant, stream media.StreamID, counter uint32) {
	player.config.Player.NoteAudioArrival(now, stream, counter)
}

func (player viewerPlayer) SetReducedQuality(now clock.Instant, isReduced bool) {
	player.config.Player.SetReducedQuality(now, isReduced)
}
