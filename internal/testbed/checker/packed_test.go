package checker_test

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
)

// evaluatePacked is evaluateRun with each shard as the part of a worker. It also returns the parts' length.
func (h *history) evaluatePacked() (result *checker.Result, encodedBytes int) {
	h.runToEnd()
	var summaries []*checker.Summary
	for _, shard := range h.shards {
		summary, encoded := shard.Finish(), &bytes.Buffer{}
		h.meeting.PackSummary(summary)
		if err := summary.Encode(encoded); err != nil {
			h.t.Fatal(err)
		}
		encodedBytes += encoded.Len()
		decoded, err := checker.DecodeSummary(encoded)
		if err != nil {
			h.t.Fatal(err)
		}
		summaries = append(summaries, decoded)
	}
	h.meeting.UnpackSummaries(summaries)
	for _, other := range summaries[1:] {
		summaries[0].Merge(other)
	}
	return h.meeting.Evaluate(summaries[0]), encodedBytes
}

// newRecordedHistory has two viewers, and a server in a shard of its own that records what change returns for each chunk.
func newRecordedHistory(t *testing.T, change func(chunk media.Chunk) []media.Chunk) *history {
	h := newHistory(t, newPlan(), false)
	server := h.addShard(false)
	for _, class := range []uint8{homeClass, proxyClass} {
		viewer := h.addViewerTo(h.shard, checker.Host{Class: class}, plan.NoSite)
		viewer.handleFrame = func(frame *sentFrame) {
			viewer.NoteAudioArrival(0, frame.Stream, frame.FirstCounter)
			if frame.FirstCounter%70 > 0 { // The arrival of a frame that nobody plays stays in the summary.
				viewer.playIfShown(frame)
			}
		}
		h.repeatTask(0, warmup+measuredTime, time.Duration(class+1)*35*time.Millisecond, func() { server.NotePacketSent(eastServer, viewer.host, 100, nil) })
	}
	h.saveFrame = func(frame *sentFrame) {
		h.scheduleTask(h.now+step+time.Duration(frame.FirstCounter%3)*time.Second, func() { h.acknowledgeFrame(frame, 0, 1) })
		for offset, body := range frame.bodies {
			for _, chunk := range change(media.Chunk{Stream: frame.Stream, Counter: frame.FirstCounter + uint32(offset), Body: body}) {
				server.NoteRecordedChunk(chunk)
			}
		}
	}
	return h
}

func TestPackingKeepsTheResultAndDropsTheChecksums(t *testing.T) {
	chunkCount := 0
	keepChunk := func(chunk media.Chunk) []media.Chunk {
		chunkCount++
		return []media.Chunk{chunk}
	}
	packed, encodedBytes := newRecordedHistory(t, keepChunk).evaluatePacked()
	if encodedBytes > 2*chunkCount {
		t.Errorf("the logs of %d chunks take %d bytes, expected at most 2 for each, where two checksums take 8", chunkCount, encodedBytes)
	}
	unpacked := newRecordedHistory(t, keepChunk).evaluateRun()
	for name, figures := range packed.Classes {
		expected := unpacked.Classes[name].MaxWindowEgressShare
		checkFigure(t, "max_window_egress_share of "+name, figures.MaxWindowEgressShare, float64(expected), float64(expected)/50)
		figures.MaxWindowEgressShare = expected
		packed.Classes[name] = figures
	}
	actual, _ := json.Marshal(packed)
	if expected, err := json.Marshal(unpacked); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the result after packing is %.2000s, expected %.2000s (%v)", actual, expected, err)
	}
}

func TestPackingHidesNoWrongOrLostChunk(t *testing.T) {
	corruptChunk := func(chunk media.Chunk) media.Chunk {
		chunk.Body = append([]byte{chunk.Body[0] ^ 1}, chunk.Body[1:]...)
		return chunk
	}
	for name, testCase := range map[string]struct {
		change   func(chunk media.Chunk) []media.Chunk
		expected checker.Violation
	}{
		"corrupt":  {func(chunk media.Chunk) []media.Chunk { return []media.Chunk{corruptChunk(chunk)} }, checker.WrongChunk},
		"conflict": {func(chunk media.Chunk) []media.Chunk { return []media.Chunk{corruptChunk(chunk), chunk} }, checker.WrongChunk},
		"lost":     {func(media.Chunk) []media.Chunk { return nil }, checker.SavedChunkLost},
	} {
		t.Run(name, func(t *testing.T) {
			result, _ := newRecordedHistory(t, func(chunk media.Chunk) []media.Chunk {
				if chunk.Stream.Speaker == 1 && chunk.Stream.Kind == media.MainVideo && chunk.Counter == 300 {
					return testCase.change(chunk)
				}
				return []media.Chunk{chunk}
			}).evaluatePacked()
			checkViolations(t, result, testCase.expected)
		})
	}
}
