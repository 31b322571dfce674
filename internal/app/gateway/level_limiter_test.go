package gateway

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtcp"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/knownbug"
)

// lossyDownlink is a congested viewer with one audio track, which reports every reportSeconds.
type lossyDownlink struct {
	meter         audioLossMeter
	random        *rand.Rand
	level         stripe.Level
	report        rtcp.ReceptionReport
	reportSeconds int
}

// sendAudio returns the seconds at each level, and the share of the audio that was lost.
func (downlink *lossyDownlink) sendAudio(durationSeconds int, lossShares [stripe.ThumbnailLevel + 1]float64) (levelSeconds [stripe.FullLevel]int, lossShare float64) {
	const packetsPerSecond = 50
	initialLostCount := downlink.report.TotalLost
	for second := range durationSeconds {
		time.Sleep(time.Second)
		levelSeconds[downlink.level]++
		for range packetsPerSecond {
			downlink.report.LastSequenceNumber++
			downlink.meter.notePacket(uint16(downlink.report.LastSequenceNumber))
			if downlink.random.Float64() < lossShares[downlink.level] {
				downlink.report.TotalLost++
			}
		}
		if second%downlink.reportSeconds == 0 {
			downlink.meter.handleReport(downlink.report)
		}
		downlink.meter.limiter.handleTick()
	}
	return levelSeconds, float64(downlink.report.TotalLost-initialLostCount) / float64(durationSeconds*packetsPerSecond)
}

func TestViewerKeepsTheHighestLevelThatCostsNoAudio(t *testing.T) {
	const durationSeconds, recoverySeconds = 900, 80
	for _, testCase := range []struct {
		name          string
		lossShares    [stripe.ThumbnailLevel + 1]float64
		expectedLevel stripe.Level
	}{
		{"no loss", [...]float64{0, 0, 0}, stripe.ThumbnailLevel},
		{"capacity for the picture", [...]float64{0, 0, 0.35}, stripe.PictureLevel},
		{"capacity for audio", [...]float64{0, 0.3, 0.8}, stripe.AudioLevel},
		{"random loss of 3%", [...]float64{0.03, 0.03, 0.03}, stripe.ThumbnailLevel},
		{"random loss of 6%", [...]float64{0.06, 0.06, 0.06}, stripe.ThumbnailLevel},
		{"random loss of 15%", [...]float64{0.15, 0.15, 0.15}, stripe.ThumbnailLevel},
		{"random loss and capacity for the picture", [...]float64{0.08, 0.08, 0.4}, stripe.PictureLevel},
	} {
		for seed := range 20 {
			synctest.Test(t, func(t *testing.T) {
				downlink := &lossyDownlink{random: rand.New(rand.NewPCG(uint64(seed), 0)), level: stripe.ThumbnailLevel, reportSeconds: 1 + seed%2*4}
				downlink.meter.limiter = newLevelLimiter(func(level stripe.Level) { downlink.level = min(level, stripe.ThumbnailLevel) })
				downlink.meter.limiter.setCongested(true)
				levelSeconds, lossShare := downlink.sendAudio(durationSeconds, testCase.lossShares)
				if maxLossShare := testCase.lossShares[0] + 0.05; levelSeconds[testCase.expectedLevel] < durationSeconds*3/4 || lossShare > maxLossShare {
					t.Errorf("%s, seed %d: levelSeconds is %v and lossShare %.3f, expected 75%% at level %d and at most %.3f",
						testCase.name, seed, levelSeconds, lossShare, testCase.expectedLevel, maxLossShare)
				}
				if downlink.sendAudio(recoverySeconds, [stripe.ThumbnailLevel + 1]float64{}); downlink.level != stripe.ThumbnailLevel {
					t.Errorf("%s, seed %d: level is %d after %d s without loss, expected %d", testCase.name, seed, downlink.level, recoverySeconds, stripe.ThumbnailLevel)
				}
			})
		}
	}
}

func TestViewerRegainsItsLevelSoonAfterCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bug := knownbug.ExpectFailure(t, "n-direct1", "^level is")
		downlink := &lossyDownlink{random: rand.New(rand.NewPCG(1, 0)), level: stripe.ThumbnailLevel, reportSeconds: 1}
		downlink.meter.limiter = newLevelLimiter(func(level stripe.Level) { downlink.level = min(level, stripe.ThumbnailLevel) })
		downlink.meter.limiter.setCongested(true)
		downlink.sendAudio(15, [...]float64{0, 0.3, 0.8})
		if downlink.sendAudio(5, [stripe.ThumbnailLevel + 1]float64{}); downlink.level != stripe.ThumbnailLevel {
			bug.Errorf("level is %d after 5 s without loss, expected %d", downlink.level, stripe.ThumbnailLevel)
		}
	})
}
