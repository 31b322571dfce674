package httpapi

import (
	"context"
	"io"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
)

// unitBytes and the header of an HTTP/2 frame fill one TLS record. A full frame would need a second record and system call.
const unitBytes = 16<<10 - 9

var copyBuffers = sync.Pool{New: func() any { return new([unitBytes]byte) }}

// WorkQueue gives short units of work a lower priority than the process's other goroutines, which Go's scheduler cannot do.
// At most one unit per processor is runnable, and starts after the goroutines that are runnable already. With idle processors nothing waits. Without
// them the backlog forms here, and not in the run queue, which the media path shares.
type WorkQueue struct {
	// head has an element for each waiter that yields. A channel serves its senders in order.
	head   chan struct{}
	length atomic.Int64
}

// NewWorkQueue returns an empty queue.
func NewWorkQueue() *WorkQueue { return &WorkQueue{head: make(chan struct{}, runtime.GOMAXPROCS(0))} }

// WaitForProcessor returns when the caller may run a unit of about a millisecond or less, or with the error of ctx.
func (queue *WorkQueue) WaitForProcessor(ctx context.Context) error {
	queue.length.Add(1)
	defer queue.length.Add(-1)
	select {
	case queue.head <- struct{}{}:
		runtime.Gosched()
		<-queue.head
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetLength returns the number of waiting units.
func (queue *WorkQueue) GetLength() int { return int(queue.length.Load()) }

// ServeRequest makes a unit of the start of handler, and of each further write of its response.
func (queue *WorkQueue) ServeRequest(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	if queue.WaitForProcessor(request.Context()) != nil {
		panic(http.ErrAbortHandler) // A return would send an empty response with the status 200.
	}
	handler.ServeHTTP(&queuedWriter{ResponseWriter: writer, queue: queue, request: request}, request)
}

type queuedWriter struct {
	http.ResponseWriter
	queue      *WorkQueue
	request    *http.Request
	hasWritten bool
}

// Unwrap serves http.ResponseController.
func (writer *queuedWriter) Unwrap() http.ResponseWriter { return writer.ResponseWriter }

func (writer *queuedWriter) Write(data []byte) (int, error) {
	if writer.hasWritten {
		if err := writer.queue.WaitForProcessor(writer.request.Context()); err != nil {
			return 0, err
		}
	}
	writer.hasWritten = true
	return writer.ResponseWriter.Write(data)
}

// ReadFrom implements io.ReaderFrom, with writes of unitBytes.
func (writer *queuedWriter) ReadFrom(source io.Reader) (int64, error) {
	buffer, _ := copyBuffers.Get().(*[unitBytes]byte)
	defer copyBuffers.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{writer}, source, buffer[:])
}
