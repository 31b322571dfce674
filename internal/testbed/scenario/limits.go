package scenario

import "time"

// The limits are well above any real meeting. They bound the time and memory that a file can demand.
const (
	maxExtendsDepth  = 16
	maxListLength    = 1000
	maxRegionCount   = 32
	maxClassCount    = 64
	maxSpeakerCount  = 64
	maxSiteSize      = 10_000
	maxAttendeeCount = 2_000_000
	maxSwitchCount   = 1000
	maxScale         = 1000
	maxRunTime       = 24 * time.Hour
	maxDelay         = 2 * time.Second
	maxQueueTime     = time.Minute
	maxLossBurst     = 10_000
	maxChurnPercent  = 1000
	minRate          = Rate(1000)
	maxRate          = Rate(1e12)
)

// The values of link keys that a file omits. Delay, jitter and loss default to 0.
const (
	defaultQueueTime    = 100 * time.Millisecond
	defaultBackboneRate = Rate(10e9)
)
