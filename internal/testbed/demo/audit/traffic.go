package audit

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/testbed/checker"
)

const (
	// A small audience is held to the cap's floor: egressFloor bit/s over each egressWindow.
	egressWindow = 5 * time.Second
	egressFloor  = 16_000_000
	// A direction of the backbone may carry backboneFactor times the published payload plus
	// backboneAllowance bit/s. A second copy of the media exceeds that.
	backboneFactor    = 1.35
	backboneAllowance = 200_000
)

type egressSample struct {
	time       clock.Instant
	totalBytes uint64
}

// CheckEgress notes that the attendees of region have received totalBytes from servers up to now.
func (audit *Audit) CheckEgress(now clock.Instant, region int, totalBytes uint64) {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	samples := append(audit.egress[region], egressSample{now, totalBytes})
	for now.Sub(samples[0].time) > egressWindow {
		samples = samples[1:]
	}
	audit.egress[region] = samples
	if limit := samples[0].totalBytes + uint64(egressWindow.Seconds()*egressFloor/8); totalBytes > limit {
		audit.addViolation(checker.EgressCap, "the servers of region %d sent %d bytes in %v, expected at most %d", region, totalBytes-samples[0].totalBytes, egressWindow, limit-samples[0].totalBytes)
	}
}

// CheckBackbone checks the wireBytes that sourceRegion has sent to one other region during duration.
func (audit *Audit) CheckBackbone(sourceRegion int, wireBytes int64, duration time.Duration) {
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	var payloadBytes int64
	for _, sent := range audit.streams {
		if sent.region == sourceRegion || sent.region == unknownRegion {
			payloadBytes += sent.payloadBytes
		}
	}
	if limit := int64(backboneFactor*float64(payloadBytes) + duration.Seconds()*backboneAllowance/8); wireBytes > limit {
		audit.addViolation(checker.BackboneDuplicate, "region %d published %d bytes and sent %d to another region, expected at most %d", sourceRegion, payloadBytes, wireBytes, limit)
	}
}
