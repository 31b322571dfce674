package gateway

import (
	"crypto/rand"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
)

// LocalPublisher is a live publisher inside this process. It replaces a WHIP session, and is replaced by one.
type LocalPublisher struct {
	ingest    *Ingest
	session   *session
	isStarted bool
}

// NewLocalPublisher returns a publisher for an encoder that has just connected. The caller calls Close.
func (ingest *Ingest) NewLocalPublisher() *LocalPublisher {
	created := &session{
		gateway: ingest.gateway, id: rand.Text(), isPublisher: true, connected: make(chan struct{}), closed: make(chan struct{}),
		publisherNumber: ingest.publisherCount.Add(1),
	}
	close(created.connected)
	return &LocalPublisher{ingest: ingest, session: created}
}

// ReadClock returns the time on the clock of the frames.
func (ingest *Ingest) ReadClock() clock.Instant { return ingest.gateway.config.ReadClock() }

// CallReceiver runs operation unless the session has been replaced. An error of operation is a refusal, which ends the session.
// The first call replaces the current publisher, or ends the session if that has connected later. The caller serializes the calls.
func (publisher *LocalPublisher) CallReceiver(operation func(now clock.Instant, receiver *rtpinput.Receiver) error) {
	if !publisher.isStarted {
		publisher.isStarted = true
		publisher.ingest.replaceSession(publisher.session, rtpinput.Publisher{IsTranscoded: true})
	}
	publisher.ingest.callReceiver(publisher.session, func(now clock.Instant) error { return operation(now, publisher.ingest.receiver) })
}

// IsClosed reports whether the session has ended.
func (publisher *LocalPublisher) IsClosed() bool { return isChannelClosed(publisher.session.closed) }

// Close ends the session. It is idempotent.
func (publisher *LocalPublisher) Close() { publisher.session.close() }
