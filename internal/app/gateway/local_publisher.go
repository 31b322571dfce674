package gateway

import (
	"crypto/rand"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
)

// LocalPublisher is a live publisher inside this process. It replaces a WHIP session, and is replaced by one.
type LocalPublisher struct {
	ingest  *Ingest
	session *session
}

// OpenLocalPublisher ends the current publisher's session. The caller calls Close.
func (ingest *Ingest) OpenLocalPublisher() LocalPublisher {
	opened := &session{gateway: ingest.gateway, id: rand.Text(), isPublisher: true, connected: make(chan struct{}), closed: make(chan struct{})}
	close(opened.connected)
	ingest.addSession(opened, rtpinput.Publisher{})
	ingest.replaceSession(opened, rtpinput.Publisher{})
	return LocalPublisher{ingest, opened}
}

// CallReceiver runs operation unless the session has been replaced. An error of operation is a refusal, which ends the session.
func (publisher LocalPublisher) CallReceiver(operation func(now clock.Instant, receiver *rtpinput.Receiver) error) {
	publisher.ingest.callReceiver(publisher.session, func(now clock.Instant) error { return operation(now, publisher.ingest.receiver) })
}

// IsClosed reports whether the session has ended.
func (publisher LocalPublisher) IsClosed() bool { return isChannelClosed(publisher.session.closed) }

// Close ends the session. It is idempotent.
func (publisher LocalPublisher) Close() { publisher.session.close() }
