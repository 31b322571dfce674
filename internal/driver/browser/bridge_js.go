package browser

import (
	"unsafe"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/link/datachannel"
)

// The calls for each message and timer bypass syscall/js, which allocates a finalizer for every JavaScript value and runs Go's
// scheduler after every callback. internal/app/web/assets/module_bridge.js is the other end.

var (
	// runningHosts has the hosts that have not stopped, by ID.
	runningHosts = map[uint32]*Host{}
	lastHostID   uint32
	// activeChannels is the result of NewChannels, of which an instance of the module has one.
	activeChannels *Channels
	// messageBuffer is one byte longer than the longest valid message, so one that was truncated to fit stays invalid.
	messageBuffer [datachannel.HeaderBytes + node.MaxPacketBytes + 1]byte
)

// readPageClock returns performance.now().
//
//go:wasmimport meshrelay readClock
func readPageClock() float64

// setTimer replaces the host's pending call of handleTimer.
//
//go:wasmimport meshrelay setTimer
func setTimer(hostID uint32, delayMilliseconds int32)

//go:wasmimport meshrelay sendMessage
//go:noescape
func sendChannelMessage(associationID uint32, data unsafe.Pointer, byteCount uint32)

//go:wasmimport meshrelay getBufferedAmount
func getBufferedAmount(associationID uint32) uint32

//go:wasmexport getMessageBuffer
func getMessageBuffer() unsafe.Pointer { return unsafe.Pointer(&messageBuffer) }

//go:wasmexport getMessageCapacity
func getMessageCapacity() uint32 { return uint32(len(messageBuffer)) }

// handleChannelMessage takes the first byteCount bytes of messageBuffer.
//
//go:wasmexport handleChannelMessage
func handleChannelMessage(associationID, byteCount uint32) {
	activeChannels.host.Call(func(now clock.Instant) {
		activeChannels.Events.HandleAssociationMessage(now, datachannel.AssociationID(associationID), messageBuffer[:byteCount])
	})
}

//go:wasmexport handleTimer
func handleTimer(hostID uint32) {
	if host := runningHosts[hostID]; host != nil {
		host.handleTimeout()
	}
}
