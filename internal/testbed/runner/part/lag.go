package part

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/testbed/checker"
)

// LateThreshold is the lag above which a stage of a packet counts as late. It is also the limit of a lag's p99.
const LateThreshold = 10 * time.Millisecond

// LagKind is a way to measure how long after its due time a packet was handled. journal/decisions/testbed-lag.md has the reasons.
type LagKind int

const (
	// ObservedLag covers every stage of every packet, on the clock of the host or the site's link that handles it. The clock of an
	// attendee or a speaker shows the latest due time of its events, and that of a server the real time.
	ObservedLag LagKind = iota
	// ServerLag covers the stages at servers, in real time.
	ServerLag
	// TransferLag covers the arrival of packets from other workers, in real time.
	TransferLag
	// RealTimeLag covers every stage, in real time. It includes backlogs that no program can observe, and has no limit.
	RealTimeLag
	lagKindCount
)

var lagNames = [lagKindCount]string{"observed", "server", "transfer", "real_time"}

// Lags has the samples of each LagKind.
type Lags [lagKindCount]checker.Durations

// AddSample adds one sample.
func (lags *Lags) AddSample(kind LagKind, lag time.Duration) { lags[kind].AddSample(lag) }

// Merge adds the samples of other.
func (lags *Lags) Merge(other *Lags) {
	for kind := range lags {
		lags[kind].Merge(other[kind])
	}
}

// GetLateShare returns the share of the samples of kind that are above LateThreshold, or 0 without any.
func (lags *Lags) GetLateShare(kind LagKind) float64 {
	sampleCount, lateCount := lags[kind].CountAbove(LateThreshold)
	return float64(lateCount) / float64(max(sampleCount, 1))
}

// getPercentiles returns each kind's percentile at share, in ms, by name.
func (lags *Lags) getPercentiles(share float64) map[string]checker.Figure {
	percentiles := map[string]checker.Figure{}
	for kind, name := range lagNames {
		percentiles[name] = lags[kind].GetPercentile(share)
	}
	return percentiles
}

// listProblems applies the limit to the kinds that package report, which judges ObservedLag, does not know.
func (lags *Lags) listProblems() (problems []string) {
	for kind, subject := range [lagKindCount]string{ServerLag: "the links of servers ran", TransferLag: "packets from other workers arrived"} {
		if lag := lags[kind].GetPercentile(0.99); subject != "" && lag > checker.Figure(LateThreshold.Milliseconds()) {
			problems = append(problems, fmt.Sprintf("%s %.0f ms late at p99, expected at most %d ms", subject, lag, LateThreshold.Milliseconds()))
		}
	}
	return problems
}
