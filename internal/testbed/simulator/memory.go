package simulator

import (
	"example.com/meshrelay/internal/driver/hugepages"
	"example.com/meshrelay/internal/testbed/plan"
)

// A generous estimate of the heap, including garbage. Memory beyond it only has small pages.
const baseHeapBytes, heapBytesPerAttendee = 4 << 30, 1 << 20

// TuneMemory prepares the Go heap for one large run. It affects the whole process.
func TuneMemory(run *plan.Plan) {
	hugepages.ReserveHeap(baseHeapBytes + int64(len(run.Attendees))*heapBytesPerAttendee)
}
