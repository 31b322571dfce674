//go:build linux

package worker

// backgroundBatchCount bounds the datagrams that wait for a background sender. Beyond it, the loop waits.
const backgroundBatchCount = 64

// sender collects one loop's datagrams and sends them in order.
type sender struct {
	*batch
	// filled and emptied connect a goroutine that makes the system calls. They are nil if the loop does.
	filled, emptied chan *batch
}

// newSender returns a sender with a goroutine of its own if isInBackground. That costs a wakeup for
// each flush, and pays off in a loop that is its machine's bottleneck.
func newSender(isInBackground bool) *sender {
	created := &sender{batch: newBatch()}
	if !isInBackground {
		return created
	}
	created.filled, created.emptied = make(chan *batch, backgroundBatchCount+1), make(chan *batch, backgroundBatchCount+1)
	for range backgroundBatchCount {
		created.emptied <- newBatch()
	}
	go func() {
		for filled := range created.filled {
			filled.sendDatagrams()
			created.emptied <- filled
		}
	}()
	return created
}

// getBuffer returns the empty buffer in which the caller builds the argument of addDatagram.
func (sender *sender) getBuffer() []byte {
	if sender.count == batchLength {
		sender.flushDatagrams()
	}
	return sender.buffers[sender.count][:0]
}

func (sender *sender) flushDatagrams() {
	if sender.filled == nil {
		sender.sendDatagrams()
	} else if sender.count > 0 {
		sender.filled <- sender.batch
		sender.batch = <-sender.emptied
	}
}

// drainDatagrams returns when every datagram has been sent.
func (sender *sender) drainDatagrams() {
	sender.flushDatagrams()
	if sender.filled == nil || len(sender.emptied) == backgroundBatchCount {
		return
	}
	var idle [backgroundBatchCount]*batch
	for index := range idle {
		idle[index] = <-sender.emptied
	}
	for _, emptied := range idle {
		sender.emptied <- emptied
	}
}
