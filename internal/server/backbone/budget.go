package backbone

import (
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// Parity and resends, counted with all their headers, get budgetPercent of the first copies' payload
	// and budgetBitrate. The promise is 15% and 100 kbit/s of payload alone.
	budgetPercent, budgetBitrate = 14, 90_000
	// budgetCapacityBytes holds the resends after the failure of a server.
	budgetCapacityBytes = 512 << 10
	// videoParityReserveBytes is kept for audio parity and resends.
	videoParityReserveBytes = 128 << 10
	// thumbnailParityReserveBytes also keeps the parity of the main video's next key frame.
	thumbnailParityReserveBytes = videoParityReserveBytes + 16<<10
	// largeRetryReserveBytes is kept for first requests. Above it, the balance at which parity holds the budget
	// pays for both early retries of a key frame.
	largeRetryReserveBytes = 24 << 10
	// videoResendReserveBytes is kept for audio.
	videoResendReserveBytes = 8 << 10
	// maxReplicaLagBytes is how far a replica's balance may be below a sibling's. It exceeds the credit of the chunks in flight
	// between them, which would otherwise count twice.
	maxReplicaLagBytes = 16 << 10
	// packetOverheadBytes is the session, UDP and IPv4 headers.
	packetOverheadBytes = session.OverheadBytes + 28
)

// budget limits the parity and resends from this region to each other region. Every server of the
// region keeps a replica: it sees all first copies itself, and siblings report what they have spent.
type budget struct {
	buckets []ratelimit.Bucket
	// spentBytes has each server's total for each region, modulo 2^32.
	spentBytes [deployment.MaxServersPerRegion][]uint32
	// incarnations has the process that each sibling's totals belong to.
	incarnations [deployment.MaxServersPerRegion]uint64
	ownIndex     uint8
}

func newBudget(now clock.Instant, regionCount int, ownIndex uint8) *budget {
	result := &budget{ownIndex: ownIndex}
	for range regionCount {
		result.buckets = append(result.buckets, ratelimit.New(now, budgetBitrate, budgetCapacityBytes, 0))
	}
	for index := range result.spentBytes {
		result.spentBytes[index] = make([]uint32, regionCount)
	}
	return result
}

// getCredit returns what the first copy of chunk adds to a region's budget.
func getCredit(chunk *livechunk.Chunk) int { return len(chunk.GetPayload()) * budgetPercent / 100 }

func (budget *budget) debitBytes(now clock.Instant, region uint8, byteCount int) {
	budget.buckets[region].AddBytes(now, -byteCount)
	budget.spentBytes[budget.ownIndex][region] += uint32(byteCount)
}

// admitRepair debits parity or a resend to region. It returns false if that would leave less than reserveBytes, or if
// the link is too narrow for it.
func (relay *Relay) admitRepair(now clock.Instant, region uint8, kind media.Kind, messageBytes, reserveBytes int) bool {
	cost := (messageBytes + packetOverheadBytes) * (1 + relay.links.countCutOffSiblings(now, region))
	if relay.budget.buckets[region].GetBalance(now)-cost < reserveBytes {
		return false
	}
	if kind != media.Audio && !relay.links.admitVideo(now, region, auxiliaryClass, messageBytes) {
		return false
	}
	relay.budget.debitBytes(now, region, cost)
	return true
}

// countCutOffSiblings counts the unreachable siblings that region still uses. Each spends from a replica of its own.
func (links *Links) countCutOffSiblings(now clock.Instant, region uint8) (count int) {
	for _, sibling := range links.GetSiblings() {
		isUsedBy := func(peer *Peer) bool { return peer.IsReachable(now) && peer.receivers.Contains(sibling.ID.Index) }
		// The other region's reports lag by up to redialDelay behind a sibling's failure.
		if now.Sub(sibling.reachableUntil) > redialDelay && slices.ContainsFunc(links.regions[region], isUsedBy) {
			count++
		}
	}
	return count
}

// getCumulativeCredit returns the balance for region plus the totals of this server and its reachable siblings, modulo 2^32.
// Spending does not change it, so two replicas' values are comparable if they have the same digest of those processes.
func (relay *Relay) getCumulativeCredit(now clock.Instant, region int) (credit, digest uint32) {
	budget := relay.budget
	credit, digest = uint32(budget.buckets[region].GetBalance(now))+budget.spentBytes[budget.ownIndex][region], uint32(relay.links.incarnation)
	for _, sibling := range relay.links.GetSiblings() {
		if sibling.IsReachable(now) {
			credit += budget.spentBytes[sibling.ID.Index][region]
			digest += uint32(budget.incarnations[sibling.ID.Index])
		}
	}
	return credit, digest
}

// AppendBudgetReport appends this server's totals, and its cumulative credits with their digest, for a heartbeat to a sibling.
func (relay *Relay) AppendBudgetReport(now clock.Instant, buffer []byte) []byte {
	for _, total := range relay.budget.spentBytes[relay.budget.ownIndex] {
		buffer = binary.BigEndian.AppendUint32(buffer, total)
	}
	var credit, digest uint32
	for region := range relay.budget.buckets {
		credit, digest = relay.getCumulativeCredit(now, region)
		buffer = binary.BigEndian.AppendUint32(buffer, credit)
	}
	return binary.BigEndian.AppendUint32(buffer, digest)
}

// ReadBudgetReport debits what sibling has spent since its previous report. It adds the credit that this
// replica has missed, as before its process started.
func (relay *Relay) ReadBudgetReport(now clock.Instant, sibling *Peer, reader *binenc.Reader) error {
	budget, index := relay.budget, sibling.ID.Index
	report := reader.ReadBytes(4 * len(budget.buckets))
	credits, siblingDigest := reader.ReadBytes(4*len(budget.buckets)), reader.ReadUint32()
	if err := reader.GetError(); err != nil {
		return fmt.Errorf("read budget report: %w", err)
	}
	for region, previous := range budget.spentBytes[index] {
		total := binary.BigEndian.Uint32(report[4*region:])
		if budget.incarnations[index] == sibling.incarnation {
			budget.buckets[region].AddBytes(now, -int(min(total-previous, budgetCapacityBytes)))
		}
		budget.spentBytes[index][region] = total
	}
	budget.incarnations[index] = sibling.incarnation
	for region := range budget.buckets {
		credit, digest := relay.getCumulativeCredit(now, region)
		if lagBytes := int(int32(binary.BigEndian.Uint32(credits[4*region:]) - credit)); digest == siblingDigest && lagBytes > maxReplicaLagBytes {
			budget.buckets[region].AddBytes(now, lagBytes-maxReplicaLagBytes)
		}
	}
	return nil
}
