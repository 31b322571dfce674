package browsertest

import (
	_ "embed"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxHandoffMilliseconds is the checker's limit from capture to the player.
	maxHandoffMilliseconds = 540
	// maxClockErrorMilliseconds is under half the period of the sweep and of the clips, whose payloads repeat.
	maxClockErrorMilliseconds = 400
	checksumByteCount         = 32

	// receiveFrameEvents is a script that collects what frameEventsScript sends.
	receiveFrameEvents = `
		window.frameEvents = [];
		(window.frameEventChannel = new BroadcastChannel("frame events")).onmessage = ({data}) => frameEvents.push(...data);`
)

//go:embed testdata/frame_events.js
var frameEventsScript string

// framePayloadID identifies a frame's stream and the end of its payload. Kind is a media.Kind.
type framePayloadID struct {
	Speaker  media.SpeakerID
	Kind     int
	Checksum uint32
}

// frameEvent is a frame at Time, when a speaker sent it or a page's player got it. Times are Unix milliseconds.
type frameEvent struct {
	framePayloadID
	CaptureTime, Time float64
	// Only a speaker's events have ByteCount and IsKey.
	ByteCount int
	IsKey     bool
}

func newSendEvent(speaker media.SpeakerID, frame *media.Frame) frameEvent {
	id, now := framePayloadID{Speaker: speaker, Kind: int(frame.Kind)}, time.Now()
	for _, value := range frame.Payload[max(len(frame.Payload)-checksumByteCount, 0):] {
		id.Checksum = 31*id.Checksum + uint32(value)
	}
	return frameEvent{id, getUnixMilliseconds(now.Add(frame.CaptureTime.Sub(native.ReadClock()))), getUnixMilliseconds(now), len(frame.Payload), frame.IsKey}
}

// isOwed reports whether every page is expected to play the frame.
func (event frameEvent) isOwed() bool {
	if event.Speaker == chairID {
		return event.Kind == int(media.Audio) || event.Kind == int(media.MainVideo)
	}
	return event.Kind == int(media.ThumbnailVideo)
}

// watchFrames runs frameEventsScript in the worker of the page's core.
func (page *page) watchFrames(shouldDecode bool) {
	page.t.Helper()
	script := fmt.Sprintf("(async (shouldDecode) => {%s return true})(%t)", frameEventsScript, shouldDecode)
	waitUntil(page.t, func() error {
		targets, err := chromedp.Targets(page.ctx)
		for _, target := range targets {
			if strings.Contains(target.URL, "/peer_worker.js") {
				ctx, detach := chromedp.NewContext(page.ctx, chromedp.WithTargetID(target.TargetID), chromedp.WithDetachOnCancel())
				_, err := chromedp.Run(ctx, chromedp.Evaluate[bool](script, chromedp.EvalAwaitPromise))
				detach()
				return err
			}
		}
		return errors.Join(err, fmt.Errorf("none of %d targets is peer_worker.js", len(targets)))
	})
}

// findOnTimeFrames reports for each of sent, which is in the order of sending, whether received has it in time and decodable.
func findOnTimeFrames(sent, received []frameEvent) []bool {
	unmatched := map[framePayloadID][]frameEvent{}
	for _, event := range received {
		unmatched[event.framePayloadID] = append(unmatched[event.framePayloadID], event)
	}
	isOnTime, isDecodable := make([]bool, len(sent)), map[[2]int]bool{}
	for index, frame := range sent {
		candidates, stream := unmatched[frame.framePayloadID], [2]int{int(frame.Speaker), frame.Kind}
		match := slices.IndexFunc(candidates, func(event frameEvent) bool {
			return math.Abs(event.CaptureTime-frame.CaptureTime) < maxClockErrorMilliseconds
		})
		isDecodable[stream] = match >= 0 && (isDecodable[stream] || frame.IsKey || frame.Kind == int(media.Audio))
		isOnTime[index] = isDecodable[stream] && candidates[match].Time-frame.CaptureTime <= maxHandoffMilliseconds
		unmatched[frame.framePayloadID] = candidates[match+1:]
	}
	return isOnTime
}

func TestLateMissingAndUndecodableFramesAreNotOnTime(t *testing.T) {
	t.Parallel()
	var sent, received []frameEvent
	var expected []bool
	for index, row := range []struct {
		kind media.Kind
		// delay is 0 for a frame that is not received.
		delay           float64
		isKey, isOnTime bool
	}{
		{media.MainVideo, 500, true, true}, {media.MainVideo, 541, false, false}, {media.MainVideo, 540, false, true},
		{media.MainVideo, 0, false, false}, {media.MainVideo, 500, false, false}, {media.MainVideo, 500, true, true},
		{media.Audio, 0, false, false}, {media.Audio, 400, false, true},
	} {
		event := frameEvent{framePayloadID: framePayloadID{chairID, int(row.kind), uint32(index)}, CaptureTime: 40 * float64(index), IsKey: row.isKey}
		sent, expected = append(sent, event), append(expected, row.isOnTime)
		if event.Time = event.CaptureTime + row.delay; row.delay > 0 {
			received = append(received, event)
		}
	}
	if actual := findOnTimeFrames(sent, received); !slices.Equal(actual, expected) {
		t.Errorf("on time: %v, expected %v", actual, expected)
	}
}
