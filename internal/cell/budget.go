package cell

import (
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/rescue"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/stripe"
)

const (
	// The header bytes of a packet on the wire. streamHeaderBytes covers IPv4, TCP with timestamps, a
	// TLS record and a WebSocket frame, and a share of the acknowledgments.
	datagramHeaderBytes = 28
	streamHeaderBytes   = 90
	extraIPv6Bytes      = 20
	// payloadShare is the payload in a video stripe's wire rate, and nominalAudioRate the payload of one
	// talking speaker. Errors in both cancel out, because the efficiency is measured on the same scale.
	payloadShare     = 0.93
	nominalAudioRate = 5_500
	// reportCountSlack keeps the random phase of the reports from changing the demand of a small cell.
	reportCountSlack = 4
	// efficiencyGain is the weight of one second in the efficiency.
	efficiencyGain = 0.25
)

// meteredNetwork pays for every packet of the cell, handshakes included, and drops what it cannot pay for.
type meteredNetwork struct {
	node.Network
	cell *Cell
}

func (network meteredNetwork) SendPacket(destination node.Endpoint, packet []byte) {
	wireBytes := len(packet) + datagramHeaderBytes
	if destination.IsStream {
		wireBytes = len(packet) + streamHeaderBytes
	}
	if !destination.Address.Addr().Is4() {
		wireBytes += extraIPv6Bytes
	}
	if _, isTransport := session.PeekPlaintext(packet); !isTransport && !network.cell.admitSessionlessPacket(packet, wireBytes) {
		network.cell.counters.DroppedPackets++
		return
	}
	if network.cell.spendBudget(wireBytes) {
		if !network.cell.sender.IsSendingMedia() {
			network.cell.counters.ControlBytes += uint64(wireBytes)
		}
		network.Network.SendPacket(destination, packet)
	}
}

func (cell *Cell) spendBudget(wireBytes int) bool {
	if !cell.budget.SpendBytes(cell.now, wireBytes) {
		cell.counters.DroppedPackets++
		return false
	}
	cell.counters.EgressBytes += uint64(wireBytes)
	return true
}

// getExpectedDelivery returns the payload per second that the audience plays at the stripe rates of getRate.
func (cell *Cell) getExpectedDelivery(getRate func(stripe.Mask) int) float64 {
	total := 0.0
	for level := range stripe.Level(stripe.LevelCount) {
		videoRate := getRate(cell.store.Layout.GetLevelStripes(level) &^ stripe.Manifests)
		total += float64(cell.tracker.GetLevelCount(level)+cell.viewers.levelCounts[level]) * (payloadShare*float64(videoRate) + nominalAudioRate)
	}
	return total
}

// updateForecast follows the stripes' rates and the share of them that attendees play. Both hold their
// values while nothing is published, so the plan is ready when media starts.
func (cell *Cell) updateForecast() {
	cell.meter.CloseSecond()
	cell.controlRate += efficiencyGain * (float64(cell.counters.ControlBytes-cell.controlBytes) - cell.controlRate)
	cell.controlBytes = cell.counters.ControlBytes
	if cell.ledger.GetPublishedRate(stripe.FullLevel) == 0 {
		return
	}
	cell.tracker.UpdateCosts(&cell.meter)
	if expected := cell.getExpectedDelivery(cell.meter.GetRate); expected > 0 && !cell.isTakingOver() {
		cell.efficiency += efficiencyGain * (min(cell.deliveredRate/expected, 1.1) - cell.efficiency)
	}
}

// getForecastAllowance returns the rate that the budget will have for media if the plan is delivered. The
// bucket itself fills only from reports, so a wrong forecast cannot break the cap.
func (cell *Cell) getForecastAllowance() float64 {
	allowance := cell.budget.GetAllowance(cell.now, cell.efficiency*cell.getExpectedDelivery(cell.tracker.GetCost), cell.getAudienceCount())
	return min(max(allowance-cell.controlRate, allowance/2), cell.getLimitedAllowance())
}

// publishSummary tells the region's other cells what this one needs and lends.
func (cell *Cell) publishSummary() {
	if cell.config.PublishSummary == nil {
		return
	}
	cell.config.PublishSummary(cell.now, cell.budget.BuildSummary(cell.now, cell.getDemand()))
}

func (cell *Cell) getDemand() rescue.Demand {
	memberCount := cell.tracker.GetMemberCount()
	// The members of a cell that was paused or cannot receive have moved on, and no longer report.
	presentShare := min(2*float64(cell.reportCount+reportCountSlack)/float64(max(memberCount, 1)), 1)
	getLoad := func(count int, level stripe.Level) float64 {
		return presentShare*float64(count)*cell.getLevelCost(level) + float64(len(cell.viewers.list))*cell.getViewerCost(level)
	}
	fedCount := cell.tracker.GetServerAudioCount()
	demand := rescue.Demand{
		PictureLoad: getLoad(fedCount, stripe.PictureLevel), ThumbnailLoad: getLoad(fedCount, stripe.ThumbnailLevel), FullLoad: getLoad(fedCount, stripe.FullLevel),
		PlannedLoad: presentShare*cell.tracker.GetServerLoad() + cell.getViewerLoad(stripe.FullLevel), ServerOnlyLoad: getLoad(memberCount, stripe.FullLevel),
		AudioLoad: float64(len(cell.clients)+len(cell.viewers.list)) * cell.getLevelCost(stripe.AudioLevel),
	}
	demand.ServerAudioLoad = getLoad(fedCount, stripe.AudioLevel)
	demand.StandbyAudioLoad, demand.StandbyStreamLoad, demand.StandbyVideoLoad = cell.getStandbyLoads()
	return demand
}

func (cell *Cell) getLevelCost(level stripe.Level) float64 {
	return float64(cell.tracker.GetCost(cell.store.Layout.GetLevelStripes(level)))
}
