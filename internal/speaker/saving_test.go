package speaker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/epochlog"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (fixture *fixture) setServersSilent(isSilent bool) {
	for _, server := range fixture.servers {
		server.isSilent = isSilent
	}
}

func (fixture *fixture) listSpooledChunks(t *testing.T) (chunks []media.Chunk) {
	for name, data := range fixture.disk.TakeSnapshot() {
		if strings.HasPrefix(name, epochlog.FileNamePrefix) {
			continue
		}
		contents, err := segment.ScanFile(data)
		testutil.CheckNoError(t, err)
		chunks = append(chunks, contents.Chunks...)
	}
	return chunks
}

func TestFirstFrameWithoutAServerIsSpooledWithin150Milliseconds(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.setServersSilent(true)
	frame := media.Frame{Kind: media.Audio, CaptureTime: fixture.Now, Payload: make([]byte, 100)}
	testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
	fixture.RunFor(150 * time.Millisecond)
	if count := len(fixture.listSpooledChunks(t)); count != 1 {
		t.Errorf("the spool's files have %d chunks, expected 1", count)
	}
}

func TestFirstFrameIsSpooledWithin150MillisecondsIfNoServerConfirmsTheEpoch(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.publishKeyFrame(media.Audio, 0)
	fixture.ScheduleAfter(90*time.Millisecond, func() { fixture.setServersSilent(true) })
	fixture.RunFor(150 * time.Millisecond)
	if count := len(fixture.listSpooledChunks(t)); count != 1 || len(fixture.numbered) != 0 {
		t.Errorf("the spool's files have %d chunks and %d frames are numbered, expected 1 and 0", count, len(fixture.numbered))
	}
}

// At each instant the disk holds what a crash would leave to the next start.
func TestCrashLeavesOneVersionOfEachHeldFrame(t *testing.T) {
	const frameCount, chunksPerFrame = 12, 250 // More than one ordinary file holds.
	for _, silence := range []time.Duration{time.Second, 3 * time.Second} {
		fixture := newFixture(t, onAir)
		fixture.diskDelay = 40 * time.Millisecond
		fixture.setServersSilent(true)
		fixture.ScheduleAfter(silence, func() { fixture.setServersSilent(false) })
		for range frameCount {
			frame := media.Frame{Kind: media.MainVideo, CaptureTime: fixture.Now, IsRecordingOnly: true, Payload: make([]byte, chunksPerFrame*media.MaxPayloadBytes)}
			testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
		}
		fixture.RunFor(150 * time.Millisecond)
		for hasSent := false; !hasSent; fixture.RunFor(20 * time.Millisecond) {
			fixture.publishKeyFrame(media.Audio, 0)
			chunks := slices.DeleteFunc(fixture.listSpooledChunks(t), func(chunk media.Chunk) bool { return chunk.Stream.Kind == media.Audio })
			elapsed := fixture.Now.Sub(startTime)
			if len(chunks) != frameCount*chunksPerFrame || elapsed > 10*time.Second {
				t.Fatalf("silence %v: after %v the disk has %d video chunks, expected %d and live audio within 10s", silence, elapsed, len(chunks), frameCount*chunksPerFrame)
			}
			if hasSent = fixture.servers[0].liveCount+fixture.servers[1].liveCount > 0; hasSent && chunks[0].Stream.Epoch != fixture.epochs[0] {
				t.Errorf("silence %v: at the first live chunk the disk has epoch %x, expected the final epoch %x", silence, chunks[0].Stream.Epoch, fixture.epochs[0])
			}
		}
	}
}

func TestFramesFromBeforeAnyServerAnswersAreSpooled(t *testing.T) {
	const frameInterval, framesPerKeyFrame, offlineFrameCount, chunksPerFrame = 40 * time.Millisecond, 50, 1210, 4
	fixture := newFixture(t, onAir)
	fixture.setServersSilent(true)
	frameCount := 0
	publishFrames := func(count int) {
		for range count {
			frame := media.Frame{Kind: media.MainVideo, IsKey: frameCount%framesPerKeyFrame == 0, CaptureTime: fixture.Now,
				Payload: make([]byte, chunksPerFrame*media.MaxPayloadBytes)}
			testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
			frameCount++
			fixture.RunFor(frameInterval)
			if status := fixture.speaker.GetStatus(fixture.Now).Recording; status.SavedUpTo > startTime || status.UnsavedBytes == 0 {
				t.Fatalf("after %d frames the status is %+v, expected all of them unsaved", frameCount, status)
			}
		}
	}
	publishFrames(offlineFrameCount)
	fixture.RunFor(settleTime)
	spooledCount := len(fixture.listSpooledChunks(t))
	if spooledCount != offlineFrameCount*chunksPerFrame {
		t.Errorf("the spool's files have %d chunks, expected %d", spooledCount, offlineFrameCount*chunksPerFrame)
	}

	fixture.setServersSilent(false)
	publishFrames(3 * framesPerKeyFrame)
	status, offlineEpoch := fixture.speaker.GetStatus(fixture.Now), fixture.epochs[0]
	if status.State != speaker.Connected || status.Epoch <= offlineEpoch || len(fixture.numbered) != frameCount {
		t.Fatalf("state is %v in epoch %x with %d numbered frames, expected connected, an epoch above %x and %d frames",
			status.State, status.Epoch, len(fixture.numbered), offlineEpoch, frameCount)
	}
	if !fixture.servers[0].clockEpochs[offlineEpoch] {
		t.Error("the server has no clock reading of the offline epoch, expected one for the export")
	}
	if index := slices.Index(fixture.epochs, status.Epoch); index%framesPerKeyFrame != 0 {
		t.Errorf("the live epoch starts with frame %d, expected a key frame", index)
	}
}

func TestSavedTimeExcludesTheGatewaysDelay(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(5 * time.Second)
	frame := media.Frame{Kind: media.Audio, CaptureTime: fixture.Now, SourceTime: fixture.Now.Add(-3 * time.Second), Payload: make([]byte, 100)}
	testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
	if savedTime := fixture.speaker.GetStatus(fixture.Now).Recording.SavedUpTo; savedTime != frame.SourceTime {
		t.Errorf("SavedUpTo is %v after the SourceTime of an unsaved frame, expected 0s", savedTime.Sub(frame.SourceTime))
	}
}

func TestSavedTimeIsACaptureTime(t *testing.T) {
	fixture := newFixture(t, onAir)
	fixture.RunFor(5 * time.Second)
	captureTime := fixture.Now.Add(-3 * time.Second)
	fixture.publishKeyFrame(media.Audio, 0)
	fixture.publishKeyFrame(media.MainVideo, 3*time.Second)
	fixture.publishKeyFrame(media.MainVideo, 0)
	if savedTime := fixture.speaker.GetStatus(fixture.Now).Recording.SavedUpTo; savedTime != captureTime {
		t.Errorf("SavedUpTo is %v after the capture of an unsaved frame, expected 0s", savedTime.Sub(captureTime))
	}
}
