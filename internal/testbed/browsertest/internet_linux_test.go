package browsertest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	// routerRules make a router that admits only the replies to what its LAN has sent. The argument holds flags of the NAT.
	routerRules = `table ip home {
	chain translate { type nat hook postrouting priority srcnat; oifname "wan" masquerade %s; }
	chain protect { type filter hook input priority filter; iifname "wan" drop; }
}`
	// internetPrefix contains the addresses of all machines of a machineGroup.
	internetPrefix    = "198.0.0.0/10"
	serverAccessDelay = 2 * time.Millisecond
	delayLineLength   = 4096
	ipv4HeaderBytes   = 20
)

// serverAddress is the test's own address on the internet. Routers have the following ones.
var serverAddress = netip.MustParseAddr("198.51.100.1")

// namespace is a network namespace, named by the ID of a process in it.
type namespace int

func createNamespace(t *testing.T) namespace {
	t.Helper()
	holder := exec.CommandContext(t.Context(), "sleep", "infinity")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	testutil.CheckNoError(t, holder.Start())
	t.Cleanup(func() { _ = holder.Wait() }) // The end of the context has killed it.
	return namespace(holder.Process.Pid)
}

func (target namespace) getCommandPrefix(t *testing.T) []string {
	return []string{testutil.FindProgram(t, "nsenter"), "--net", "--target", fmt.Sprint(target)}
}

func (target namespace) runProgram(t *testing.T, input, program string, arguments ...string) {
	t.Helper()
	arguments = slices.Concat(target.getCommandPrefix(t), []string{testutil.FindProgram(t, program)}, arguments)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%q with the input %q: %v: %s", arguments, input, err, output)
	}
}

// startBrowser starts Chromium in the namespace.
func (target namespace) startBrowser(t *testing.T, options ...chromedp.ExecAllocatorOption) *browser {
	t.Helper()
	return startBrowser(t, append(slices.Clip(options), runAsUser(t, target.getCommandPrefix(t)...))...)
}

// runAsUser starts Chromium through the command prefix, as a process group of its own and as an ordinary user. As the root of a user
// namespace it would lower the priority of a new renderer, and fail to raise it again.
func runAsUser(t *testing.T, prefix ...string) chromedp.ExecAllocatorOption {
	t.Helper()
	prefix = append(prefix, testutil.FindProgram(t, "unshare"), "--map-user=1000", "--map-group=1000")
	return chromedp.ModifyCmdFunc(func(command *exec.Cmd) {
		command.Path, command.Args = prefix[0], slices.Concat(prefix, command.Args)
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	})
}

// signalProcesses sends signal to every process of a browser that namespace.startBrowser has started.
func (browser *browser) signalProcesses(signal syscall.Signal) {
	browser.t.Helper()
	testutil.CheckNoError(browser.t, syscall.Kill(-chromedp.FromContext(browser.ctx).Browser.Process().Pid, signal))
}

// internet forwards IP packets between TUN devices with delay and loss, because not every kernel has netem.
type internet struct {
	t         *testing.T
	lossShare float64
	// address is that of the test's own namespace. The ports' addresses differ from it in the last byte.
	address netip.Addr
	// sendRemote takes the packets for other prefixes.
	sendRemote func(packet []byte)
	// ports is indexed by the last byte of the address.
	ports     [256]atomic.Pointer[internetPort]
	portCount int
}

// internetPort is the access link of one address.
type internetPort struct {
	device *os.File
	// delay and lossShare apply in each direction.
	delay     time.Duration
	lossShare float64
	downlink  chan delayedPacket
	sentBytes atomic.Int64
}

type delayedPacket struct {
	data    []byte
	dueTime time.Time
}

// startInternet connects the namespace of enterNamespace at serverAddress. Each packet is lost with the probability lossShare.
func startInternet(t *testing.T, lossShare float64) *internet {
	t.Helper()
	network := &internet{t: t, lossShare: lossShare, address: serverAddress, sendRemote: func([]byte) {}}
	network.connectNamespace()
	return network
}

func (network *internet) connectNamespace() {
	network.t.Helper()
	network.addPort("internet", serverAccessDelay, 0)
	testutil.RunIPCommands(network.t, fmt.Sprint("link set internet up txqueuelen ", delayLineLength),
		fmt.Sprintf("address add %v/24 dev internet", network.address), "route add default dev internet")
}

// addPort creates the device deviceName for the next address.
func (network *internet) addPort(deviceName string, delay time.Duration, lossShare float64) *internetPort {
	t := network.t
	t.Helper()
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		testutil.SkipOutsideCI(t, "/dev/net/tun: "+err.Error())
	}
	request, err := unix.NewIfreq(deviceName)
	testutil.CheckNoError(t, err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	testutil.CheckNoError(t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
	port := &internetPort{device: os.NewFile(uintptr(descriptor), deviceName), delay: delay, lossShare: lossShare, downlink: make(chan delayedPacket, delayLineLength)}
	t.Cleanup(func() { _ = port.device.Close() }) // This ends readPackets.
	network.portCount++
	network.ports[network.portCount].Store(port)
	uplink := make(chan delayedPacket, delayLineLength)
	go network.readPackets(port, uplink)
	go network.runDelayLine(uplink, network.routePacket)
	go network.runDelayLine(port.downlink, func(packet delayedPacket) {
		if rand.Float64() >= port.lossShare {
			_, _ = port.device.Write(packet.data) // A failure is packet loss.
		}
	})
	return port
}

func (network *internet) readPackets(port *internetPort, uplink chan<- delayedPacket) {
	for buffer := make([]byte, 1<<16); ; {
		length, err := port.device.Read(buffer)
		if err != nil {
			return
		}
		port.sentBytes.Add(int64(length))
		if length >= ipv4HeaderBytes && buffer[0]>>4 == 4 && rand.Float64() >= network.lossShare+port.lossShare {
			enqueuePacket(uplink, delayedPacket{bytes.Clone(buffer[:length]), time.Now().Add(port.delay)})
		}
	}
}

// routePacket drops a packet for an address that no port has.
func (network *internet) routePacket(packet delayedPacket) {
	destination := packet.data[16:ipv4HeaderBytes]
	if !bytes.HasPrefix(destination, network.address.AsSlice()[:3]) {
		network.sendRemote(packet.data)
	} else if port := network.ports[destination[3]].Load(); port != nil {
		enqueuePacket(port.downlink, delayedPacket{packet.data, packet.dueTime.Add(port.delay)})
	}
}

func enqueuePacket(line chan<- delayedPacket, packet delayedPacket) {
	select {
	case line <- packet:
	default:
	}
}

func (network *internet) runDelayLine(line <-chan delayedPacket, handlePacket func(delayedPacket)) {
	for done := network.t.Context().Done(); ; {
		select {
		case packet := <-line:
			time.Sleep(time.Until(packet.dueTime))
			handlePacket(packet)
		case <-done:
			return
		}
	}
}

// routerSpec describes the connection of a home or an office.
type routerSpec struct {
	delay          time.Duration
	lossShare      float64
	uplinkMbps     int
	isSymmetricNAT bool
}

// router is the kernel's NAT in front of one LAN.
type router struct {
	t         *testing.T
	namespace namespace
	port      *internetPort
	// number is the last byte of its public address, and the third of its private ones.
	number      int
	laptopCount int
}

func (network *internet) addRouter(spec routerSpec) *router {
	t := network.t
	t.Helper()
	added := &router{t: t, namespace: createNamespace(t), port: network.addPort("wan", spec.delay, spec.lossShare), number: network.portCount}
	testutil.RunIPCommands(t, fmt.Sprint("link set wan netns ", added.namespace))
	address := network.address.As4()
	address[3] = byte(added.number)
	added.namespace.runProgram(t, fmt.Sprintf(`link set wan up
		address add %[3]v/24 dev wan
		route add `+internetPrefix+` dev wan
		link add lan address %[2]s up type bridge mcast_snooping 0
		address add 192.168.%[1]d.1/24 dev lan`, added.number, testutil.BridgeAddress, netip.AddrFrom4(address)), "ip", "-batch", "-")
	added.namespace.runProgram(t, fmt.Sprintf("qdisc add dev wan root tbf rate %dmbit burst 3000 latency 100ms\n", spec.uplinkMbps), "tc", "-batch", "-")
	natFlags := ""
	if spec.isSymmetricNAT {
		natFlags = "fully-random"
	}
	added.namespace.runProgram(t, fmt.Sprintf(routerRules, natFlags), "nft", "-f", "-")
	added.namespace.runProgram(t, "1", "tee", "/proc/sys/net/ipv4/ip_forward")
	return added
}

// addLaptop returns a new namespace on the router's LAN.
func (router *router) addLaptop() namespace {
	router.t.Helper()
	laptop := createNamespace(router.t)
	router.connectLaptop(laptop)
	return laptop
}

// connectLaptop gives laptop, which has no connection, the device "wifi" on the router's LAN.
func (router *router) connectLaptop(laptop namespace) {
	router.t.Helper()
	router.laptopCount++
	router.namespace.runProgram(router.t, fmt.Sprintf("link add port%d up master lan type veth peer name wifi netns %d\n", router.laptopCount, laptop), "ip", "-batch", "-")
	// Chromium aborts its requests when an address or a carrier appears. So there is no IPv6, and "show" completes the change of state.
	laptop.runProgram(router.t, fmt.Sprintf(`link set lo up
		link set wifi addrgenmode none
		link set wifi up
		link show wifi
		address add 192.168.%d.%d/24 dev wifi
		route add default via 192.168.%[1]d.1`, router.number, 1+router.laptopCount), "ip", "-batch", "-")
}
