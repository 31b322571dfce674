package native

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// guardedDescriptor is a descriptor that nobody can use after closeDescriptor, when its number may name another file. An os.File
// does the same through three further objects, each a cache miss for every read and write.
type guardedDescriptor struct {
	mutex    sync.RWMutex
	number   int32
	isClosed bool
}

// descriptorOwner is the part of syscall.RawConn that needs no poller. call must not block.
type descriptorOwner interface {
	Control(call func(descriptor uintptr)) error
}

// Control implements descriptorOwner.
func (guarded *guardedDescriptor) Control(call func(descriptor uintptr)) error {
	guarded.mutex.RLock()
	defer guarded.mutex.RUnlock()
	if guarded.isClosed {
		return os.ErrClosed
	}
	call(uintptr(guarded.number))
	return nil
}

func (guarded *guardedDescriptor) closeDescriptor() error {
	guarded.mutex.Lock()
	defer guarded.mutex.Unlock()
	if guarded.isClosed {
		return os.ErrClosed
	}
	guarded.isClosed = true
	return unix.Close(int(guarded.number))
}
