package webrtcmodel

import (
	"net/netip"

	"example.com/meshrelay/internal/app/pagepeer/pageconfig"
	"example.com/meshrelay/internal/attendee"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/misbehavior"
	"example.com/meshrelay/internal/testbed/plan"
)

// Host is the emulated host of one attendee of a plan.
type Host struct {
	Plan          *plan.Plan
	AttendeeIndex int
	// SendDatagram is that of Config.
	SendDatagram func(destination netip.AddrPort, data []byte, wireBytes int)
	// Rewriter is nil in a run without misbehavior.
	Rewriter *misbehavior.Rewriter
}

// pageNetwork is a page's view of its host.
type pageNetwork struct{ node.Network }

// GetLocalAddress implements node.Network. A browser hides the address.
func (pageNetwork) GetLocalAddress() (address netip.AddrPort, prefixBits int) {
	return netip.AddrPort{}, 0
}

// StartAttendee returns the host's attendee, as a page or as an agent, and the machine that the driver calls. In a meeting
// with pages, that is a Stack around the attendee.
func StartAttendee(now clock.Instant, env node.Environment, config attendee.Config, host Host) (*attendee.Attendee, node.Machine) {
	source, planned := host.Plan.Scenario, &host.Plan.Attendees[host.AttendeeIndex]
	if config.Language = planned.Language; planned.IsOfficeRelay {
		config.LANRate = plan.RelayLANRate
	} else if source.AccessClasses[planned.Class].IsReceiveOnly {
		config.UploadLimit = -1
	}
	if source.BrowserShare == 0 {
		program := attendee.New(now, env, config)
		return program, program
	}
	network := env.Network
	stack := NewStack(now, Config{
		SendDatagram: host.SendDatagram,
		GetLocalAddress: func() netip.AddrPort {
			address, _ := network.GetLocalAddress()
			return address
		},
		HidesAddress:  planned.IsPage,
		ResolvesNames: planned.IsPage && planned.Site != plan.NoSite && !source.AccessClasses[planned.Class].Site.FiltersMDNS,
	})
	config.DataChannels, config.IsPage = stack, planned.IsPage
	if host.Rewriter != nil {
		config.DataChannels = host.Rewriter.WrapDriver(stack)
	}
	if planned.IsPage {
		env.Network, config.Settings.Playout.Delay = pageNetwork{network}, pageconfig.GetPlayoutDelay(config.Settings)
	}
	program := attendee.New(now, env, config)
	stack.Machine = program
	return program, stack
}
