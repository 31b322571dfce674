package servertest

import (
	"bytes"
	"crypto/cipher"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/standin"
)

const (
	// PacketDelay is the one-way delay between two hosts, unless only one of them is in the site.
	PacketDelay = 5 * time.Millisecond
	// SiteLinkDelay is the one-way delay between a host in the site and one outside it.
	SiteLinkDelay = 40 * time.Millisecond
)

// siteAddress is the IP address of every host in the site, so that all of them select the same cell.
var siteAddress = netip.AddrFrom4([4]byte{198, 51, 100, 1})

// Host is the driver of one machine.
type Host struct {
	standin.Suite
	Address netip.AddrPort
	// RewriteMessage, unless it is nil, changes each plaintext before it is sealed.
	RewriteMessage func(plaintext []byte) []byte
	// IsPacketLost, unless it is nil, decides about each packet between this host and other.
	IsPacketLost func(other *Host) bool
	// IsInboundPacketLost, unless it is nil, decides about each packet to this host by its size.
	IsInboundPacketLost func(byteCount int) bool
	// InboundDelay is added to the delay of each packet to this host.
	InboundDelay time.Duration
	// HasInputBacklog is the result of node.Environment.HasInputBacklog.
	HasInputBacklog bool
	// SentBytes counts the packets with their IPv4 and UDP headers.
	SentBytes int
	// LastStreamSendTime is when the host last tried to send a packet on TCP.
	LastStreamSendTime clock.Instant

	meeting  *Meeting
	machine  node.Machine
	disk     *disk.Disk
	wakeTime clock.Instant
	// No task runs before resumeTime.
	resumeTime clock.Instant
	// usesWire is true if the machine's messages are those of package wire.
	usesWire bool
}

func (meeting *Meeting) addHost(usesWire bool) *Host {
	return meeting.addHostAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(1 + len(meeting.hosts))}), 7000), usesWire)
}

func (meeting *Meeting) addHostAt(address netip.AddrPort, usesWire bool) *Host {
	host := &Host{meeting: meeting, Address: address, disk: disk.New(meeting.Random), wakeTime: clock.Never, usesWire: usesWire}
	meeting.hosts[address] = host
	return host
}

func (host *Host) newEnvironment() node.Environment {
	return node.Environment{
		Network: host, Mailbox: host, Disk: host, Suite: host, Random: host.meeting.Random, RetainBytes: bytes.Clone, Logger: slog.New(slog.DiscardHandler),
		Entropy: rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%32d", host.meeting.Random.Uint64())))), GetWallTime: func() time.Time { return wallTime.Add(host.meeting.WallClockOffset) },
		HasInputBacklog: func() bool { return host.HasInputBacklog },
	}
}

func (host *Host) startMachine(machine node.Machine) {
	host.machine = machine
	host.Post(machine.HandleTimeout)
}

// Isolate loses every later packet from or to the host.
func (host *Host) Isolate() {
	host.IsPacketLost = func(*Host) bool { return true }
}

// PauseFor postpones the host's packets, timers and tasks until duration has passed.
func (host *Host) PauseFor(duration time.Duration) { host.resumeTime = host.meeting.Now.Add(duration) }

// ScheduleTask runs task after delay, and then sets the machine's timer.
func (host *Host) ScheduleTask(delay time.Duration, task func(now clock.Instant)) {
	host.meeting.ScheduleAfter(delay, func() {
		now := host.meeting.Now
		if now < host.resumeTime {
			host.ScheduleTask(host.resumeTime.Sub(now), task)
			return
		}
		if task(now); host.machine == nil {
			return
		}
		if deadline := max(host.machine.GetNextDeadline(), now.Add(time.Microsecond)); deadline < host.wakeTime {
			host.wakeTime = deadline
			host.ScheduleTask(deadline.Sub(now), func(now clock.Instant) {
				if host.wakeTime == deadline {
					host.wakeTime = clock.Never
					host.machine.HandleTimeout(now)
				}
			})
		}
	})
}

// RepeatTask runs task after every interval.
func (host *Host) RepeatTask(interval time.Duration, task func(now clock.Instant)) {
	host.ScheduleTask(interval, func(now clock.Instant) {
		task(now)
		host.RepeatTask(interval, task)
	})
}

// Post implements node.Mailbox.
func (host *Host) Post(task func(now clock.Instant)) { host.ScheduleTask(0, task) }

// Submit implements node.Disk.
func (host *Host) Submit(request node.DiskRequest, done func(now clock.Instant, result node.DiskResult)) {
	host.ScheduleTask(time.Millisecond, func(now clock.Instant) { done(now, host.disk.ExecuteRequest(&request)) })
}

// SendPacket implements node.Network. No host accepts TCP.
func (host *Host) SendPacket(destination node.Endpoint, packet []byte) {
	const headerBytes = 28
	if len(packet) > node.MaxPacketBytes {
		host.meeting.tb.Fatalf("%v sent %d bytes, expected at most %d", host.Address, len(packet), node.MaxPacketBytes)
	}
	if destination.IsStream {
		host.LastStreamSendTime = host.meeting.Now
	}
	receiver := host.meeting.hosts[destination.Address]
	if receiver == nil || receiver.machine == nil || destination.IsStream {
		return
	}
	host.SentBytes += headerBytes + len(packet)
	host.meeting.recordPacket(host, receiver, packet)
	if host.losesPacket(receiver) || receiver.losesPacket(host) || receiver.IsInboundPacketLost != nil && receiver.IsInboundPacketLost(len(packet)) {
		return
	}
	packet = bytes.Clone(packet)
	delay := PacketDelay
	if (host.Address.Addr() == siteAddress) != (receiver.Address.Addr() == siteAddress) {
		delay = SiteLinkDelay
	}
	receiver.ScheduleTask(delay+receiver.InboundDelay, func(now clock.Instant) {
		receiver.machine.HandlePacket(now, node.Endpoint{Address: host.Address}, packet)
	})
}

func (host *Host) losesPacket(other *Host) bool {
	return host.IsPacketLost != nil && host.IsPacketLost(other)
}

// GetUnsentBytes implements node.Network.
func (*Host) GetUnsentBytes(node.Endpoint) int { return 0 }

// CloseStream implements node.Network.
func (*Host) CloseStream(node.Endpoint) {}

// GetLocalAddress implements node.Network.
func (host *Host) GetLocalAddress() (netip.AddrPort, int) { return host.Address, 32 }

// NewAEAD implements suite.Suite, and applies RewriteMessage.
func (host *Host) NewAEAD(key [32]byte) cipher.AEAD {
	return rewritingAEAD{host.Suite.NewAEAD(key), host}
}

type rewritingAEAD struct {
	cipher.AEAD
	host *Host
}

func (aead rewritingAEAD) Seal(destination, nonce, plaintext, additionalData []byte) []byte {
	if rewrite := aead.host.RewriteMessage; rewrite != nil && len(plaintext) > 0 {
		plaintext = rewrite(bytes.Clone(plaintext))
	}
	return aead.AEAD.Seal(destination, nonce, plaintext, additionalData)
}
