// Package meter passes what the link model observes to the checker, for both drivers.
package meter

import (
	"time"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/plan"
)

// Table translates the host indexes of a run. All its Observers share it.
type Table struct {
	plan              *plan.Plan
	firstAttendeeHost int32
	// spareSpeakers holds the speaker of each host after the plan's.
	spareSpeakers []int
	// attendees is indexed as the plan's. Only the goroutine that owns an attendee uses its element.
	attendees []*checker.Attendee
}

// NewTable returns the table of run. spareSpeakers holds the speaker's index for each host that the
// driver has added after the plan's.
func NewTable(run *plan.Plan, spareSpeakers ...int) *Table {
	return &Table{plan: run, firstAttendeeHost: int32(run.GetAttendeeHost(0)), spareSpeakers: spareSpeakers, attendees: make([]*checker.Attendee, len(run.Attendees))}
}

// AddAttendee starts the stay of the attendee on host in shard, and counts its packets from now on.
func (table *Table) AddAttendee(shard *checker.Shard, linkHost *link.Host) *checker.Attendee {
	host := linkHost.GetInfo()
	attendee := shard.AddAttendee(table.convertHost(&host), int(host.Site))
	attendee.TakeLinkStalls = func(now time.Duration) (stalls []checker.Period) {
		for _, stall := range linkHost.TakeStalls(now) {
			stalls = append(stalls, checker.Period(stall))
		}
		return stalls
	}
	if table.plan.Attendees[host.Index-table.firstAttendeeHost].IsOfficeRelay {
		attendee.ExcludeFromAudience()
	}
	attendee.SetLanguage(table.plan.Attendees[host.Index-table.firstAttendeeHost].Language)
	table.attendees[host.Index-table.firstAttendeeHost] = attendee
	return attendee
}

func (table *Table) convertHost(host *link.HostInfo) checker.Host {
	switch index := int(host.Index); {
	case host.Role == link.Attendee:
		return checker.Host{Role: checker.RoleAttendee, Region: host.Region, Class: host.Class, Index: host.Index - table.firstAttendeeHost}
	case host.Role == link.Server:
		return checker.Host{Role: checker.RoleServer, Region: host.Region, Index: int32(table.plan.Servers[index].Index)}
	case host.Index < table.firstAttendeeHost:
		return checker.Host{Role: checker.RoleSpeaker, Region: host.Region, Index: int32(index - table.plan.GetSpeakerHost(0))}
	default:
		return checker.Host{Role: checker.RoleSpeaker, Region: host.Region, Index: int32(table.spareSpeakers[index-table.plan.GetHostCount()])}
	}
}

// Observer is the link.Observer of one goroutine.
type Observer struct {
	table *Table
	shard *checker.Shard
	// PacketCount counts the packets that the goroutine's hosts have sent.
	PacketCount int64
}

// NewObserver returns an observer that reports to shard.
func (table *Table) NewObserver(shard *checker.Shard) *Observer {
	return &Observer{table: table, shard: shard}
}

// NoteMessageWritten implements link.Observer.
func (observer *Observer) NoteMessageWritten(_ time.Duration, transfer *link.Transfer) {
	if transfer.To.Role == link.Attendee {
		observer.shard.NoteMessageWritten(observer.table.convertHost(&transfer.From), observer.table.convertHost(&transfer.To), transfer.Data)
	} else if transfer.From.Role == link.Attendee {
		observer.shard.NoteMessageToServer(observer.table.convertHost(&transfer.From), observer.table.convertHost(&transfer.To), transfer.Data)
	}
}

// NotePacketSent implements link.Observer.
func (observer *Observer) NotePacketSent(_ time.Duration, transfer *link.Transfer) {
	from, to := observer.table.convertHost(&transfer.From), observer.table.convertHost(&transfer.To)
	observer.PacketCount++
	observer.shard.NotePacketSent(from, to, transfer.WireBytes, transfer.Data)
	if from.Role == checker.RoleAttendee {
		attendee := observer.table.attendees[from.Index]
		attendee.NoteUplinkQueueDelay(transfer.QueueDelay)
		if to.Role == checker.RoleServer && transfer.Data != nil {
			attendee.NotePacketToServer(int(to.Index))
		}
	}
}

// NotePacketReceived implements link.Observer.
func (observer *Observer) NotePacketReceived(_ time.Duration, transfer *link.Transfer) {
	to := observer.table.convertHost(&transfer.To)
	if transfer.Data != nil {
		from := observer.table.convertHost(&transfer.From)
		observer.shard.NotePacketArrived(from, to, transfer.Data)
		observer.shard.NoteEncryptedArrival(from, transfer.WireBytes, transfer.Data)
	}
	if transfer.IsStreamBlocked {
		observer.shard.NoteStreamBlocked(to, observer.table.convertHost(&transfer.From))
	}
	if transfer.To.Site != link.NoSite {
		observer.table.attendees[to.Index].NoteBytesReceived(transfer.WireBytes)
	}
}

// NotePacketUndeliverable implements link.Observer.
func (observer *Observer) NotePacketUndeliverable(_ time.Duration, transfer *link.Transfer) {
	if transfer.To.Role == link.Attendee {
		observer.shard.NotePacketUndeliverable(observer.table.convertHost(&transfer.From), observer.table.convertHost(&transfer.To), transfer.Data)
	}
}

// NoteSiteIngress implements link.Observer.
func (observer *Observer) NoteSiteIngress(_ time.Duration, site, wireBytes int) {
	observer.shard.NoteSiteIngress(site, wireBytes)
}
