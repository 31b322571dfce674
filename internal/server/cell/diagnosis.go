package cell

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/owed"
)

// recentInterval is half the longest time that Device.Recent covers.
const recentInterval = 15 * time.Second

// recentCounts is what one attendee has played in the current interval, which lasts until end, and in the previous one.
type recentCounts struct {
	current, previous owed.Counts
	end               clock.Instant
}

func (recent *recentCounts) addCounts(now clock.Instant, counts owed.Counts) {
	if now >= recent.end {
		*recent = recentCounts{previous: recent.current, end: now.Add(recentInterval)}
	}
	recent.current.Add(counts)
}

func (recent *recentCounts) getSum() owed.Counts {
	sum := recent.current
	sum.Add(recent.previous)
	return sum
}

// Device is the state of one agent, page or direct viewer.
type Device struct {
	Site    string
	Sharing Sharing
	// IsStream is true on the TCP fallback, and for a page.
	IsStream, IsPage bool
	// Level is what the device receives, and MaxLevel what its own link sustains.
	Level, MaxLevel stripe.Level
	WaitReason      wire.WaitReason
	// Recent covers the last 15 to 30 s.
	Recent owed.Counts
	// Suppliers has the subjects of the attendees that feed the device.
	Suppliers   []string
	IsServerFed bool
	// UsesWHEP is true if Recent counts what was sent to a WHEP player.
	UsesWHEP bool
}

// IsLimitedByCap reports whether the device gets less than its link sustains, since neither peers nor the budget can supply more.
func (device *Device) IsLimitedByCap() bool {
	return device.WaitReason == wire.CapWait || device.WaitReason == wire.NotWaiting && device.Level < device.MaxLevel
}

// getDevice omits Recent and the suppliers.
func (audience *audience) getDevice(attendee *client) Device {
	device := Device{Site: attendee.site.Name, Sharing: attendee.getSharing(), WaitReason: wire.QueueWait, UsesWHEP: attendee.presence.usesWHEP}
	if member := attendee.member; member != nil {
		device.Level, device.MaxLevel, device.WaitReason = member.GetLevel(), member.GetMaxLevel(), audience.tracker.GetWaitReason(member)
	}
	return device
}

func (viewer *Viewer) getDevice() Device {
	return Device{Site: viewer.site.Name, Sharing: NoAgent, Level: viewer.level, MaxLevel: viewer.maxLevel, IsServerFed: true, UsesWHEP: true}
}

// ListDevices returns the present devices of the person with subject.
func (cell *Cell) ListDevices(now clock.Instant, subject string) (devices []Device) {
	for _, attendee := range cell.clients.bySubject[subject] {
		if !attendee.isPresent(now) {
			continue
		}
		device := cell.audience.getDevice(attendee)
		device.IsStream, device.Recent = attendee.link.Session.GetEndpoint().IsStream, attendee.presence.recent.getSum()
		device.IsPage = attendee.presence.isPage
		if member := attendee.member; member != nil {
			device.IsServerFed = member.GetServerStripes() != 0
			for _, supplier := range member.ListSuppliers() {
				device.Suppliers = append(device.Suppliers, supplier.Owner.(*client).subject)
			}
		}
		devices = append(devices, device)
	}
	for _, viewer := range cell.viewerList {
		if viewer.config.Claims.Subject == subject {
			device := viewer.getDevice()
			device.Recent = viewer.recent.getSum()
			devices = append(devices, device)
		}
	}
	return devices
}
