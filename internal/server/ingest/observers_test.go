package ingest_test

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/link/session"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/server/assignment"
	"example.com/meshrelay/internal/server/backbone"
	"example.com/meshrelay/internal/testbed/link"
)

type chunkID struct {
	stream  media.StreamID
	counter uint32
}

// sentFrame is a frame that a speaker numbered. Its capture time is on the test's clock.
type sentFrame struct {
	chunkID
	captureTime time.Duration
	isKey       bool
	bodies      [][]byte
	savedCount  int
	// isProvisional is true until a later start has sent the frame. Only then is it one of cluster.frames.
	isProvisional bool
}

type playedFrame struct {
	*sentFrame
	playTime time.Duration
}

func (publisher *testSpeaker) NoteFrameSent(_ clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte) {
	cluster := publisher.cluster
	sent := &sentFrame{chunkID: chunkID{stream, firstCounter}, captureTime: publisher.process.clock.GetElapsed(frame.CaptureTime), isKey: frame.IsKey, bodies: bodies}
	cluster.frames = append(cluster.frames, sent)
	for index, body := range bodies {
		cluster.sent[chunkID{stream, firstCounter + uint32(index)}] = sent
		cluster.traffic.publishedBytes[publisher.region] += len(body)
	}
}

func (publisher *testSpeaker) NoteProvisionalFrame(_ clock.Instant, stream media.StreamID, firstCounter uint32, frame *media.Frame, bodies [][]byte) {
	sent := &sentFrame{chunkID: chunkID{stream, firstCounter}, captureTime: publisher.process.clock.GetElapsed(frame.CaptureTime), isKey: frame.IsKey, isProvisional: true}
	for index, body := range bodies {
		sent.bodies = append(sent.bodies, bytes.Clone(body))
		publisher.cluster.sent[chunkID{stream, firstCounter + uint32(index)}] = sent
	}
}

func (publisher *testSpeaker) NoteEpochWithdrawn(epoch media.Epoch) {
	maps.DeleteFunc(publisher.cluster.sent, func(id chunkID, _ *sentFrame) bool { return id.stream.Epoch == epoch })
}

func (*testSpeaker) NoteAcknowledgment(clock.Instant, deployment.ServerID, media.StreamID, uint32, uint32) {
}

func (publisher *testSpeaker) NoteChunksSaved(_ clock.Instant, stream media.StreamID, firstCounter, endCounter uint32) {
	for counter := firstCounter; counter < endCounter && publisher.cluster.isChecked(); counter++ {
		sent := publisher.cluster.sent[chunkID{stream, counter}]
		if sent.savedCount++; sent.isProvisional {
			sent.isProvisional, publisher.cluster.frames = false, append(publisher.cluster.frames, sent)
		}
	}
}

func (publisher *testSpeaker) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	if !publisher.cluster.isChecked() {
		return
	}
	sent := publisher.cluster.sent[chunkID{frame.Stream, frame.FirstCounter}]
	if frame.Stream.Speaker == publisher.id || !slices.EqualFunc(sent.bodies, frame.Payloads, bytes.HasSuffix) {
		publisher.cluster.t.Errorf("speaker %d played %v counter %d, expected another speaker's unchanged frame", publisher.id, frame.Stream, frame.FirstCounter)
	}
	publisher.played = append(publisher.played, playedFrame{sent, publisher.scheduler.Now})
}
func (*testSpeaker) NoteAudioArrival(clock.Instant, media.StreamID, uint32) {}
func (*testSpeaker) SetReducedQuality(clock.Instant, bool)                  {}

// announcedFrame is what one server's manifests have said about a frame.
type announcedFrame struct {
	*sentFrame
	chunkCount int
	// channels are those that carried every announced chunk.
	channels media.ChannelSet
	// manifestTime is the manifest's capture time on the test's clock.
	manifestTime time.Duration
	// delay runs from the capture to the manifest with the last chunk.
	delay time.Duration
}

// cellRecorder is the ingest.Cells of one process.
type cellRecorder struct {
	cluster   *cluster
	server    *testServer
	region    clock.Region
	snapshots []*control.Snapshot
	announced map[chunkID]bool
	frames    map[*sentFrame]*announcedFrame
	lastEnd   clock.Instant
}

func newCellRecorder(cluster *cluster, server *testServer) *cellRecorder {
	return &cellRecorder{cluster: cluster, server: server, announced: map[chunkID]bool{}, frames: map[*sentFrame]*announcedFrame{}}
}

func (cells *cellRecorder) PublishRegionClock(region clock.Region) {
	if region.ID != cells.region.ID {
		cells.lastEnd = 0
	} else if step := (region.Offset - cells.region.Offset).Abs(); step > time.Millisecond {
		cells.cluster.t.Errorf("server %v stepped timeline %d by %v, expected at most 1ms", cells.server.id, region.ID, step)
	}
	cells.region = region
}

func (cells *cellRecorder) PublishControl(snapshot *control.Snapshot) {
	cells.snapshots = append(cells.snapshots, snapshot)
}

func (cells *cellRecorder) PublishBatch(batch *manifest.Batch) {
	if !cells.cluster.isChecked() {
		return
	}
	if batch.Manifest.ClockID != cells.region.ID || (cells.lastEnd != 0 && batch.Manifest.Start != cells.lastEnd) {
		cells.cluster.t.Errorf("server %v: manifest of clock %d starts at %d, expected clock %d and %d", cells.server.id, batch.Manifest.ClockID, batch.Manifest.Start, cells.region.ID, cells.lastEnd)
	}
	cells.lastEnd = batch.Manifest.End
	bodies := batch.Bodies
	for _, run := range batch.Manifest.Runs {
		for index := range run.GetChunkCount() {
			body := run.Data
			if run.Stream.Kind != media.Audio {
				body, bodies = bodies[0], bodies[1:]
			}
			cells.addChunk(&run, chunkID{run.Stream, run.FirstCounter + uint32(index)}, body)
		}
	}
}

func (cells *cellRecorder) addChunk(run *manifest.Run, id chunkID, body []byte) {
	cluster, sent := cells.cluster, cells.cluster.sent[id]
	if sent == nil || cells.announced[id] || !bytes.Equal(body, sent.bodies[id.counter-sent.counter]) {
		cluster.t.Fatalf("server %v announced %v again (%t) or with a wrong body", cells.server.id, id, cells.announced[id])
	}
	cells.announced[id] = true
	frame := cells.frames[sent]
	if frame == nil {
		frame = &announcedFrame{sentFrame: sent, channels: run.Channels, manifestTime: cells.server.process.clock.GetElapsed(cells.region.ToLocalTime(run.CaptureTime))}
		cells.frames[sent] = frame
	}
	frame.chunkCount, frame.channels, frame.delay = frame.chunkCount+1, frame.channels&run.Channels, cluster.Now-sent.captureTime
}

// getFrames returns the frames on channel, or the audio for 0, in the order of the manifests' times.
func (cells *cellRecorder) getFrames(channel media.ChannelSet) (frames []*announcedFrame) {
	for _, frame := range cells.frames {
		if frame.channels&channel != 0 || (channel == 0 && frame.stream.Kind == media.Audio) {
			frames = append(frames, frame)
		}
	}
	// Frames that a switch has postponed have one time, apart from the clocks' drift and rounding.
	slices.SortFunc(frames, func(left, right *announcedFrame) int {
		if left.stream == right.stream {
			return cmp.Compare(left.counter, right.counter)
		}
		return cmp.Or(cmp.Compare(left.manifestTime, right.manifestTime), media.CompareStreamIDs(left.stream, right.stream))
	})
	return frames
}

// getPlayableFrames returns the frames of channel that are complete and decodable, whatever their delay.
// A channel that the server took over from a sibling is decodable from its first frame.
func (cells *cellRecorder) getPlayableFrames(channel media.ChannelSet) (frames []*announcedFrame) {
	var next chunkID
	for index, frame := range cells.getFrames(channel) {
		isDecodable := frame.isKey || frame.chunkID == next || index == 0
		if isDecodable && frame.chunkCount == len(frame.bodies) && frame.delay < livechunk.GetMaxAge(frame.stream.Kind) {
			frames, next = append(frames, frame), chunkID{frame.stream, frame.counter + uint32(len(frame.bodies))}
		}
	}
	return frames
}

// delivery compares one server's manifests with what a speaker sent.
type delivery struct {
	sentCount, missedCount int
	// delays has the sorted delays of the playable frames.
	delays []time.Duration
}

func (result delivery) getPercentile(percent float64) time.Duration {
	if len(result.delays) == 0 {
		return 0
	}
	return result.delays[int(float64(len(result.delays)-1)*percent/100)]
}

// measureDelivery counts as missed the frames of id that were captured from start to end and were not
// playable within maxDelay on one of channels, or as audio for 0.
func (cells *cellRecorder) measureDelivery(id media.SpeakerID, channels media.ChannelSet, start, end, maxDelay time.Duration) (result delivery) {
	kind, delays := media.ThumbnailVideo, map[*sentFrame]time.Duration{}
	switch channels {
	case 0:
		kind = media.Audio
	case media.MainChannel:
		kind = media.MainVideo
	}
	for bit := range 8 {
		if channel := channels & (1 << bit); channel != 0 || (channels == 0 && bit == 0) {
			for _, frame := range cells.getPlayableFrames(channel) {
				delays[frame.sentFrame] = frame.delay
			}
		}
	}
	for _, sent := range cells.cluster.frames {
		if sent.stream.Speaker != id || sent.stream.Kind != kind || sent.captureTime < start || sent.captureTime >= end {
			continue
		}
		result.sentCount++
		delay, isPlayable := delays[sent]
		if isPlayable {
			result.delays = append(result.delays, delay)
		}
		if !isPlayable || delay > maxDelay {
			result.missedCount++
		}
	}
	slices.Sort(result.delays)
	return result
}

// direction is the traffic from one region to another.
type direction struct {
	wireBytes, firstCopyBytes, resentBytes, parityBytes int
	hasFirstCopy                                        map[chunkID]bool
	// unansweredCounts is the requests of the opposite direction minus the resends.
	unansweredCounts map[chunkID]int
}

// backboneObserver checks that each chunk crosses once, and the limits of parity and resends.
type backboneObserver struct {
	cluster        *cluster
	directions     map[[2]uint8]*direction
	publishedBytes map[int]int
}

func newBackboneObserver(cluster *cluster) *backboneObserver {
	return &backboneObserver{cluster: cluster, directions: map[[2]uint8]*direction{}, publishedBytes: map[int]int{}}
}

func (observer *backboneObserver) getDirection(from, to uint8) *direction {
	key := [2]uint8{from, to}
	if observer.directions[key] == nil {
		observer.directions[key] = &direction{hasFirstCopy: map[chunkID]bool{}, unansweredCounts: map[chunkID]int{}}
	}
	return observer.directions[key]
}

func (observer *backboneObserver) NotePacketSent(_ time.Duration, transfer *link.Transfer) {
	isBetweenServers := transfer.From.Role == link.Server && transfer.To.Role == link.Server
	if transfer.From.Region == transfer.To.Region || !isBetweenServers || !observer.cluster.isChecked() {
		return
	}
	plaintext, _ := session.PeekPlaintext(transfer.Data)
	traffic, message := observer.getDirection(transfer.From.Region, transfer.To.Region), backbone.InspectPacket(plaintext)
	traffic.wireBytes += transfer.WireBytes
	id, isAllowed := chunkID{message.Stream, message.FirstCounter}, true
	switch message.Kind {
	case backbone.FirstCopy:
		isAllowed, traffic.hasFirstCopy[id] = !traffic.hasFirstCopy[id], true
		traffic.firstCopyBytes += message.PayloadBytes
	case backbone.Resend:
		traffic.unansweredCounts[id]--
		isAllowed, traffic.resentBytes = traffic.unansweredCounts[id] >= 0, traffic.resentBytes+message.PayloadBytes
	case backbone.Parity:
		isAllowed, traffic.parityBytes = message.Count >= 2, traffic.parityBytes+message.PayloadBytes
	case backbone.Request:
		for offset := range uint32(message.Count) {
			observer.getDirection(transfer.To.Region, transfer.From.Region).unansweredCounts[chunkID{id.stream, id.counter + offset}]++
		}
	case backbone.Other:
	}
	if !isAllowed {
		observer.cluster.t.Errorf("region %d sent %+v, which is a second copy that nobody requested", transfer.From.Region, message)
	}
}
func (*backboneObserver) NotePacketReceived(time.Duration, *link.Transfer)      {}
func (*backboneObserver) NoteMessageWritten(time.Duration, *link.Transfer)      {}
func (*backboneObserver) NotePacketUndeliverable(time.Duration, *link.Transfer) {}
func (*backboneObserver) NoteSiteIngress(time.Duration, int, int)               {}

func (observer *backboneObserver) checkLimits() {
	if len(observer.cluster.frames) == 0 || !observer.cluster.isChecked() {
		return // The limits are about media. Tests without it fill the control log at once.
	}
	seconds := observer.cluster.Now.Seconds()
	for key, traffic := range observer.directions {
		if actual, limit := traffic.resentBytes+traffic.parityBytes, 0.15*float64(traffic.firstCopyBytes)+100_000/8*seconds; float64(actual) > limit {
			observer.cluster.t.Errorf("regions %v: parity and resends are %d bytes, expected at most %.0f", key, actual, limit)
		}
		if limit := 1.35*float64(observer.publishedBytes[int(key[0])]) + 200_000/8*seconds; float64(traffic.wireBytes) > limit {
			observer.cluster.t.Errorf("regions %v: wire bytes are %d, expected at most %.0f", key, traffic.wireBytes, limit)
		}
	}
}

func (cells *cellRecorder) PublishAssignments(*assignment.Table) {}

func (cells *cellRecorder) PublishMeetingLimit(float64) {}
