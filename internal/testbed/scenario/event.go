package scenario

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// Action is the type of an event, as written in the file.
type Action string

// The actions that an event can have.
const (
	ActionJoin            Action = "join"
	ActionLeave           Action = "leave"
	ActionPause           Action = "pause"
	ActionDegrade         Action = "degrade"
	ActionChangeAddress   Action = "change_address"
	ActionChangeLanguage  Action = "change_language"
	ActionRewind          Action = "rewind"
	ActionMisbehave       Action = "misbehave"
	ActionSwitchSpeaker   Action = "switch_speaker"
	ActionRestartSpeaker  Action = "restart_speaker"
	ActionDegradeSpeaker  Action = "degrade_speaker"
	ActionKillServer      Action = "kill_server"
	ActionPauseServer     Action = "pause_server"
	ActionIsolateServer   Action = "isolate_server"
	ActionPartition       Action = "partition"
	ActionDegradeBackbone Action = "degrade_backbone"
)

// Order is the rule by which a Selection picks attendees.
type Order string

// The orders of a Selection.
const (
	OrderRandom       Order = "random"
	OrderTopUploaders Order = "top_uploaders"
	OrderSites        Order = "sites"
)

// Misbehavior is what a misbehaving attendee does.
type Misbehavior string

// The modes of ActionMisbehave.
const (
	MisbehaviorCorrupt  Misbehavior = "corrupt"
	MisbehaviorWithhold Misbehavior = "withhold"
	MisbehaviorGreedy   Misbehavior = "greedy"
)

// DiskState is the disk with which a killed server restarts.
type DiskState string

// The disks of ActionKillServer.
const (
	DiskKept  DiskState = "kept"
	DiskOld   DiskState = "old"
	DiskEmpty DiskState = "empty"
)

// OldDiskAge is how long before the kill a DiskOld was last current.
const OldDiskAge = 30 * time.Second

// Any is the region or class index that matches all of them.
const Any = -1

// BusiestServer is the server index that selects the region's server that sent most.
const BusiestServer = -1

// Selection picks attendees among those present. Exactly one of Share and Count is not 0, unless
// the event selects nobody.
type Selection struct {
	// Region and Class are indexes, or Any.
	Region, Class int
	Share         float64
	Count         int
	Order         Order
}

// ServerSelection picks one server.
type ServerSelection struct {
	// Index is an index of the region's servers, or BusiestServer.
	Region, Index int
}

// Event is one timed change. The fields that its Action does not use are zero.
type Event struct {
	// At counts from the end of the warmup.
	At     time.Duration
	Action Action
	// For is how long the effect lasts. 0 means until the end of the run.
	For time.Duration
	// Over spreads the joins, leaves or rewinds evenly.
	Over time.Duration
	// A rewind jumps back by a random time up to By, and plays at Speed.
	By     time.Duration
	Speed  float64
	Select Selection
	// Region is where attendees join: an index, or Any.
	Region int
	// Count is the number of joins or of speaker switches.
	Count int
	// Interval separates speaker switches.
	Interval time.Duration
	IsSilent bool
	Mode     Misbehavior
	Language media.Language
	Server   ServerSelection
	Disk     DiskState
	// IsFromServersOnly limits an isolation to the other servers. Attendees and speakers still reach the server.
	IsFromServersOnly bool
	// Regions holds the indexes of the partitioned regions.
	Regions []int
	// Between holds the indexes of the regions at the ends of the degraded link.
	Between [2]int
	Access  AccessOverride
	Link    LinkOverride
}

// HasRewinds reports whether any event is a rewind.
func (scenario *Scenario) HasRewinds() bool {
	return slices.ContainsFunc(scenario.Events, func(event Event) bool { return event.Action == ActionRewind })
}

// AccessOverride holds the keys of an Access that an event sets. The others are nil.
type AccessOverride struct {
	Uplink, Downlink, CrossTraffic, UDPRate *Rate
	Delay, Jitter, Queue                    *time.Duration
	Loss, LossBurst                         *float64
	Stall                                   *Stall
}

// ApplyTo returns access with the overridden values.
func (override *AccessOverride) ApplyTo(access Access) Access {
	overrideValue(&access.Uplink, override.Uplink)
	overrideValue(&access.Downlink, override.Downlink)
	overrideValue(&access.CrossTraffic, override.CrossTraffic)
	overrideValue(&access.UDPRate, override.UDPRate)
	overrideValue(&access.Delay, override.Delay)
	overrideValue(&access.Jitter, override.Jitter)
	overrideValue(&access.Queue, override.Queue)
	overrideValue(&access.Loss, override.Loss)
	overrideValue(&access.LossBurst, override.LossBurst)
	overrideValue(&access.Stall, override.Stall)
	return access
}

// LinkOverride holds the keys of a Link that an event sets. The others are nil.
type LinkOverride struct {
	Delay, Jitter   *time.Duration
	Loss, LossBurst *float64
	Bandwidth       *Rate
}

// ApplyTo returns link with the overridden values.
func (override *LinkOverride) ApplyTo(link Link) Link {
	overrideValue(&link.Delay, override.Delay)
	overrideValue(&link.Jitter, override.Jitter)
	overrideValue(&link.Loss, override.Loss)
	overrideValue(&link.LossBurst, override.LossBurst)
	overrideValue(&link.Bandwidth, override.Bandwidth)
	return link
}

func overrideValue[T any](target, value *T) {
	if value != nil {
		*target = *value
	}
}
