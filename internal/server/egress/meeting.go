package egress

import (
	"encoding/binary"
	"math"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
)

const (
	// largeMeetingCount is the 1,000 attendees from which the cap has no floor, less those whose reports are lost or late.
	largeMeetingCount = 900
	// usageLifetime is how long a Usage counts. It spans two heartbeats between the largest regions and a key frame
	// interval, so it is also the time constant with which rates are smoothed and the balance is spent.
	usageLifetime = 2 * time.Second
	// Delivery starts from egress. So the balance holds up to startupShare of full quality for all over usageLifetime, and a
	// region may always send that share of the payload of audio and the picture for all. That counts waiting attendees too,
	// so it falls to half as the balance goes into debt.
	startupShare = 0.15
	// maxStartupSeconds is the time after which a mesh that carries video earns more than the floor.
	maxStartupSeconds = 4
	// A large mesh has minMeshCount attendees, and one in minMeshDivisor of its server's.
	minMeshCount, minMeshDivisor = 100, 3
	// initialPublishedRate, the reference meeting's, applies until the media has run long enough to be measured.
	initialPublishedRate = 230_000
)

// PublishedRates is the payload for one attendee at two levels, in bytes per second.
type PublishedRates struct{ Picture, Full float64 }

// Usage describes a cell, or the sum of several. Rates are in bytes per second.
type Usage struct {
	AttendeeCount             int
	DeliveredRate, EgressRate float64
	// MeshCount is the attendees that take their audio from a peer. Other servers are not told.
	MeshCount int
}

func (usage Usage) addUsage(other Usage) Usage {
	return Usage{
		usage.AttendeeCount + other.AttendeeCount, usage.DeliveredRate + other.DeliveredRate, usage.EgressRate + other.EgressRate, usage.MeshCount + other.MeshCount,
	}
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
	isReachable bool
	servers     []usageRecord
}

// addSample gives usage the weight gain. The rates of attendees that have left are removed at once.
func (region *regionUsage) addSample(usage Usage, gain float64) {
	kept := (1 - gain) * min(float64(usage.AttendeeCount+1)/float64(region.AttendeeCount+1), 1)
	region.Usage = Usage{
		usage.AttendeeCount, kept*region.DeliveredRate + gain*usage.DeliveredRate, kept*region.EgressRate + gain*usage.EgressRate, usage.MeshCount,
	}
}

// MeetingBudget is one server's view of the egress and delivery of all regions. The floors of several regions can
// together exceed the cap of a large meeting. So it keeps the balance of the whole meeting, the cap's share of delivery
// less egress, and limits its own region to the share of that region's delivery and an equal part of the balance.
//
// Regions that cannot reach each other hold the cap separately, and so in sum.
type MeetingBudget struct {
	capShare  float64
	id        deployment.ServerID
	cells     []usageRecord
	regions   []regionUsage
	published PublishedRates
	// peakPublishedRate follows a rise of published.Full at once and a fall slowly, and keeps its value while that is 0.
	peakPublishedRate float64
	// excessBytes is what the balance lacks of its maximum. savedBytes is what has remained under the cap since the
	// meeting was confirmed as large, and is spent only when the audience has become small again.
	excessBytes, savedBytes   float64
	isConfirmedLarge          bool
	lastSmallTime, lastUpdate clock.Instant
	limit                     float64
	// floorRelianceSeconds is how long isRelyingOnFloor has been true while media was published.
	floorRelianceSeconds float64
}

// NewMeetingBudget returns the budget of the server id, for a meeting whose egress is at most capShare of delivery.
func NewMeetingBudget(now clock.Instant, capShare float64, servers *deployment.Deployment, id deployment.ServerID) *MeetingBudget {
	budget := &MeetingBudget{
		capShare: capShare, id: id, cells: make([]usageRecord, len(servers.GetServer(id).CellAddresses)),
		lastSmallTime: now, lastUpdate: now, limit: math.Inf(1), peakPublishedRate: initialPublishedRate,
	}
	for _, region := range servers.Regions {
		budget.regions = append(budget.regions, regionUsage{servers: make([]usageRecord, len(region.Servers))})
	}
	return budget
}

// SetCellUsage takes the usage of this server's cell at shard.
func (budget *MeetingBudget) SetCellUsage(now clock.Instant, shard int, usage Usage, published PublishedRates) {
	budget.cells[shard], budget.published = usageRecord{usage, now.Add(usageLifetime)}, published
}

// AppendReport appends what ReadReport of another server needs.
func (budget *MeetingBudget) AppendReport(now clock.Instant, buffer []byte) []byte {
	usage, _ := sumUsage(now, budget.cells)
	buffer = binenc.AppendBool(buffer, budget.isConfirmedLarge)
	for _, value := range [...]float64{budget.savedBytes, float64(usage.AttendeeCount), usage.DeliveredRate, usage.EgressRate} {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

// ReadReport takes the report of the server sender. It ignores a malformed one, which leaves its error in reader.
func (budget *MeetingBudget) ReadReport(now clock.Instant, sender deployment.ServerID, reader *binenc.Reader) {
	isConfirmedLarge, savedBytes := reader.ReadBool(), float64(reader.ReadUvarint())
	usage := Usage{AttendeeCount: readAttendeeCount(reader), DeliveredRate: float64(reader.ReadUvarint()), EgressRate: float64(reader.ReadUvarint())}
	if reader.GetError() != nil {
		return
	}
	budget.regions[sender.Region].servers[sender.Index] = usageRecord{usage, now.Add(usageLifetime)}
	if isConfirmedLarge && !budget.isConfirmedLarge {
		budget.isConfirmedLarge, budget.savedBytes = true, savedBytes
	}
}

// UpdateLimit returns the egress in bytes per second that each attendee of the region may cost, or infinity. The owner
// calls it about once in every SlotDuration. While nothing is published, no ratio can hold and the limit keeps its value.
func (budget *MeetingBudget) UpdateLimit(now clock.Instant) float64 {
	// After a pause, the rates say nothing about the time that has passed.
	elapsedSeconds := min(now.Sub(budget.lastUpdate), 2*SlotDuration).Seconds()
	budget.lastUpdate = now
	reachable, attendeeCount := budget.updateRegions(now, elapsedSeconds)
	isLarge := attendeeCount >= largeMeetingCount
	if !isLarge {
		budget.lastSmallTime = now
	}
	// A failover counts attendees twice, for less than a window.
	budget.isConfirmedLarge = budget.isConfirmedLarge || now.Sub(budget.lastSmallTime) >= time.Duration(windowSlotCount)*SlotDuration
	if budget.published.Full > 0 {
		budget.peakPublishedRate = max(budget.published.Full, budget.peakPublishedRate*(1-elapsedSeconds/usageLifetime.Seconds()))
	}
	excessBytes := budget.getExcessRate(reachable) * elapsedSeconds
	if budget.isConfirmedLarge {
		budget.savedBytes = max(budget.savedBytes-excessBytes, 0)
	}
	switch {
	case !isLarge && !budget.isConfirmedLarge:
		budget.limit, budget.excessBytes = math.Inf(1), 0
	case budget.published.Full > 0:
		maxBalance := startupShare * budget.peakPublishedRate * float64(reachable.AttendeeCount) * usageLifetime.Seconds()
		// The bound keeps a long outage from limiting the rest of the meeting.
		budget.excessBytes = min(max(budget.excessBytes+excessBytes, 0), 2*maxBalance)
		balance := maxBalance - budget.excessBytes
		if !isLarge {
			balance = max(balance, balance+budget.savedBytes-maxBalance)
		}
		budget.floorRelianceSeconds += elapsedSeconds
		if !isLarge || !budget.isRelyingOnFloor() {
			budget.floorRelianceSeconds = 0
		}
		budget.limit = budget.computeLimit(balance, maxBalance)
	}
	return budget.limit
}

// isRelyingOnFloor reports whether the meeting is over its cap, while this region earns less than its floor and spends most of that.
func (budget *MeetingBudget) isRelyingOnFloor() bool {
	own := budget.regions[budget.id.Region].Usage
	return budget.excessBytes > 0 && budget.getCapRate(own) < min(2*own.EgressRate, getFloorRate(float64(own.AttendeeCount)))
}

// hasLargeMesh reports whether peers deliver enough to pay for this server's seeds. Otherwise each cut of the egress would lower the
// delivery as much, down to silence.
func (budget *MeetingBudget) hasLargeMesh() bool {
	own := budget.regions[budget.id.Region].servers[budget.id.Index]
	return own.MeshCount >= max(minMeshCount, own.AttendeeCount/minMeshDivisor)
}

func (budget *MeetingBudget) computeLimit(balance, maxBalance float64) float64 {
	own := budget.regions[budget.id.Region].Usage
	attendeeCount := float64(max(own.AttendeeCount, 1))
	if budget.floorRelianceSeconds >= maxStartupSeconds && budget.hasLargeMesh() {
		return budget.getCapRate(own) / attendeeCount // The balance is an advance on video, which this region has failed to start.
	}
	rate := budget.getCapRate(own) + balance/usageLifetime.Seconds()/float64(len(budget.regions))
	debtFraction := max(-balance, 0) / max(maxBalance, 1)
	rate = max(rate, (1-debtFraction/2)*startupShare*budget.published.Picture*attendeeCount)
	// A finite limit also tells the cells to spend the balance only on what raises the delivery.
	if rate >= getFloorRate(attendeeCount) && budget.floorRelianceSeconds < maxStartupSeconds {
		return math.Inf(1) // The region's own windows are stricter.
	}
	return rate / attendeeCount
}

// IsRegionReachable reports whether the last UpdateLimit had a current report of a server of region.
func (budget *MeetingBudget) IsRegionReachable(region int) bool {
	return budget.regions[region].isReachable
}

// IsLimited reports whether the last result of UpdateLimit was finite.
func (budget *MeetingBudget) IsLimited() bool { return !math.IsInf(budget.limit, 1) }

// updateRegions returns the sum of the reachable regions, and the attendees of all.
func (budget *MeetingBudget) updateRegions(now clock.Instant, elapsedSeconds float64) (reachable Usage, attendeeCount int) {
	own, _ := sumUsage(now, budget.cells)
	budget.regions[budget.id.Region].servers[budget.id.Index] = usageRecord{own, clock.Never}
	gain := elapsedSeconds / usageLifetime.Seconds()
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
	return capUsage * budget.capShare * usage.DeliveredRate
}

// getExcessRate returns by how much the reachable regions exceed the cap. Each unreachable region may be spending the
// same surplus of the others, so this one counts only on an equal part of it.
func (budget *MeetingBudget) getExcessRate(reachable Usage) float64 {
	own := budget.regions[budget.id.Region].Usage
	ownExcess, total := own.EgressRate-budget.getCapRate(own), reachable.EgressRate-budget.getCapRate(reachable)
	otherExcess, userCount := total-ownExcess, 1.0
	for index := range budget.regions {
		if !budget.regions[index].isReachable {
			userCount++
		}
	}
	return ownExcess + max(otherExcess, otherExcess/userCount)
}
