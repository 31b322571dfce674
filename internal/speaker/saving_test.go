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
	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/testutil"
)

func (fixture *fixture) setServersSilent(isSilent bool) {
	for _, server := range fixture.servers {
		server.isSilent = isSilent
	}
}

func (fixture *fixture) countSpooledChunks(t *testing.T) (spooledCount int) {
	for name, data := range fixture.disk.TakeSnapshot() {
		if strings.HasPrefix(name, epochlog.FileNamePrefix) {
			continue
		}
		contents, err := segment.ScanFile(data)
		testutil.CheckNoError(t, err)
		spooledCount += len(contents.Chunks)
	}
	return spooledCount
}

func TestFirstFrameWithoutAServerIsSpooledWithin150Milliseconds(t *testing.T) {
	knownbug.ExpectFailure(t, "n-dating11")
	fixture := newFixture(t, onAir)
	fixture.setServersSilent(true)
	frame := media.Frame{Kind: media.Audio, CaptureTime: fixture.Now, Payload: make([]byte, 100)}
	testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
	fixture.RunFor(150 * time.Millisecond)
	if count := fixture.countSpooledChunks(t); count != 1 {
		t.Errorf("the spool's files have %d chunks, expected 1", count)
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
	spooledCount := fixture.countSpooledChunks(t)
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
