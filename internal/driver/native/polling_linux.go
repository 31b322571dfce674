package native

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minPolledBufferBytes holds the packets of one poll interval of 4 ms at 2 Gbit/s.
	minPolledBufferBytes = 2 << 20
	// The operations of futex(2), with FUTEX_PRIVATE_FLAG.
	futexWait, futexWake = 128, 129
)

// futexReceiver is the polledReceiver of a batchIO.
type futexReceiver struct {
	*batchReceiver
	// isInterrupted is the futex word: 0 or 1.
	isInterrupted atomic.Uint32
}

func (batch *batchIO) EnablePacketAges() bool {
	return unix.SetsockoptInt(int(batch.descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) == nil
}

func (batch *batchIO) enablePolling() polledReceiver {
	descriptor := int(batch.descriptor)
	if bufferBytes, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF); err != nil || bufferBytes < minPolledBufferBytes {
		return nil
	}
	if !batch.EnablePacketAges() || batch.poller.Close() != nil {
		return nil
	}
	return &futexReceiver{batchReceiver: batch.batchReceiver}
}

func (receiver *futexReceiver) receiveBatch(current *poll) {
	batch := receiver.readBatch()
	if batch == nil {
		return
	}
	defer receiveBatches.putValue(batch)
	if batch.messageCount == receiveMessageCount {
		current.isFull.Store(true)
	}
	current.handlePackets(batch.packets)
}

// sleepUntilPoll bypasses the scheduler, so its end wakes this thread alone. The signal with which the
// runtime preempts a goroutine interrupts it, so it delays no garbage collection.
func (receiver *futexReceiver) sleepUntilPoll(duration time.Duration) {
	timeout := unix.NsecToTimespec(duration.Nanoseconds())
	_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&receiver.isInterrupted)), futexWait, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0)
	receiver.isInterrupted.Store(0)
}

func (receiver *futexReceiver) interruptSleep() {
	if receiver.isInterrupted.Swap(1) == 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&receiver.isInterrupted)), futexWake, 1)
	}
}
