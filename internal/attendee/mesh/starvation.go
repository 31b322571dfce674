package mesh

import "time"

const (
	// pathWindow is that of the starvationDetector and the policerDetector. It exceeds a stall of Wi-Fi, and the interval of idle manifests.
	pathWindow = 500 * time.Millisecond
	// Audio starves in a window of which manifests cover less than 1/starvedCoverageDivisor.
	starvedCoverageDivisor = 4
)

// starvationDetector finds a path that passes a few packets and no audio. Those are too few for congestion.Downlink to find an
// overload, and enough to keep a session. A path that passes nothing, or a silent source, shows no loss.
type starvationDetector struct {
	// These cover the current window. coveredTime is the region time that its new manifests span.
	receivedCount, lostCount int
	coveredTime              time.Duration
	// isStarved is true from a window in which most packets were lost, for as long as manifests are missing.
	isStarved bool
}

func (detector *starvationDetector) addPacket(lostCount int) {
	detector.receivedCount, detector.lostCount = detector.receivedCount+1, detector.lostCount+lostCount
}

func (detector *starvationDetector) finishWindow() {
	*detector = starvationDetector{isStarved: detector.coveredTime < pathWindow/starvedCoverageDivisor && (detector.isStarved || detector.lostCount > detector.receivedCount)}
}

// IsAudioStarved reports whether the downlink loses most manifests.
func (mesh *Mesh) IsAudioStarved() bool { return mesh.downlink.starvation.isStarved }
