package checker

import (
	"fmt"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
)

// Role is the kind of node on a host.
type Role uint8

// The roles of a host.
const (
	RoleAttendee Role = iota
	RoleSpeaker
	RoleServer
)

// Host identifies one end of a packet.
type Host struct {
	Role Role
	// Region and Class are indexes of the scenario's lists. Only an attendee has a Class.
	Region, Class uint8
	// Index is an index of the plan's attendees or speakers, or of the region's servers.
	Index int32
}

func (host Host) String() string {
	return fmt.Sprintf("%s %d in region %d", [...]string{"attendee", "speaker", "server"}[host.Role], host.Index, host.Region)
}

// Shard collects the observations of one goroutine.
type Shard struct {
	meeting *Meeting
	getTime func() time.Duration
	summary *Summary
	// groups is indexed by region and class, and streams by speaker ID - 1 and kind.
	groups    [][]*group
	streams   [][media.KindCount]*streamCache
	attendees map[int32]*Attendee
	// decoder is nil if packets are not readable, and encryptedEgress if they are.
	decoder         *packetDecoder
	encryptedEgress *encryptedEgress
	scratch         []byte
}

// NewShard returns a shard that reads the testbed's clock with getTime. decodesPackets tells that
// packets are sealed with the stand-in suite, which leaves their plaintext readable.
func (meeting *Meeting) NewShard(getTime func() time.Duration, decodesPackets bool) *Shard {
	shard := &Shard{
		meeting: meeting, getTime: getTime, summary: NewSummary(), attendees: map[int32]*Attendee{},
		groups: make([][]*group, len(meeting.scenario.Regions)), streams: make([][media.KindCount]*streamCache, len(meeting.phases)),
	}
	for region := range shard.groups {
		shard.groups[region] = make([]*group, len(meeting.scenario.AccessClasses))
	}
	if shard.summary.HasDecodedPackets = decodesPackets; decodesPackets {
		shard.decoder = newPacketDecoder(shard)
	} else {
		shard.encryptedEgress = &encryptedEgress{decoder: newPacketDecoder(shard)}
	}
	return shard
}

func (shard *Shard) getGroup(host Host) *group {
	sums := shard.groups[host.Region][host.Class]
	if sums == nil {
		sums = shard.meeting.newGroup()
		shard.groups[host.Region][host.Class], shard.summary.Groups[groupKey{Region: host.Region, Class: host.Class}] = sums, sums
	}
	return sums
}

// NotePacketSent counts a packet of wireBytes, headers included, whether or not a link drops it later.
// The driver calls it exactly once per packet, on the sender's shard if it decodes packets. packet is
// the UDP payload or the TCP message, or nil.
func (shard *Shard) NotePacketSent(from, to Host, wireBytes int, packet []byte) {
	now, meeting := shard.getTime(), shard.meeting
	switch {
	case from.Role == RoleAttendee:
		shard.getGroup(from).Seconds[meeting.getSecond(now)][uploadBytes] += int64(wireBytes)
	case from.Role == RoleServer && to.Role == RoleAttendee:
		sums := shard.getGroup(to)
		sums.Seconds[meeting.getSecond(now)][egressBytes] += int64(wireBytes)
		sums.EgressTicks[meeting.getTick(now)] += int64(wireBytes)
	case from.Role == RoleServer && to.Role == RoleServer:
		if from.Region != to.Region {
			getOrCreate(shard.summary.Backbone, direction{from.Region, to.Region}).WireBytes += int64(wireBytes)
		}
	case meeting.measured.containsTime(now):
		shard.summary.SpeakerBytes += int64(wireBytes)
	}
	if from.Region != to.Region && (from.Role == RoleAttendee || to.Role == RoleAttendee) {
		shard.noteCrossRegionPacket(now, from, to, wireBytes)
	}
	if shard.decoder != nil {
		shard.decoder.decodeSentPacket(from, to, wireBytes, packet)
	} else if from.Role == RoleServer && to.Role == RoleAttendee {
		shard.encryptedEgress.noteSentPacket(to, wireBytes, packet)
	}
}

// NotePacketArrived reports, on the receiver's shard, a packet that is about to be handed to a machine.
func (shard *Shard) NotePacketArrived(from, to Host, packet []byte) {
	if shard.decoder != nil {
		shard.decoder.decodeArrivedPacket(from, to, packet)
	}
}

// NotePacketUndeliverable reports a packet that reached the address of an attendee that has left.
func (shard *Shard) NotePacketUndeliverable(from, to Host, packet []byte) {
	if shard.decoder != nil {
		shard.decoder.decodeUndeliverablePacket(from, to, packet)
	}
}

// NoteSiteIngress counts bytes that enter a site through its link.
func (shard *Shard) NoteSiteIngress(site, wireBytes int) {
	if shard.meeting.measured.containsTime(shard.getTime()) {
		shard.summary.SiteIngressBytes[site] += int64(wireBytes)
	}
}

// NoteServerClockStep records that a server's calendar time was stepped.
func (shard *Shard) NoteServerClockStep() { shard.summary.HasServerClockStep = true }

// NoteServerOutage records a fault. One shard of the run reports each; if it decodes packets, it is the
// server's shard, at the outage's end, since a restarted server holds no earlier audio or session.
func (shard *Shard) NoteServerOutage(outage ServerOutage) {
	if shard.decoder != nil {
		state := shard.decoder.getServer(Host{Role: RoleServer, Region: outage.Server.Region, Index: int32(outage.Server.Index)})
		state.evaluateRequests(outage.Start)
		if state.pending = nil; outage.IsRestart {
			state.held = nil
		}
		clear(state.lastSendTimes)
	}
	shard.summary.ServerOutages = append(shard.summary.ServerOutages, outage)
}

// NoteDiskDamage records that a file of server was damaged at instant, which counts as the loss of its disk.
func (shard *Shard) NoteDiskDamage(server deployment.ServerID, instant time.Duration) {
	shard.summary.ServerOutages = append(shard.summary.ServerOutages, ServerOutage{Server: server, Start: instant, End: instant, LosesDisk: true})
}

// NoteServerUsage records what the operating system reports for one server process. measuredCPUTime is the part of
// cpuTime in the measured time.
func (shard *Shard) NoteServerUsage(server deployment.ServerID, cpuTime, measuredCPUTime time.Duration, maxResidentBytes int64) {
	shard.summary.ServerUsages = append(shard.summary.ServerUsages, serverUsage{server, cpuTime, measuredCPUTime, maxResidentBytes})
}

// NoteEmulatorLag records how long after its due time the link emulator handled a packet.
func (shard *Shard) NoteEmulatorLag(lag time.Duration) { shard.summary.EmulatorLag.addSample(lag) }

// Finish ends the stay of the remaining attendees at the meeting's end time and returns what the
// shard observed. The shard must not be used afterwards.
func (shard *Shard) Finish() *Summary {
	for _, attendee := range shard.attendees {
		attendee.endStay(shard.meeting.GetEndTime())
	}
	if shard.decoder != nil {
		shard.decoder.finishDecoding()
	}
	for speaker := range shard.streams {
		for _, cache := range shard.streams[speaker] {
			if cache != nil {
				cache.flushCache(shard)
			}
		}
	}
	for stream, frames := range shard.summary.Played {
		shard.summary.Played[stream] = compactPlayedFrames(frames)
	}
	return shard.summary
}
