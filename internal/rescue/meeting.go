package rescue

import (
	"encoding/binary"
	"math"
	"time"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
)

const (
	// largeMeetingCount is the 1,000 attendees from which the cap has no floor, less those whose reports are lost or late.
	largeMeetingCount = 900
	// A meeting that has been large for largeConfirmDuration stays large. A failover counts attendees twice for less long.
	largeConfirmDuration = 5 * time.Second
	// usageLifetime is how long a Usage counts. It spans two heartbeats between the largest regions.
	usageLifetime = 2 * time.Second
	// usageTimeConstant smooths the regions' rates over a key frame interval.
	usageTimeConstant = 2 * time.Second
	// meetingCapUsage leaves room under the cap for false reports and for the lag of the rates.
	meetingCapUsage = 0.92
	// A region may raise its egress by egressHeadroom before the others learn of it.
	egressHeadroom = 1.25
	// Debt is repaid, and credit spent, with the time constant repaymentDuration.
	repaymentDuration = 4 * time.Second
	// Delivery starts from egress. So a meeting without debt may always spend startupShare of the payload that is
	// published for its attendees.
	startupShare = 0.1
	// initialPublishedRate, the reference meeting's, applies until the media has run long enough to be measured.
	initialPublishedRate = 230_000
	// maxDebtDuration of the published payload bounds the debt, so that a long outage does not limit the rest of the meeting.
	maxDebtDuration = 500 * time.Millisecond
	// limitStepCount bisections find the limit, which is at most maxLimitShare of the payload published for an attendee.
	limitStepCount, maxLimitShare = 12, 4
)

// Usage describes a cell, or the sum of several. Rates are in bytes per second.
type Usage struct {
	AttendeeCount             int
	DeliveredRate, EgressRate float64
}

func (usage Usage) addUsage(other Usage) Usage {
	return Usage{usage.AttendeeCount + other.AttendeeCount, usage.DeliveredRate + other.DeliveredRate, usage.EgressRate + other.EgressRate}
}

type usageRecord struct {
	Usage
	expiry clock.Instant
}

func sumUsage(now clock.Instant, records []usageRecord) (sum Usage, hasRecord bool) {
	for _, record := range records {
		if now < record.expiry {
			sum, hasRecord = sum.addUsage(record.Usage), true
		}
	}
	return sum, hasRecord
}

type regionUsage struct {
	// Usage has smoothed rates. An unreachable region keeps its AttendeeCount.
	Usage
	// latestEgressRate is not smoothed, so that the limit acts at once on a join burst.
	latestEgressRate float64
	isReachable      bool
	servers          []usageRecord
}

// addSample gives usage the weight gain. The rates of attendees that have left are removed at once.
func (region *regionUsage) addSample(usage Usage, gain float64) {
	kept := (1 - gain) * min(float64(usage.AttendeeCount+1)/float64(region.AttendeeCount+1), 1)
	region.Usage = Usage{usage.AttendeeCount, kept*region.DeliveredRate + gain*usage.DeliveredRate, kept*region.EgressRate + gain*usage.EgressRate}
	region.latestEgressRate = usage.EgressRate
}

// MeetingBudget is one server's view of the egress and delivery of all regions. The floors of several regions can
// together exceed the cap of a large meeting, so it finds a limit on the egress for each attendee.
//
// All servers compute nearly the same limit from the same reports. Regions that cannot reach each other
// hold the cap separately, and so in sum.
type MeetingBudget struct {
	capShare float64
	id       deployment.ServerID
	cells    []usageRecord
	regions  []regionUsage
	// publishedRate is the payload for one attendee at full quality.
	publishedRate float64
	// peakPublishedRate follows a rise of publishedRate at once and a fall slowly, and keeps its value while that is 0.
	peakPublishedRate float64
	// debtBytes is the recent egress above the cap. creditBytes is what has remained under it since the meeting
	// was confirmed as large, and is spent only when the audience has become small again.
	debtBytes, creditBytes    float64
	isConfirmedLarge          bool
	lastSmallTime, lastUpdate clock.Instant
	limit                     float64
}

// NewMeetingBudget returns the budget of the server id, for a meeting whose egress is at most capShare of delivery.
func NewMeetingBudget(now clock.Instant, capShare float64, servers *deployment.Deployment, id deployment.ServerID) *MeetingBudget {
	budget := &MeetingBudget{capShare: capShare, id: id, cells: make([]usageRecord, len(servers.GetServer(id).CellAddresses)), lastSmallTime: now, lastUpdate: now, limit: Unlimited, peakPublishedRate: initialPublishedRate}
	for _, region := range servers.Regions {
		budget.regions = append(budget.regions, regionUsage{servers: make([]usageRecord, len(region.Servers))})
	}
	return budget
}

// SetCellUsage takes the usage of this server's cell at shard, and the payload per second published for one attendee.
func (budget *MeetingBudget) SetCellUsage(now clock.Instant, shard int, usage Usage, publishedRate float64) {
	budget.cells[shard], budget.publishedRate = usageRecord{usage, now.Add(usageLifetime)}, publishedRate
}

// AppendReport appends what ReadReport of another server needs.
func (budget *MeetingBudget) AppendReport(now clock.Instant, buffer []byte) []byte {
	usage, _ := sumUsage(now, budget.cells)
	buffer = binenc.AppendBool(buffer, budget.isConfirmedLarge)
	for _, value := range [...]float64{budget.creditBytes, float64(usage.AttendeeCount), usage.DeliveredRate, usage.EgressRate} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

// ReadReport takes the report of the server sender. It ignores a malformed one, which leaves its error in reader.
func (budget *MeetingBudget) ReadReport(now clock.Instant, sender deployment.ServerID, reader *binenc.Reader) {
	isConfirmedLarge, creditBytes := reader.ReadBool(), float64(reader.ReadUvarint())
	usage := Usage{readAttendeeCount(reader), float64(reader.ReadUvarint()), float64(reader.ReadUvarint())}
	if reader.GetError() != nil {
		return
	}
	budget.regions[sender.Region].servers[sender.Index] = usageRecord{usage, now.Add(usageLifetime)}
	if isConfirmedLarge && !budget.isConfirmedLarge {
		budget.isConfirmedLarge, budget.creditBytes = true, creditBytes
	}
}

// UpdateLimit returns the egress in bytes per second that each attendee may cost, or Unlimited. The owner calls it about
// once in every SlotDuration. While nothing is published, no ratio can hold and the limit keeps its value.
func (budget *MeetingBudget) UpdateLimit(now clock.Instant) float64 {
	// After a pause, the rates say nothing about the time that has passed.
	elapsedSeconds := min(now.Sub(budget.lastUpdate), 2*SlotDuration).Seconds()
	budget.lastUpdate = now
	reachable, attendeeCount := budget.updateRegions(now, elapsedSeconds)
	isLarge := attendeeCount >= largeMeetingCount
	if !isLarge {
		budget.lastSmallTime = now
	}
	budget.isConfirmedLarge = budget.isConfirmedLarge || now.Sub(budget.lastSmallTime) >= largeConfirmDuration

	if budget.publishedRate > 0 {
		budget.peakPublishedRate = max(budget.publishedRate, budget.peakPublishedRate*(1-elapsedSeconds/usageTimeConstant.Seconds()))
	}
	totalPublishedRate, capRate := budget.peakPublishedRate*float64(reachable.AttendeeCount), budget.getCapRate(reachable)
	excessBytes := (reachable.EgressRate - capRate) * elapsedSeconds
	if budget.isConfirmedLarge && (excessBytes > 0 || budget.debtBytes == 0) {
		budget.creditBytes = max(budget.creditBytes-excessBytes, 0)
	}
	switch {
	case !isLarge && !budget.isConfirmedLarge:
		budget.limit, budget.debtBytes = Unlimited, 0
	case budget.publishedRate > 0:
		budget.debtBytes = min(max(budget.debtBytes+excessBytes, 0), totalPublishedRate*maxDebtDuration.Seconds())
		balanceBytes := -budget.debtBytes
		if !isLarge {
			balanceBytes += budget.creditBytes
		}
		allowedRate := max(capRate, startupShare*totalPublishedRate) + balanceBytes/repaymentDuration.Seconds()
		budget.limit = budget.findLimit(allowedRate - capRate)
	}
	return budget.limit
}

// IsLimited reports whether the last result of UpdateLimit was other than Unlimited.
func (budget *MeetingBudget) IsLimited() bool { return budget.limit != Unlimited }

// updateRegions returns the sum of the reachable regions, and the attendees of all.
func (budget *MeetingBudget) updateRegions(now clock.Instant, elapsedSeconds float64) (reachable Usage, attendeeCount int) {
	own, _ := sumUsage(now, budget.cells)
	budget.regions[budget.id.Region].servers[budget.id.Index] = usageRecord{own, clock.Never}
	gain := elapsedSeconds / usageTimeConstant.Seconds()
	for index := range budget.regions {
		region := &budget.regions[index]
		var usage Usage
		if usage, region.isReachable = sumUsage(now, region.servers); region.isReachable {
			region.addSample(usage, gain)
			reachable = reachable.addUsage(region.Usage)
		}
		attendeeCount += region.AttendeeCount
	}
	return reachable, attendeeCount
}

func (budget *MeetingBudget) getCapRate(usage Usage) float64 {
	return meetingCapUsage * budget.capShare * usage.DeliveredRate
}

// findLimit returns the largest rate per attendee with which the expected egress exceeds the cap by at most maxExcessRate.
func (budget *MeetingBudget) findLimit(maxExcessRate float64) float64 {
	isAffordable := func(ratePerAttendee float64) bool {
		return budget.getExcessRate(func(region *regionUsage) float64 {
			return min(budget.getFillRate(region), egressHeadroom*max(region.EgressRate, region.latestEgressRate), ratePerAttendee*float64(region.AttendeeCount+extraAttendeeCount))
		}) <= maxExcessRate
	}
	// Regions whose own budgets are together under the cap repay a debt without a limit.
	if budget.getExcessRate(budget.getFillRate) <= 0 || isAffordable(math.Inf(1)) {
		return Unlimited
	}
	low, high := 0.0, maxLimitShare*budget.peakPublishedRate
	for range limitStepCount {
		if middle := (low + high) / 2; isAffordable(middle) {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// getFillRate returns the sum of the fill rates of the region's Budgets.
func (budget *MeetingBudget) getFillRate(region *regionUsage) float64 {
	return max(floorUsage*getFloorRate(float64(region.AttendeeCount)), capUsage*budget.capShare*region.DeliveredRate)
}

// getExcessRate returns by how much the reachable regions would exceed the cap with the egress of getEgressRate. Each
// unreachable region may be using the same surplus of the others, so this one counts only on an equal part of it.
func (budget *MeetingBudget) getExcessRate(getEgressRate func(*regionUsage) float64) float64 {
	ownExcess, otherExcess, userCount := 0.0, 0.0, 1.0
	for index := range budget.regions {
		region := &budget.regions[index]
		switch excess := getEgressRate(region) - budget.getCapRate(region.Usage); {
		case index == int(budget.id.Region):
			ownExcess = excess
		case region.isReachable:
			otherExcess += excess
		default:
			userCount++
		}
	}
	return ownExcess + max(otherExcess, otherExcess/userCount)
}
