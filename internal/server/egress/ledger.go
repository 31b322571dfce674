package egress

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// SlotDuration is the resolution of the ledger, and the interval at which to call AdvanceSlot.
	SlotDuration = 100 * time.Millisecond
	// reportSlotCount spans the report interval, so each attendee counts once.
	reportSlotCount = 10
	// creditSlotCount spans the report interval and the playout delay: nothing older can be in a report.
	creditSlotCount = 18
	// maxReportGapSlotCount is the longest interval between an attendee's reports. After a longer one, it may
	// have been suspended, and may report what it played before that.
	maxReportGapSlotCount = 16
	// trimmedShare of the reports, the highest, are lowered to the level of the rest. It is above the
	// share of attendees that may report falsely.
	trimmedShare   = 0.07
	fractionLevels = 20
	// While samples count, credit is sampledCreditShare of the delivery. The rest covers their error, and the false reporters who
	// send both samples and every report.
	sampledCreditShare = 0.9
	// An account's samples are at least minSampleGapSlotCount apart, which allows for the delay of one.
	minSampleGapSlotCount = wire.SampleStride*reportSlotCount - reportSlotCount/2
)

// Account bounds one attendee's reports by what was published for it.
type Account struct {
	// published is the ledger's total for each level at the previous report.
	published [stripe.LevelCount]int64
	// unclaimed is published payload that no report has claimed yet.
	unclaimed int64
	// countedSlot is the slot of the last report that counted as an attendee. Extra reports do not.
	countedSlot int64
	// reportSlot is the slot of the last report of any kind, or the end of its pause.
	reportSlot int64
	// sampleSlot is the slot of the last report that counted as a sample.
	sampleSlot int64
}

type ledgerSlot struct {
	creditedBytes int64
	// reportCounts is a histogram of the reports' fraction of the payload published in a second.
	reportCounts [fractionLevels + 1]int32
	// sampleCounts is the part of reportCounts that are samples.
	sampleCounts [fractionLevels + 1]int32
	// waitingCount counts the reports of attendees that wait for admission.
	waitingCount int32
	published    [stripe.LevelCount]int64
}

// Ledger sums the delivery reports of the last second.
type Ledger struct {
	// published is the total payload that an attendee at each level could have played.
	published [stripe.LevelCount]int64
	slotRing[ledgerSlot]
	// backlogAge is the number of slots that the last AdvanceSlot passed over. The reports of the current slot
	// may have waited in the socket for that long.
	backlogAge int
	freshBytes int64
	// ceiling is the highest credible fraction of a second's published payload.
	ceiling float64
	// isUniform is the result of IsUniform.
	isUniform bool
	// AcceptsSamples makes wire.Report.IsSample count. The owner sets it.
	AcceptsSamples bool
}

// AddPublished counts payloadBytes for attendees at level.
func (ledger *Ledger) AddPublished(level stripe.Level, payloadBytes int) {
	ledger.published[level] += int64(payloadBytes)
}

// GetPublishedRate returns the payload per second recently published for attendees at level.
func (ledger *Ledger) GetPublishedRate(level stripe.Level) float64 {
	return float64(ledger.published[level]-ledger.getSlot(creditSlotCount).published[level]) / (creditSlotCount * SlotDuration).Seconds()
}

// OpenAccount returns the account of an attendee that may have been playing for a second.
func (ledger *Ledger) OpenAccount() Account {
	return Account{published: ledger.getSlot(reportSlotCount).published}
}

// CreditDelivery credits the credible part of a report of deliveredBytes by an attendee at level. It returns the part that the
// attendee can have played, which is more than the credit if most others play less.
func (ledger *Ledger) CreditDelivery(account *Account, level stripe.Level, deliveredBytes int) (claimedBytes int64) {
	return ledger.creditReports(account, level, deliveredBytes, 1)
}

// CreditReport is CreditDelivery for a report that may be a sample, or announce a pause.
func (ledger *Ledger) CreditReport(account *Account, level stripe.Level, report *wire.Report) (claimedBytes int64) {
	switch {
	case report.IsSample && ledger.AcceptsSamples && (account.sampleSlot == 0 || ledger.slotIndex-account.sampleSlot >= minSampleGapSlotCount):
		account.sampleSlot = ledger.slotIndex
		claimedBytes = ledger.creditReports(account, level, report.DeliveredBytes, wire.SampleStride)
	case report.IsSample || report.Pause == 0:
		claimedBytes = ledger.CreditDelivery(account, level, report.DeliveredBytes)
	}
	account.reportSlot = ledger.slotIndex + int64(report.Pause/SlotDuration)
	return claimedBytes
}

// creditReports credits a report that stands for reportCount. Those that were omitted count at most the level's mean rate.
func (ledger *Ledger) creditReports(account *Account, level stripe.Level, deliveredBytes int, reportCount int64) (claimedBytes int64) {
	recentBytes := ledger.published[level] - ledger.getSlot(creditSlotCount).published[level]
	account.unclaimed = min(account.unclaimed+ledger.published[level]-account.published[level], recentBytes)
	account.published = ledger.published
	claimedBytes = min(int64(deliveredBytes), account.unclaimed)
	account.unclaimed -= claimedBytes
	if account.reportSlot != 0 && ledger.slotIndex-account.reportSlot > maxReportGapSlotCount {
		claimedBytes = 0
	}
	account.reportSlot = ledger.slotIndex
	slot, fullRate := ledger.getSlot(0), ledger.GetPublishedRate(stripe.FullLevel)
	creditedBytes := claimedBytes
	if ledger.ceiling < 1 {
		creditedBytes = min(claimedBytes, int64(ledger.ceiling*fullRate))
	}
	creditedBytes += (reportCount - 1) * min(creditedBytes, int64(ledger.GetPublishedRate(level)))
	if ledger.AcceptsSamples {
		creditedBytes = int64(sampledCreditShare * float64(creditedBytes))
	}
	ledger.getSlot(ledger.backlogAge).creditedBytes += creditedBytes
	if ledger.backlogAge <= 1 {
		ledger.freshBytes += creditedBytes
	}
	if ledger.countReport(account) {
		fraction := int(min(float64(claimedBytes)/max(fullRate, 1), 1) * fractionLevels)
		if slot.reportCounts[fraction]++; reportCount > 1 {
			slot.sampleCounts[fraction]++
		}
	}
	return reportCount * claimedBytes
}

// CountWaitingReport replaces CreditDelivery for an attendee that is sent no media. It earns no credit, and its report is no
// evidence against those of the attendees that play.
func (ledger *Ledger) CountWaitingReport(account *Account) {
	account.published, account.unclaimed, account.reportSlot = ledger.published, 0, ledger.slotIndex
	if ledger.countReport(account) {
		ledger.getSlot(0).waitingCount++
	}
}

// countReport returns true for one report of account in each report interval.
func (ledger *Ledger) countReport(account *Account) bool {
	if account.countedSlot != 0 && ledger.slotIndex-account.countedSlot < reportSlotCount-1 {
		return false
	}
	account.countedSlot = ledger.slotIndex
	return true
}

// TakeFreshBytes returns the bytes credited since its last call, without those of reports that waited during a pause.
func (ledger *Ledger) TakeFreshBytes() float64 {
	freshBytes := ledger.freshBytes
	ledger.freshBytes = 0
	return float64(freshBytes)
}

// AdvanceSlot moves to the slot of now, and returns the bytes credited and the reports received in the
// last second. A sample counts as wire.SampleStride reports.
func (ledger *Ledger) AdvanceSlot(now clock.Instant) (deliveredRate float64, reportCount int) {
	ledger.backlogAge = int(min(max(ledger.advanceSlots(now, ledgerSlot{published: ledger.published})-1, 0), creditSlotCount))
	if ledger.backlogAge > 1 {
		ledger.freshBytes = 0
	}
	var received, represented histogram
	waitingCount := 0
	for age := 1; age <= reportSlotCount; age++ {
		slot := ledger.getSlot(age)
		deliveredRate, waitingCount = deliveredRate+float64(slot.creditedBytes), waitingCount+int(slot.waitingCount)
		for index, count := range slot.reportCounts {
			representedCount := int(count + (wire.SampleStride-1)*slot.sampleCounts[index])
			received[index] += int(count)
			represented[index] += representedCount
			reportCount += representedCount
		}
	}
	// A sample counts once towards the ceiling. False reporters could send all of theirs in the same second.
	trimmedCount := int(trimmedShare * float64(reportCount))
	ledger.ceiling = 1 + 1.0/fractionLevels
	if reportCount > 0 {
		ledger.ceiling = float64(received.findHighest(trimmedCount)+1) / fractionLevels
	}
	ledger.isUniform = 2*represented.findHighest(reportCount/2) >= represented.findHighest(trimmedCount)
	return deliveredRate, reportCount + waitingCount
}

// IsUniform reports whether most attendees have played half as much in the last second as the best. Only then are there enough
// samples of the best to hold the ceiling.
func (ledger *Ledger) IsUniform() bool { return ledger.isUniform }

// histogram counts reports by their fraction of the payload published in a second.
type histogram [fractionLevels + 1]int

// findHighest returns the highest fraction that remains without the skippedCount highest reports, or 0.
func (counts *histogram) findHighest(skippedCount int) (fraction int) {
	for fraction = fractionLevels; fraction > 0 && counts[fraction] <= skippedCount; fraction-- {
		skippedCount -= counts[fraction]
	}
	return fraction
}
