package checker_test

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
)

// The first bytes of the backbone's messages.
const (
	firstCopyType = 2
	resendType    = 3
	requestType   = 5
	parityType    = 6
)

var westServer = checker.Host{Role: checker.RoleServer, Region: 1}

// sealPlaintext returns a transport packet whose plaintext is readable.
func sealPlaintext(plaintext []byte) []byte {
	return slices.Concat([]byte{0xff, 0, 0, 0, 0, 0, 0, 0}, plaintext, make([]byte, 16))
}

func encodeMessages(messages ...wire.Message) []byte {
	plaintext := wire.AppendPacketHeader(nil, 0)
	for _, message := range messages {
		plaintext = message.AppendTo(plaintext)
	}
	return plaintext
}

// sendMessages delivers one packet of 1,000 wire bytes at once.
func (h *history) sendMessages(from, to checker.Host, messages ...wire.Message) {
	packet := sealPlaintext(encodeMessages(messages...))
	h.packetCount++
	binary.BigEndian.PutUint32(packet[4:], h.packetCount)
	if from.Role == checker.RoleServer && to.Role == checker.RoleAttendee {
		h.shard.NoteMessageWritten(from, to, packet)
	}
	h.shard.NotePacketSent(from, to, 1000, packet)
	h.shard.NotePacketArrived(from, to, packet)
}

// observeFrames calls handle at the capture of every frame.
func (h *history) observeFrames(handle func(frame *sentFrame)) {
	saveCorrectly := h.saveFrame
	h.saveFrame = func(frame *sentFrame) { saveCorrectly(frame); handle(frame) }
}

func buildManifest(frame *sentFrame) *manifest.Batch {
	captureTime := clock.Instant(frame.captureTime)
	builder := manifest.NewBuilder(captureTime, suite.Standard{}, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), 0, 1)
	builder.AddChunk(media.Chunk{Stream: frame.Stream, Counter: frame.FirstCounter, Body: frame.bodies[0]}, 0, captureTime)
	return builder.SealBatches(captureTime.Add(20 * time.Millisecond))[0]
}

type priorityCase struct {
	name                    string
	requestAge, rescueDelay time.Duration
	answer                  wire.Message
	isServed, isMisbehaving bool
	isRepeated, isBlocked   bool
	// video replaces a requested chunk.
	video wire.Message
	// hasNoEvidence leaves out the server's packet to the requester before the request.
	hasNoEvidence bool
	// hasSessionlessReply sends the requester a packet outside any session before the request.
	hasSessionlessReply bool
	// hasOutage ends an outage without a restart after the first request. The server then shows its session and the manifest again.
	hasOutage bool
	// isBlockedLater blocks the requester's connection after the request.
	isBlockedLater bool
	// isVideoQueued keeps the video in the TCP queue, and wasVideoQueued releases earlier video from it.
	isVideoQueued, wasVideoQueued bool
	isViolation                   bool
}

func (testCase *priorityCase) rescueVideo(h *history, seed, requester checker.Host) {
	if testCase.isBlockedLater {
		h.shard.NoteStreamBlocked(eastServer, requester)
	}
	video := sealPlaintext(encodeMessages(cmp.Or[wire.Message](testCase.video, wire.Chunk{Cause: wire.RequestCause})))
	if !testCase.wasVideoQueued {
		h.shard.NoteMessageWritten(eastServer, seed, video)
	}
	if !testCase.isVideoQueued {
		h.shard.NotePacketSent(eastServer, seed, 1000, video)
	}
}

func (testCase *priorityCase) endOutage(h *history, seed, requester checker.Host, frame *sentFrame) {
	if !testCase.hasOutage {
		return
	}
	h.shard.NoteServerOutage(checker.ServerOutage{Start: h.now, End: h.now})
	later := *frame
	later.captureTime += time.Second
	h.sendMessages(eastServer, requester, wire.Manifest{Cause: wire.SeedCause, Encoded: buildManifest(&later).Encoded})
	h.sendMessages(eastServer, seed, wire.Manifest{Cause: wire.SeedCause, Encoded: buildManifest(frame).Encoded})
}

// sendEvidence sends what the server tells requester before its request.
func (testCase priorityCase) sendEvidence(h *history, requester *viewer) {
	if !testCase.hasNoEvidence {
		h.sendMessages(eastServer, requester.host, wire.Status{ClockID: 1, Layout: stripe.Layout{ThumbnailCount: 1, MainCount: 1}})
	}
	if testCase.hasSessionlessReply {
		h.shard.NoteMessageWritten(eastServer, requester.host, make([]byte, 40))
	}
}

func TestRescuePriority(t *testing.T) {
	refusal := wire.Refusal{Reason: wire.OverBudget, RetryAfter: 20 * time.Millisecond, Stripes: stripe.GetMask(stripe.Base)}
	leaseRefusal := wire.Refusal{Reason: wire.OverBudget, RetryAfter: time.Second, Stripes: stripe.GetMask(stripe.Fallback)}
	const requestAge, rescueDelay = 300 * time.Millisecond, 100 * time.Millisecond
	testCases := []priorityCase{
		{name: "served", requestAge: requestAge, rescueDelay: rescueDelay, isServed: true},
		{name: "refused", requestAge: requestAge, rescueDelay: rescueDelay, answer: refusal, isViolation: true},
		{name: "refused, then served", requestAge: requestAge, rescueDelay: rescueDelay, answer: refusal, isServed: true, isViolation: true},
		{name: "served after a refused video lease", requestAge: requestAge, rescueDelay: rescueDelay, answer: leaseRefusal, isServed: true},
		{name: "ignored", requestAge: requestAge, rescueDelay: rescueDelay, isViolation: true},
		{name: "refused with no video rescue in 100 ms", requestAge: requestAge, rescueDelay: rescueDelay + step, answer: refusal},
		{name: "refused past the deadline", requestAge: 545 * time.Millisecond, rescueDelay: rescueDelay, answer: refusal},
		{name: "refused to a misbehaving attendee", requestAge: requestAge, rescueDelay: rescueDelay, answer: refusal, isMisbehaving: true},
		{name: "TCP window full", requestAge: requestAge, rescueDelay: rescueDelay, isBlocked: true},
		{name: "TCP window full after the request", requestAge: requestAge, rescueDelay: rescueDelay, isBlockedLater: true, isViolation: true},
		{name: "granted video waits for a TCP window", requestAge: requestAge, rescueDelay: rescueDelay, answer: refusal, isVideoQueued: true, isViolation: true},
		{name: "video granted earlier leaves a TCP queue", requestAge: requestAge, rescueDelay: rescueDelay, answer: refusal, wasVideoQueued: true},
		{name: "refused before a resend", requestAge: requestAge, rescueDelay: rescueDelay, answer: refusal, video: wire.Chunk{Cause: wire.ResendCause}, isViolation: true},
		{name: "ignored without a known session", requestAge: requestAge, rescueDelay: rescueDelay, hasNoEvidence: true},
		{name: "ignored after a sessionless reply", requestAge: requestAge, rescueDelay: rescueDelay, hasNoEvidence: true, hasSessionlessReply: true},
		{name: "refused without a known session", requestAge: requestAge, rescueDelay: rescueDelay, hasNoEvidence: true, answer: refusal, isViolation: true},
		{name: "second request ignored", requestAge: requestAge, rescueDelay: rescueDelay, isServed: true, isRepeated: true},
		{name: "second request ignored after an outage", requestAge: requestAge, rescueDelay: rescueDelay, isServed: true, hasOutage: true, isRepeated: true},
		{name: "hint of 19 ms", requestAge: requestAge, rescueDelay: time.Second, answer: wire.Refusal{RetryAfter: 19 * time.Millisecond}, isViolation: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newHistory(t, newPlan(), true)
			seed, requester := h.addViewer(), h.addViewer()
			requester.SetMisbehaving(testCase.isMisbehaving)
			h.observeFrames(func(frame *sentFrame) {
				if !isFaultyAudio(frame) {
					return
				}
				batch := buildManifest(frame)
				request := wire.ManifestRequest{Start: batch.Manifest.Start, End: batch.Manifest.End}
				h.sendMessages(eastServer, seed.host, wire.Manifest{Cause: wire.SeedCause, Encoded: batch.Encoded})
				testCase.sendEvidence(h, requester)
				h.scheduleTask(h.now+testCase.requestAge, func() {
					if h.sendMessages(requester.host, eastServer, request); testCase.answer != nil {
						h.sendMessages(eastServer, requester.host, testCase.answer)
					}
					if testCase.isServed {
						h.sendMessages(eastServer, requester.host, wire.Manifest{Cause: wire.RequestCause, Encoded: batch.Encoded})
					}
					if testCase.isBlocked {
						h.shard.NoteStreamBlocked(eastServer, requester.host)
					}
					testCase.endOutage(h, seed.host, requester.host, frame)
					if testCase.isRepeated {
						h.sendMessages(requester.host, eastServer, request)
					}
				})
				h.scheduleTask(h.now+testCase.requestAge+testCase.rescueDelay, func() {
					testCase.rescueVideo(h, seed.host, requester.host)
				})
			})
			checkViolations(t, h.evaluateRun(), expectIf(testCase.isViolation, checker.RescuePriority)...)
		})
	}
}

func expectIf(isExpected bool, violation checker.Violation) []checker.Violation {
	if isExpected {
		return []checker.Violation{violation}
	}
	return nil
}

func TestRetryHintOnSockets(t *testing.T) {
	for _, hint := range []time.Duration{19 * time.Millisecond, 20 * time.Millisecond} {
		h := newHistory(t, newPlan(), false)
		aead, nonce := h.addViewer().WrapSuite(suite.Standard{}).NewAEAD([32]byte{1}), make([]byte, 12)
		if _, err := aead.Open(nil, nonce, aead.Seal(nil, nonce, encodeMessages(wire.Refusal{RetryAfter: hint}), nil), nil); err != nil {
			t.Fatal(err)
		}
		checkViolations(t, h.evaluateRun(), expectIf(hint < 20*time.Millisecond, checker.RescuePriority)...)
	}
}

func (h *history) sendOverBackbone(messageType byte, frame *sentFrame) {
	chunks := livechunk.Range{Stream: frame.Stream, FirstCounter: frame.FirstCounter, Count: 1}
	switch messageType {
	case requestType:
		h.shard.NotePacketSent(westServer, eastServer, 100, sealPlaintext(livechunk.AppendRange([]byte{messageType}, chunks)))
	case parityType:
		chunks.Count = 2
		h.shard.NotePacketSent(eastServer, westServer, 100, sealPlaintext(slices.Concat(livechunk.AppendRange([]byte{messageType, 1}, chunks), []byte{0, 0}, frame.bodies[0])))
	default:
		chunk := livechunk.Chunk{Chunk: media.Chunk{Stream: frame.Stream, Counter: frame.FirstCounter, Body: frame.bodies[0]}}
		// Each copy comes from another server, in a shard of its own.
		sender := checker.Host{Role: checker.RoleServer, Index: int32(len(h.shards) % 3)}
		shard := h.shard
		if isFaultyAudio(frame) {
			shard = h.addShard(true)
		}
		shard.NotePacketSent(sender, westServer, 100, sealPlaintext(livechunk.AppendChunk([]byte{messageType}, &chunk, 0)))
	}
}

func TestBackboneCopies(t *testing.T) {
	testCases := []struct {
		name string
		// once follows the first copy of one chunk, and always follows that of every video chunk.
		once, always []byte
		isViolation  bool
	}{
		{name: "one copy"},
		{name: "resend after a loss report", once: []byte{requestType, resendType}},
		{name: "second server forwards too", once: []byte{firstCopyType}, isViolation: true},
		{name: "second server forwards after a loss report", once: []byte{requestType, firstCopyType}, isViolation: true},
		{name: "resend without a loss report", once: []byte{resendType}, isViolation: true},
		{name: "two resends for one loss report", once: []byte{requestType, resendType, resendType}, isViolation: true},
		{name: "100% parity", always: []byte{parityType}, isViolation: true},
		{name: "100% requested resends", always: []byte{requestType, resendType}, isViolation: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			h := newHistory(t, newPlan(), true)
			h.observeFrames(func(frame *sentFrame) {
				if frame.Stream.Speaker != 1 {
					return
				}
				messageTypes := []byte{firstCopyType}
				if isFaultyAudio(frame) {
					messageTypes = append(messageTypes, testCase.once...)
				} else if frame.Stream.Kind != media.Audio {
					messageTypes = append(messageTypes, testCase.always...)
				}
				for _, messageType := range messageTypes {
					h.sendOverBackbone(messageType, frame)
				}
			})
			checkViolations(t, h.evaluateRun(), expectIf(testCase.isViolation, checker.BackboneDuplicate)...)
		})
	}
}

func TestFiguresFromMessages(t *testing.T) {
	h := newHistory(t, newPlan(), true)
	first, second, departed := h.addViewer(), h.addViewer(), h.addViewerTo(h.shard, checker.Host{}, plan.NoSite)
	h.scheduleTask(12*time.Second, func() {
		for _, cause := range []wire.Cause{wire.SeedCause, wire.SeedCause, wire.SeedCause, wire.RequestCause, wire.ResendCause, wire.ServerFedCause} {
			h.sendMessages(eastServer, first.host, wire.Chunk{Cause: cause, Body: []byte{1}})
		}
		h.sendMessages(eastServer, first.host, wire.Status{Layout: stripe.Layout{ThumbnailCount: 1, MainCount: 2}})
		h.sendMessages(first.host, eastServer, wire.ChunkRequest{Key: 1})
		h.sendMessages(first.host, eastServer, wire.ChunkRequest{Key: 2})
		h.sendMessages(second.host, eastServer, wire.ManifestRequest{})
		// Of four requests to neighbors, one is served, two are refused and one finds nobody.
		h.sendMessages(first.host, second.host, wire.ChunkRequest{Key: 1}, wire.ChunkRequest{Key: 2}, wire.ChunkRequest{Key: 3})
		h.sendMessages(second.host, first.host, wire.Chunk{Cause: wire.RequestCause, Key: 1}, wire.Refusal{Key: 2, RetryAfter: time.Second})
		packet := sealPlaintext(encodeMessages(wire.ChunkRequest{Key: 4}))
		h.shard.NotePacketSent(first.host, departed.host, 100, packet)
		h.shard.NotePacketUndeliverable(first.host, departed.host, packet)
	})
	// The server leases the even stripe from 14 s to 15.5 s. The odd one comes from a neighbor throughout,
	// and so do some chunks of the even one.
	var leasePacketCount float64
	h.observeFrames(func(frame *sentFrame) {
		for counter := frame.FirstCounter; frame.Stream.Speaker == 1 && frame.Stream.Kind == media.MainVideo && counter < frame.getEndCounter(); counter++ {
			chunk := wire.Chunk{Key: media.NewChunkKey(frame.Stream, counter)}
			if counter%2 == 0 && counter%10 != 0 && frame.isCapturedIn(media.MainVideo, 14*time.Second, 1500*time.Millisecond) {
				chunk.Cause, leasePacketCount = wire.LeaseCause, leasePacketCount+1
				h.sendMessages(eastServer, first.host, chunk)
			} else {
				h.sendMessages(second.host, first.host, chunk)
			}
		}
	})
	result := h.evaluateRun()
	checkViolations(t, result)
	total := result.Total
	packetShare := 1000 / float64(total.DeliveredBytes)
	checkFigure(t, "seeds", total.EgressByCause.Seeds, 3*packetShare, 0)
	checkFigure(t, "rescues", total.EgressByCause.Rescues, 2*packetShare, 0)
	checkFigure(t, "leases", total.EgressByCause.Leases, leasePacketCount*packetShare, 0)
	checkFigure(t, "server_fed", total.EgressByCause.ServerFed, packetShare, 0)
	checkFigure(t, "control", total.EgressByCause.Control, packetShare, 0)
	checkFigure(t, "stale_request_share", total.StaleRequestShare, 0.75, 0)
	checkFigure(t, "max_starving_count", total.MaxStarvingCount, 2, 0)
	checkFigure(t, "merge_p99_ms", total.MergeP99, 1500, 50)
}
