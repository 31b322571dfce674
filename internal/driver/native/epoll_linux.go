package native

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// epoll is an instance of epoll(7). Only one goroutine at a time may read its events.
type epoll struct {
	*os.File
	descriptor int
	raw        syscall.RawConn
	events     [streamEventCount]unix.EpollEvent
	eventCount int
	// boundFetchEvents is the method value of fetchEvents, which would be allocated on each use.
	boundFetchEvents func(descriptor uintptr)
}

// newEpoll returns an empty instance. With isWaitable it supports waitForEvents, and each of its events wakes a thread of the runtime.
func newEpoll(isWaitable bool) (*epoll, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(descriptor, isWaitable); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	created := &epoll{File: os.NewFile(uintptr(descriptor), "epoll"), descriptor: descriptor}
	created.raw, _ = created.SyscallConn() // It fails only for a nil file.
	created.boundFetchEvents = created.fetchEvents
	return created, nil
}

// changeWatch is epoll_ctl(2) for socket. Events then carry its descriptor.
func (instance *epoll) changeWatch(operation int, socket descriptorOwner, events uint32) error {
	err := os.ErrClosed
	_ = instance.raw.Control(func(own uintptr) {
		_ = socket.Control(func(descriptor uintptr) {
			err = unix.EpollCtl(int(own), operation, int(descriptor), &unix.EpollEvent{Events: events, Fd: int32(descriptor)})
		})
	})
	return err
}

func (instance *epoll) fetchEvents(descriptor uintptr) {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, descriptor, uintptr(unsafe.Pointer(&instance.events)), streamEventCount, 0, 0, 0)
	if instance.eventCount = 0; errno == 0 {
		instance.eventCount = int(count)
	}
}

// readEvents does not block. The result is valid until its next call.
func (instance *epoll) readEvents() []unix.EpollEvent {
	if instance.raw.Control(instance.boundFetchEvents) != nil {
		return nil
	}
	return instance.events[:instance.eventCount]
}

// waitForEvents blocks until it has discarded an event, or the instance is closed.
func (instance *epoll) waitForEvents() error {
	return instance.raw.Read(func(descriptor uintptr) bool {
		instance.fetchEvents(descriptor)
		return instance.eventCount > 0
	})
}
