package script

import (
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
)

// Kind is what an Action does.
type Kind uint8

// The actions on a host are consistent: Start and Stop alternate, and the others except SetAccess,
// SetIsolated, SaveDisk and RestoreDisk come only while its program runs. Stop also ends a pause and
// a misbehavior.
const (
	// Start starts the program of a server, speaker or attendee.
	Start Kind = iota + 1
	// Stop ends the program: an attendee's with a goodbye unless IsSilent, any other by power loss.
	Stop
	// SetPaused freezes the program if IsOn, and otherwise lets it go on.
	SetPaused
	// SetAccess gives the host the link Access.
	SetAccess
	// ChangeAddress gives an attendee a new address.
	ChangeAddress
	// SetMisbehavior makes an attendee misbehave as Mode says, or behave if Mode is empty.
	SetMisbehavior
	// SetIsolated drops all packets from and to a server if IsOn, and those between it and other servers if
	// IsCutFromServers.
	SetIsolated
	// SaveDisk copies a server's disk under the name Event.
	SaveDisk
	// RestoreDisk follows a server's Stop at once. It empties the disk if Disk is DiskEmpty, and replaces
	// it with the copy named Event if Disk is DiskOld. Without such a copy, the old disk is empty.
	RestoreDisk
	// SetBackbone gives both directions between Regions the link Backbone.
	SetBackbone
	// SetPartitioned drops all packets in both directions between Regions if IsOn.
	SetPartitioned
	// SetLanguage makes an attendee select Language.
	SetLanguage
	// Rewind makes an attendee jump back by Offset, and play at Speed.
	Rewind
)

// NoHost is the Host of SetBackbone and SetPartitioned.
const NoHost = -1

// NoEvent is the Event of an action that no scenario event causes.
const NoEvent = -1

// Action is one change that a driver applies at At. The fields that its Kind does not name are zero.
type Action struct {
	At   time.Duration
	Kind Kind
	// Host is a host index of the plan, or NoHost.
	Host int
	// Event is the index in the plan of the event that causes the action, or NoEvent.
	Event            int
	IsOn, IsSilent   bool
	IsCutFromServers bool
	Mode             scenario.Misbehavior
	Language         media.Language
	Offset           time.Duration
	Speed            float64
	Disk             scenario.DiskState
	Access           link.Access
	Backbone         link.Backbone
	Regions          [2]int
}

// ApplyToLinks applies a SetAccess, SetBackbone or SetPartitioned action to network, and ignores any other.
func (action *Action) ApplyToLinks(now time.Duration, network *link.Network) {
	first, second := action.Regions[0], action.Regions[1]
	switch action.Kind {
	case SetAccess:
		network.GetHost(action.Host).SetAccess(now, action.Access)
	case SetBackbone:
		network.SetBackbone(first, second, action.Backbone)
		network.SetBackbone(second, first, action.Backbone)
	case SetPartitioned:
		network.SetPartitioned(first, second, action.IsOn)
		network.SetPartitioned(second, first, action.IsOn)
	default:
	}
}
