package native

import (
	"bytes"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/durable"
)

// HostConfig configures a Host. Every field is optional.
type HostConfig struct {
	// ListenAddress is the UDP address. The zero value selects a free port on all addresses.
	ListenAddress netip.AddrPort
	// IsServer selects ListenServerSocket.
	IsServer bool
	// RouteTarget is a server's address. If ListenAddress names no IP address, the route to RouteTarget
	// determines the local address that the machine sees.
	RouteTarget netip.AddrPort
	// DataDirectory holds the machine's files. If it is empty, the machine has no disk.
	DataDirectory string
	// DefersDirectoryCreation opens the host although DataDirectory cannot be created. Writes then fail until it can.
	DefersDirectoryCreation bool
	// DirectoryLock, unless it is nil, replaces DataDirectory by a directory that stays locked after Close.
	DirectoryLock *DirectoryLock
	// PollInterval, unless it is 0, makes the host wake at this interval instead of for each packet and
	// timer. That costs less from about one of them per interval on, and delays them by up to one
	// interval. It applies on Linux, if the kernel grants a large receive buffer.
	PollInterval time.Duration
	// PollsStreams applies PollInterval to the accepted TCP connections that have a session too. The packets of one read then share a time.
	PollsStreams bool
	// ReadClock replaces the package's ReadClock.
	ReadClock func() clock.Instant
	// GetStreamURL and HTTPClient are StreamConfig.GetURL and StreamConfig.HTTPClient.
	GetStreamURL func(address netip.AddrPort) (url string, isKnown bool)
	HTTPClient   *http.Client
	// IsAttendee is StreamConfig.IsAttendee.
	IsAttendee bool
	Logger     *slog.Logger
}

// Host drives one machine on a real socket, TCP fallback and disk. It implements node.Network.
type Host struct {
	*Loop
	Socket *Socket
	// Streams is also the http.Handler that accepts the machine's TCP fallback.
	Streams      *Streams
	disk         *Disk
	environment  node.Environment
	localAddress localAddressCache
	streamMutex  sync.Mutex
	pollInterval time.Duration
	pollsStreams bool
}

// OpenHost binds the socket and opens the data directory.
func OpenHost(config HostConfig) (*Host, error) {
	listen := ListenSocket
	if config.IsServer {
		listen = ListenServerSocket
	}
	socket, err := listen(config.ListenAddress)
	if err != nil {
		return nil, err
	}
	host := &Host{Socket: socket, pollInterval: config.PollInterval, pollsStreams: config.PollsStreams}
	host.localAddress = localAddressCache{boundAddress: socket.GetAddress(), routeTarget: config.RouteTarget}
	host.Loop = NewLoop(config.ReadClock, func() {
		host.Socket.Flush()
		host.Streams.isSaturated = host.load.isSaturated
		host.Streams.Flush()
	})
	host.Streams = NewStreams(StreamConfig{
		HandlePackets: host.handleStreamPackets, GetURL: config.GetStreamURL, HTTPClient: config.HTTPClient, IsAttendee: config.IsAttendee, Logger: config.Logger,
	})
	host.environment = NewEnvironment(host, host.Loop, config.Logger)
	host.environment.TakeStreamOverhead, host.environment.GetStreamState = host.Streams.TakeOverhead, host.Streams.GetState
	host.environment.GetStreamQuietTime = host.Streams.GetQuietTime
	if config.ReadClock == nil {
		host.environment.BootID = readBootID()
	}
	switch {
	case config.DirectoryLock != nil:
		host.disk = config.DirectoryLock.openDisk(host.Loop)
		host.environment.Disk = host.disk
	case config.DefersDirectoryCreation && durable.CreateDirectory(config.DataDirectory, 0o700) != nil:
		directory := &deferredDirectory{path: config.DataDirectory}
		host.disk = startDisk(directory, host.Loop, directory.closeDirectory)
		host.environment.Disk = host.disk
	case config.DataDirectory != "":
		if host.disk, err = OpenDisk(config.DataDirectory, host.Loop); err != nil {
			host.Close()
			return nil, err
		}
		host.environment.Disk = host.disk
	}
	return host, nil
}

// handleStreamPackets lets one connection at a time wait for the machine. Otherwise the UDP socket, the
// timer and the mailbox would each queue behind thousands of connections.
func (host *Host) handleStreamPackets(packets []Packet) {
	host.streamMutex.Lock()
	defer host.streamMutex.Unlock()
	host.HandlePackets(packets)
}

// NewEnvironment returns an environment without a disk that uses the standard cryptography, the
// system's entropy and its calendar time. A nil logger discards all records.
func NewEnvironment(network node.Network, mailbox node.Mailbox, logger *slog.Logger) node.Environment {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	var readClock func() clock.Instant
	var getBusyTime func() time.Duration
	var hasInputBacklog func() bool
	if loop, isLoop := mailbox.(*Loop); isLoop {
		readClock, getBusyTime, hasInputBacklog = loop.readClock, loop.getBusyTime, loop.hasInputBacklog
	}
	return node.Environment{
		ReadClock:       readClock,
		GetBusyTime:     getBusyTime,
		HasInputBacklog: hasInputBacklog,
		Network:         network,
		Mailbox:         mailbox,
		Suite:           suite.Standard{},
		Entropy:         cryptorand.Reader,
		Random:          rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		GetWallTime:     time.Now,
		RetainBytes:     bytes.Clone,
		Logger:          logger,
	}
}

// GetEnvironment returns the environment for the machine's constructor.
func (host *Host) GetEnvironment() node.Environment { return host.environment }

// Start begins to drive machine and to receive its packets.
func (host *Host) Start(machine node.Machine) {
	if host.pollInterval > 0 {
		if receiver := host.Socket.enablePolling(); receiver != nil {
			if host.pollsStreams {
				receiver = host.Streams.enablePolling(receiver)
			}
			host.startPolling(machine, receiver, host.pollInterval)
			return
		}
	}
	host.Loop.Start(machine)
	go host.Socket.Serve(host.HandlePackets)
}

// Close stops the machine, closes its connections and completes its disk requests. It is idempotent.
func (host *Host) Close() {
	host.Stop()
	_ = host.Socket.Close() // It fails only if the socket is closed already.
	host.Streams.Close()
	if host.disk != nil {
		host.disk.Close()
	}
}

// SendPacket implements node.Network.
func (host *Host) SendPacket(destination node.Endpoint, packet []byte) {
	if destination.IsStream {
		host.Streams.SendPacket(destination.Address, packet)
	} else {
		host.Socket.SendPacket(destination.Address, packet)
	}
}

// GetUnsentBytes implements node.Network.
func (host *Host) GetUnsentBytes(destination node.Endpoint) int {
	if !destination.IsStream {
		return 0
	}
	return host.Streams.GetUnsentBytes(destination.Address)
}

// CloseStream implements node.Network.
func (host *Host) CloseStream(destination node.Endpoint) {
	if destination.IsStream {
		host.Streams.CloseStream(destination.Address)
	}
}

// GetLocalAddress implements node.Network.
func (host *Host) GetLocalAddress() (address netip.AddrPort, prefixBits int) {
	return host.localAddress.getAddress()
}
