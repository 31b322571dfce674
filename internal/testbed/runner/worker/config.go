package worker

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"time"

	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/plan"
	"example.com/meshrelay/internal/testbed/runner/machine"
)

// DefaultPort is the first port of a worker whose address names none.
const DefaultPort = 12000

// Config is the input of Run. The fields up to StartTime must be equal in all workers.
type Config struct {
	Plan     *plan.Plan
	Settings settings.Settings
	// Assignments holds the KEY=VALUE text that produced Settings, for the report.
	Assignments []string
	// Hosts has each worker's machine. A worker uses the port of its address for TCP and UDP.
	Hosts []machine.Host
	// ServerWorkerCount is the number of workers, from the first on, that host only servers.
	ServerWorkerCount int
	// ServerCoreCount, unless it is 0, is the number of cores that those workers leave to their servers alone.
	ServerCoreCount int
	// HasReverseProxy runs the servers without TLS, and answers every emulated TLS handshake at once.
	HasReverseProxy bool
	// StartTime is the start of the warmup on the calendar clock of worker 0.
	StartTime time.Time

	Index int
	// Executable is the meshrelay program.
	Executable string
	// OutputDirectory receives the part and the servers' logs.
	OutputDirectory string
	// DataDirectory holds the disks of servers and speakers, and is kept. If it is empty, a temporary
	// directory in OutputDirectory is used.
	DataDirectory string
	// Progress receives a line every few seconds.
	Progress io.Writer
	// Logger receives the records of attendees and speakers if it is enabled for debug records.
	Logger *slog.Logger
}

// computeRunID hashes everything on which workers must agree.
func (config *Config) computeRunID() (uint64, error) {
	encoded, err := json.Marshal([]any{config.Plan.Scenario, config.Settings, config.Hosts, config.ServerWorkerCount, config.HasReverseProxy, config.StartTime.UnixNano()})
	if err != nil {
		return 0, fmt.Errorf("encode run: %w", err)
	}
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:]), nil
}

func (config *Config) resolveAddresses(ctx context.Context) ([]netip.AddrPort, error) {
	resolved := make([]netip.AddrPort, len(config.Hosts))
	for index := range config.Hosts {
		address := config.Hosts[index].Address
		host, portText, err := net.SplitHostPort(address)
		if err != nil {
			host, portText = address, strconv.Itoa(DefaultPort)
		}
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil || port == 0 {
			return nil, fmt.Errorf("address of worker %d is %q, expected HOST or HOST:PORT", index, address)
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return nil, fmt.Errorf("resolve address of worker %d: %w", index, err)
		}
		resolved[index] = netip.AddrPortFrom(addresses[0].Unmap(), uint16(port))
	}
	return resolved, nil
}
