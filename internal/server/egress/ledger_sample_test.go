package egress_test

import (
	"math"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/egress"
)

const sampledAttendeeCount = 1000

// runSampledLedger publishes for 20 s, and calls getReport for each attendee and second. A nil report is not sent.
// It returns the credit and the report count of each second.
func runSampledLedger(acceptsSamples bool, getReport func(attendeeIndex, second int) *wire.Report) (credits []float64, reportCounts []int, isUniform bool) {
	ledger, now := egress.Ledger{AcceptsSamples: acceptsSamples}, clock.Instant(time.Hour)
	ledger.AdvanceSlot(now)
	accounts := make([]egress.Account, sampledAttendeeCount)
	for slot := range 200 {
		ledger.AddPublished(stripe.FullLevel, ledgerPublishedRate/10)
		for index := slot % 10 * sampledAttendeeCount / 10; index < (slot%10+1)*sampledAttendeeCount/10; index++ {
			if report := getReport(index, slot/10); report != nil {
				ledger.CreditReport(&accounts[index], stripe.FullLevel, report)
			}
		}
		now = now.Add(egress.SlotDuration)
		if credit, reportCount := ledger.AdvanceSlot(now); slot%10 == 9 {
			credits, reportCounts = append(credits, credit), append(reportCounts, reportCount)
		}
	}
	return credits, reportCounts, ledger.IsUniform()
}

func getHonestSample(attendeeIndex, second, deliveredBytes int) *wire.Report {
	if (attendeeIndex+second)%wire.SampleStride != 0 {
		return nil
	}
	return &wire.Report{DeliveredBytes: deliveredBytes, Pause: wire.MaxReportPause, IsSample: true}
}

func TestSamplesStandForAllReportsOnlyWhileTheyAreAccepted(t *testing.T) {
	for acceptsSamples, expectedShare := range map[bool]float64{true: 0.9, false: 0.25} {
		credits, reportCounts, _ := runSampledLedger(acceptsSamples, func(attendeeIndex, second int) *wire.Report {
			return getHonestSample(attendeeIndex, second, ledgerPublishedRate)
		})
		share := credits[len(credits)-1] / (sampledAttendeeCount * ledgerPublishedRate)
		if reportCount := reportCounts[len(reportCounts)-1]; math.Abs(share-expectedShare) > 0.001 || (reportCount == sampledAttendeeCount) != acceptsSamples {
			t.Errorf("AcceptsSamples is %t: %d reports have earned %.3f of the delivery, expected %v", acceptsSamples, reportCount, share, expectedShare)
		}
	}
}

// The false reporters claim a sample in every second, so those that count are all in the same one.
func TestFalseSamplesEarnLessThanTheCapAllows(t *testing.T) {
	const windowSeconds, collapseSecond, capUsage = 5, 12, 0.92
	for name, test := range map[string]struct{ bytesBefore, bytesAfter int }{
		"full delivery": {ledgerPublishedRate, ledgerPublishedRate},
		"half delivery": {ledgerPublishedRate / 2, ledgerPublishedRate / 2},
		"collapse":      {ledgerPublishedRate, ledgerPublishedRate / 4},
	} {
		credits, _, _ := runSampledLedger(true, func(attendeeIndex, second int) *wire.Report {
			switch {
			case attendeeIndex%100 < 5:
				return &wire.Report{DeliveredBytes: math.MaxInt32, Pause: wire.MaxReportPause, IsSample: true}
			case second < collapseSecond:
				return getHonestSample(attendeeIndex, second, test.bytesBefore)
			default:
				return getHonestSample(attendeeIndex, second, test.bytesAfter)
			}
		})
		for start := 0; start+windowSeconds <= len(credits); start++ {
			var credit, deliveredBytes float64
			for second := start; second < start+windowSeconds; second++ {
				if credit += credits[second]; second < collapseSecond {
					deliveredBytes += sampledAttendeeCount * float64(test.bytesBefore)
				} else {
					deliveredBytes += sampledAttendeeCount * float64(test.bytesAfter)
				}
			}
			if start > 0 && capUsage*credit > deliveredBytes {
				t.Errorf("%s: the window from %d s has a credit of %.3f of its delivery, expected at most %.3f", name, start, credit/deliveredBytes, 1/capUsage)
			}
		}
	}
}

func TestDeliveryIsNotUniformIfFewPlayVideo(t *testing.T) {
	for videoPercent, expected := range map[int]bool{20: false, 60: true} {
		_, _, isUniform := runSampledLedger(true, func(attendeeIndex, second int) *wire.Report {
			if attendeeIndex%100 < videoPercent {
				return getHonestSample(attendeeIndex, second, ledgerPublishedRate)
			}
			return getHonestSample(attendeeIndex, second, ledgerPublishedRate/20)
		})
		if isUniform != expected {
			t.Errorf("IsUniform is %t while %d%% play video, expected %t", isUniform, videoPercent, expected)
		}
	}
}
