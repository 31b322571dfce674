package browsertest

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	tunnelDescriptorVariable = "MESHRELAY_TEST_TUNNEL_DESCRIPTOR"
	tunnelBufferBytes        = 8 << 20
	// maxMachineCount follows from the one byte of an address that holds the machine's index.
	maxMachineCount  = 256
	exchangePort     = 8000
	exchangeTimeout  = 3 * time.Minute
	clockSampleCount = 40
)

var (
	machineAddresses = flag.String("machines", "127.0.0.1:0", "UDP HOST:PORT of each machine of TestMeetingOnMachines, separated by commas")
	machineIndex     = flag.Int("machine", 0, "index of this machine in -machines")
)

// machineGroup joins the emulated internets of several machines through UDP tunnels. The first machine has serverAddress.
type machineGroup struct {
	t                                    *testing.T
	network                              *internet
	index, count                         int
	sentPacketCount, receivedPacketCount atomic.Int64
	exchangeCount                        int
}

// getMachineAddress returns the emulated address of the machine at index.
func getMachineAddress(index int) netip.Addr {
	if index == 0 {
		return serverAddress
	}
	return netip.AddrFrom4([4]byte{198, 18, byte(index), 1})
}

// joinMachineGroup is enterNamespace for a test on -machines. It returns nil outside the namespace.
func joinMachineGroup(t *testing.T) *machineGroup {
	t.Helper()
	addresses := strings.Split(*machineAddresses, ",")
	if *machineIndex < 0 || *machineIndex >= len(addresses) || len(addresses) > maxMachineCount {
		t.Fatalf("-machine is %d and -machines has %d addresses, expected an index into at most %d", *machineIndex, len(addresses), maxMachineCount)
	}
	endpoints := map[[3]byte]*net.UDPAddr{}
	for index, address := range addresses {
		endpoint, err := net.ResolveUDPAddr("udp4", address)
		testutil.CheckNoError(t, err)
		endpoints[[3]byte(getMachineAddress(index).AsSlice())], addresses[index] = endpoint, endpoint.String()
		if index == *machineIndex && os.Getenv(tunnelDescriptorVariable) == "" {
			t.Setenv(tunnelDescriptorVariable, fmt.Sprint(openInheritedSocket(t, endpoint)))
		}
	}
	*machineAddresses = strings.Join(addresses, ",") // The namespace reaches no DNS server.
	if !enterNamespace(t) {
		return nil
	}
	descriptor, err := strconv.Atoi(os.Getenv(tunnelDescriptorVariable))
	testutil.CheckNoError(t, err)
	inherited := os.NewFile(uintptr(descriptor), "tunnel")
	defer inherited.Close()
	tunnel, err := net.FilePacketConn(inherited)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = tunnel.Close() }) // This ends receivePackets.

	group := &machineGroup{t: t, index: *machineIndex, count: len(addresses)}
	group.network = &internet{t: t, address: getMachineAddress(group.index), sendRemote: func(packet []byte) {
		if endpoint := endpoints[[3]byte(packet[16:])]; endpoint != nil {
			group.sentPacketCount.Add(1)
			_, _ = tunnel.WriteTo(packet, endpoint) // A failure is packet loss.
		}
	}}
	group.network.connectNamespace()
	go group.receivePackets(tunnel)
	if group.index == 0 {
		group.serveExchanges()
	}
	waitUntil(t, func() error { return callFirstMachine("/time", nil, new(time.Time)) })
	return group
}

// openInheritedSocket returns the descriptor of a UDP socket at address, which child processes inherit.
func openInheritedSocket(t *testing.T, address *net.UDPAddr) int {
	t.Helper()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM, 0)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { testutil.CheckNoError(t, syscall.Close(descriptor)) })
	testutil.CheckNoError(t, syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_RCVBUF, tunnelBufferBytes))
	testutil.CheckNoError(t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Port: address.Port, Addr: [4]byte(address.IP.To4())}))
	return descriptor
}

func (group *machineGroup) receivePackets(tunnel net.PacketConn) {
	for buffer := make([]byte, 1<<16); ; {
		length, _, err := tunnel.ReadFrom(buffer)
		if err != nil {
			return
		}
		if length >= ipv4HeaderBytes {
			group.receivedPacketCount.Add(1)
			group.network.routePacket(delayedPacket{bytes.Clone(buffer[:length]), time.Now()})
		}
	}
}

// serveExchanges answers measureClockOffset and exchangeValues inside the emulated internet.
func (group *machineGroup) serveExchanges() {
	type exchange struct {
		values  []json.RawMessage
		pending sync.WaitGroup
	}
	var exchanges sync.Map
	routes := http.NewServeMux()
	// The client reports a failure to read or write a body.
	routes.HandleFunc("/time", func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(time.Now()) })
	for index := range group.count {
		routes.HandleFunc(fmt.Sprint("/exchanges/{number}/", index), func(writer http.ResponseWriter, request *http.Request) {
			created := &exchange{values: make([]json.RawMessage, group.count)}
			created.pending.Add(group.count)
			stored, _ := exchanges.LoadOrStore(request.PathValue("number"), created)
			current, _ := stored.(*exchange)
			current.values[index], _ = io.ReadAll(request.Body)
			current.pending.Done()
			current.pending.Wait()
			_ = json.NewEncoder(writer).Encode(current.values)
		})
	}
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(serverAddress, exchangePort)))
	testutil.CheckNoError(group.t, err)
	server := &http.Server{Handler: routes, ReadHeaderTimeout: exchangeTimeout}
	go func() { _ = server.Serve(listener) }() // It returns after Close.
	group.t.Cleanup(func() { testutil.CheckNoError(group.t, server.Close()) })
}

func callFirstMachine(path string, input, output any) error {
	body, err := json.Marshal(input)
	if err != nil {
		return err
	}
	client := http.Client{Timeout: exchangeTimeout}
	response, err := client.Post(fmt.Sprintf("http://%v:%d%s", serverAddress, exchangePort, path), "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(output)
}

// exchangeValues waits until every machine has made the same call, and returns their values by machine index.
func exchangeValues[T any](group *machineGroup, value T) (values []T) {
	group.t.Helper()
	group.exchangeCount++
	testutil.CheckNoError(group.t, callFirstMachine(fmt.Sprintf("/exchanges/%d/%d", group.exchangeCount, group.index), value, &values))
	return values
}

// measureClockOffset returns how far the first machine's clock is ahead, from the sample with the least round-trip time.
func (group *machineGroup) measureClockOffset() (offset, roundTripTime time.Duration) {
	group.t.Helper()
	roundTripTime = exchangeTimeout
	for range clockSampleCount {
		var remoteTime time.Time
		sendTime := time.Now()
		testutil.CheckNoError(group.t, callFirstMachine("/time", nil, &remoteTime))
		if elapsed := time.Since(sendTime); elapsed < roundTripTime {
			offset, roundTripTime = remoteTime.Sub(sendTime)-elapsed/2, elapsed
		}
	}
	return offset, roundTripTime
}

// watchLoad returns a function that describes the use of this machine's processors since this call.
func watchLoad(t *testing.T) (describeLoad func() string) {
	readTicks := func() (busy, idle, stolen float64) {
		text, err := os.ReadFile("/proc/stat")
		testutil.CheckNoError(t, err)
		var user, nice, system, ioWait, interrupt, softInterrupt float64
		_, err = fmt.Sscan(string(text), new(string), &user, &nice, &system, &idle, &ioWait, &interrupt, &softInterrupt, &stolen)
		testutil.CheckNoError(t, err)
		return user + nice + system + interrupt + softInterrupt, idle + ioWait, stolen
	}
	firstBusy, firstIdle, firstStolen := readTicks()
	getStallDuration := testutil.MeasureStalls(t)
	return func() string {
		busy, idle, stolen := readTicks()
		total := busy + idle + stolen - firstBusy - firstIdle - firstStolen
		return fmt.Sprintf("CPU %.0f%% busy, %.1f%% stolen, stalled for %v", 100*(busy-firstBusy)/total, 100*(stolen-firstStolen)/total, getStallDuration())
	}
}
