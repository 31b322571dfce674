package autocaption

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/opus"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxPacketDuration is the limit of Opus.
	maxPacketDuration = 120 * time.Millisecond
	// minBlockDuration sizes a session's queue. It is the shortest frame of Opus.
	minBlockDuration = 2500 * time.Microsecond
	// pauseTimeout without a frame ends a span. A lost frame delays the next ones by up to audioLead.
	pauseTimeout = audioLead + maxGapDuration
	// restartDelay keeps a recognizer that fails at its start from taking a core.
	restartDelay = time.Second
)

// utterance is the latest text of one stretch of speech.
type utterance struct {
	// id is unique within the process.
	id     uint64
	stream media.StreamID
	// startTime and endTime are capture times on the local clock.
	startTime, endTime clock.Instant
	text               string
	isFinal            bool
}

var lastUtteranceID atomic.Uint64

// session is one run of a Recognizer. Its indexes count the samples of the segmenter's output.
type session struct {
	input   chan audioBlock
	results chan result
	exit    chan error
	cancel  context.CancelFunc
	// The first sample of input has startIndex, and the results cover those before processedIndex.
	startIndex, processedIndex int64
	// current is the utterance that the next result revises, or has the id 0.
	current utterance
}

// speakerTrack recognizes one speaker's audio. Only frames is safe for concurrent use, and closing it ends run.
type speakerTrack struct {
	frames           chan audioFrame
	config           Config
	problems         *problemSet
	publishUtterance func(revised utterance)
	segments         segmenter
	// session is nil before the first voice, and from a failure until the first voice after restartTime.
	session     *session
	restartTime time.Time
	sessions    sync.WaitGroup
}

func newSpeakerTrack(config Config, problems *problemSet, publishUtterance func(revised utterance)) *speakerTrack {
	return &speakerTrack{frames: make(chan audioFrame, frameQueueLength), config: config, problems: problems, publishUtterance: publishUtterance}
}

func (track *speakerTrack) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer track.sessions.Wait()
	defer cancel()
	track.segments.writeBlock = func(block audioBlock) { track.writeBlock(ctx, block) }
	decoder, _ := opus.NewDecoderWithOutput(sampleRate, 1) // Opus supports sampleRate.
	samples, pauseTimer := make([]int16, countSamples(maxPacketDuration)), time.NewTimer(pauseTimeout)
	defer pauseTimer.Stop()
	for {
		var results <-chan result
		var exit <-chan error
		if track.session != nil {
			results, exit = track.session.results, track.session.exit
		}
		select {
		case <-ctx.Done():
			return
		case frame, isOpen := <-track.frames:
			if !isOpen {
				return
			}
			// The segmenter treats a malformed packet as a loss.
			if sampleCount, err := decoder.DecodeToInt16(frame.payload, samples); err == nil {
				track.segments.addSamples(frame.stream, frame.captureTime, slices.Clone(samples[:sampleCount]))
			}
			pauseTimer.Reset(pauseTimeout)
		case <-pauseTimer.C:
			track.segments.endSpan()
		case next := <-results:
			track.handleResult(next)
		case err := <-exit:
			if ctx.Err() == nil {
				track.failSession(err)
			}
		}
	}
}

// writeBlock never blocks. It starts a session if necessary, and ends one that is more than Config.MaxLag behind.
func (track *speakerTrack) writeBlock(ctx context.Context, block audioBlock) {
	if track.session == nil {
		if block.isSeparator || time.Now().Before(track.restartTime) {
			return
		}
		track.startSession(ctx)
	}
	if getDuration(track.segments.sampleCount-track.session.processedIndex) <= track.config.MaxLag {
		select {
		case track.session.input <- block:
			return
		default:
		}
	}
	track.failSession(fmt.Errorf("it hung or fell more than %v behind", track.config.MaxLag))
}

func (track *speakerTrack) startSession(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	started := &session{
		input: make(chan audioBlock, track.config.MaxLag/minBlockDuration), results: make(chan result), exit: make(chan error, 1), cancel: cancel,
		startIndex: track.segments.sampleCount, processedIndex: track.segments.sampleCount,
	}
	track.session = started
	track.sessions.Go(func() {
		err := track.config.Recognizer.runSession(ctx, track.config.Language, started.input, func(next result) {
			select {
			case started.results <- next:
			case <-ctx.Done():
			}
		})
		if err == nil {
			err = errors.New("it exited before the end of its input")
		}
		started.exit <- err
	})
}

func (track *speakerTrack) failSession(cause error) {
	speaker := track.segments.stream.Speaker
	track.problems.addProblem(fmt.Sprint("recognizer ", speaker), fmt.Sprintf("The recognizer of speaker %d was restarted: %v.", speaker, cause))
	track.session.cancel()
	track.session, track.restartTime = nil, time.Now().Add(restartDelay)
}

func (track *speakerTrack) handleResult(next result) {
	running := track.session
	startIndex, endIndex := running.startIndex+countSamples(next.start), running.startIndex+countSamples(next.end)
	// The tolerance is for a recognizer that rounds or pads. Milliseconds in place of seconds exceed it.
	if inputDuration := getDuration(track.segments.sampleCount - running.startIndex); next.end > inputDuration+separatorDuration {
		track.failSession(fmt.Errorf(`it wrote an "end" of %.2f, expected at most the %.2f seconds of its input`, next.end.Seconds(), inputDuration.Seconds()))
		return
	}
	running.processedIndex = max(running.processedIndex, endIndex)
	current := &running.current
	if stream, startTime, endTime, isFound := track.segments.locateSpeech(startIndex, endIndex); isFound && next.text != "" {
		if current.id == 0 {
			*current = utterance{id: lastUtteranceID.Add(1), stream: stream, startTime: startTime}
		}
		current.text, current.endTime = next.text, max(current.endTime, endTime)
	} else if next.isFinal && next.text == "" {
		current.text = "" // The recognizer has withdrawn its words.
	}
	if current.isFinal = next.isFinal; current.id != 0 {
		track.publishUtterance(*current)
	}
	if next.isFinal {
		*current = utterance{}
	}
}
