package backbone

import (
	"encoding/binary"
	"fmt"

	"example.com/meshrelay/internal/binenc"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/session"
	"example.com/meshrelay/internal/tokenbucket"
)

const (
	// Parity and resends, counted with all their headers, get budgetPercent of the first copies' payload
	// and budgetBitrate. The promise is 15% and 100 kbit/s of payload alone.
	budgetPercent, budgetBitrate = 14, 90_000
	// budgetCapacityBytes holds the resends after the failure of a server.
	budgetCapacityBytes = 512 << 10
	// videoParityReserveBytes is kept for audio parity and resends.
	videoParityReserveBytes = 128 << 10
	// videoResendReserveBytes is kept for audio.
	videoResendReserveBytes = 8 << 10
	// packetOverheadBytes is the session, UDP and IPv4 headers.
	packetOverheadBytes = session.OverheadBytes + 28
)

// budget limits the parity and resends from this region to each other region. Every server of the
// region keeps a replica: it sees all first copies itself, and siblings report what they have spent.
type budget struct {
	buckets []tokenbucket.Bucket
	// spentBytes has each server's total for each region, modulo 2^32.
	spentBytes [deployment.MaxServersPerRegion][]uint32
	// incarnations has the process that each sibling's totals belong to.
	incarnations [deployment.MaxServersPerRegion]uint64
	ownIndex     uint8
}

func newBudget(now clock.Instant, regionCount int, ownIndex uint8) *budget {
	result := &budget{ownIndex: ownIndex}
	for range regionCount {
		result.buckets = append(result.buckets, tokenbucket.New(now, budgetBitrate, budgetCapacityBytes, 0))
	}
	for index := range result.spentBytes {
		result.spentBytes[index] = make([]uint32, regionCount)
	}
	return result
}

// consumeBytes debits a message to region, unless that would leave less than reserveBytes.
func (budget *budget) consumeBytes(now clock.Instant, region uint8, messageBytes, reserveBytes int) bool {
	cost := messageBytes + packetOverheadBytes
	if budget.buckets[region].GetBalance(now)-cost < reserveBytes {
		return false
	}
	budget.buckets[region].AddBytes(now, -cost)
	budget.spentBytes[budget.ownIndex][region] += uint32(cost)
	return true
}

// AppendBudgetReport appends this server's totals, for a heartbeat to a sibling.
func (relay *Relay) AppendBudgetReport(buffer []byte) []byte {
	for _, total := range relay.budget.spentBytes[relay.budget.ownIndex] {
		buffer = binary.BigEndian.AppendUint32(buffer, total)
	}
	return buffer
}

// ReadBudgetReport debits what sibling has spent since its previous report.
func (relay *Relay) ReadBudgetReport(now clock.Instant, sibling *Peer, reader *binenc.Reader) error {
	budget, index := relay.budget, sibling.ID.Index
	report := reader.ReadBytes(4 * len(budget.buckets))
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
	return nil
}
