package manifest

import (
	"crypto/ed25519"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// minInterval bounds the signature checks of every attendee when several speakers talk.
	minInterval = 14 * time.Millisecond
	// idleDelay is how long after the last chunk the series slows to IdleInterval.
	idleDelay = 2 * time.Second
	// maxHeaderBytes and maxRunHeaderBytes are upper bounds of the encodings, without run data.
	// A run has its stream, counter, postponement, channels, time and data length.
	maxHeaderBytes    = 24
	maxRunHeaderBytes = media.StreamIDBytes + 5 + 2 + 1 + 8 + 2
)

// Batch is a signed manifest and the video chunks that it announces. It is immutable, so the
// machines of a server share it.
type Batch struct {
	Manifest Manifest
	// Encoded omits the audio of Manifest.Interpretation.
	Encoded []byte
	// Bodies has the body of every video chunk, in the order of the manifest's runs.
	Bodies [][]byte
}

type pendingChunk struct {
	chunk        media.Chunk
	channels     media.ChannelSet
	captureTime  clock.Instant
	postponement time.Duration
	language     media.Language
}

// Builder collects a server's live chunks into manifests. All its times are region times; the owner
// replaces it when the region clock's ID changes.
type Builder struct {
	primitives   suite.Suite
	signingKey   ed25519.PrivateKey
	signer       uint8
	clockID      uint16
	audio, video []pendingChunk
	// interpreted waits for the speakers' audio as video does, so that interpreters add no manifests. Its first deferredCount
	// chunks did not fit the last manifest.
	interpreted   []pendingChunk
	deferredCount int
	text          []byte
	lastEnd       clock.Instant
	lastChunkTime clock.Instant
	isIdle        bool
	allowance     Allowance
	// isBatched is what the last manifest announced, and shouldBatch what the next one will.
	isBatched, shouldBatch bool
}

// NewBuilder returns a builder whose first manifest starts at now.
func NewBuilder(now clock.Instant, primitives suite.Suite, signingKey ed25519.PrivateKey, signer uint8, clockID uint16) *Builder {
	return &Builder{
		primitives: primitives, signingKey: signingKey, signer: signer, clockID: clockID,
		lastEnd: truncateTime(now), lastChunkTime: now.Add(-idleDelay), isIdle: true,
	}
}

// AddChunk queues chunk, which the caller adds at most once, for the next manifest.
func (builder *Builder) AddChunk(chunk media.Chunk, channels media.ChannelSet, captureTime clock.Instant) {
	builder.AddPostponedChunk(chunk, channels, captureTime, 0)
}

// AddPostponedChunk is AddChunk for a captureTime that is postponement after the true capture.
func (builder *Builder) AddPostponedChunk(chunk media.Chunk, channels media.ChannelSet, captureTime clock.Instant, postponement time.Duration) {
	pending := pendingChunk{chunk: chunk, channels: channels, captureTime: truncateTime(captureTime), postponement: postponement.Round(time.Millisecond)}
	if chunk.Stream.Kind == media.Audio {
		builder.audio = append(builder.audio, pending)
	} else {
		builder.video = append(builder.video, pending)
	}
}

// AddInterpretedChunk is AddChunk for the audio of an interpreter into language.
func (builder *Builder) AddInterpretedChunk(chunk media.Chunk, language media.Language, captureTime clock.Instant) {
	builder.interpreted = append(builder.interpreted, pendingChunk{chunk: chunk, captureTime: truncateTime(captureTime), language: language})
}

// SetText queues the Manifest.Text of the next call of SealBatches. It must fit a manifest without runs.
func (builder *Builder) SetText(text []byte) { builder.text = text }

// SetBatching selects BatchedInterval or ActiveInterval, from the manifest after the next.
func (builder *Builder) SetBatching(shouldBatch bool) { builder.shouldBatch = shouldBatch }

// SetAllowance sets Manifest.Allowance. After a pause of the server it is 0 until the next call.
func (builder *Builder) SetAllowance(allowance Allowance) { builder.allowance = allowance }

// GetNextDeadline returns when to call SealBatches. It may be in the past.
func (builder *Builder) GetNextDeadline() clock.Instant {
	lastEnd := builder.lastEnd
	if builder.isBatched {
		lastEnd = lastEnd.Add(BatchedInterval - ActiveInterval)
	}
	switch {
	case len(builder.audio) > 0:
		return lastEnd.Add(minInterval)
	case len(builder.video)+len(builder.interpreted) > 0 || !builder.isIdle:
		return lastEnd.Add(ActiveInterval)
	default:
		return builder.lastEnd.Add(IdleInterval)
	}
}

// SealBatches signs the queued chunks, audio first, into as few manifests as hold them. Interpreters' chunks that would need one more
// wait for one call, since every attendee receives and verifies each manifest, and six languages nearly fill one.
func (builder *Builder) SealBatches(now clock.Instant) []*Batch {
	deferred, deferrable := builder.interpreted[:builder.deferredCount], builder.interpreted[builder.deferredCount:]
	queue := slices.Concat(builder.audio, deferred, builder.video, deferrable)
	builder.audio, builder.interpreted, builder.video = builder.audio[:0], builder.interpreted[:0], builder.video[:0]
	if len(queue) > 0 {
		builder.lastChunkTime = now
	}
	if now.Sub(builder.lastEnd) > 2*IdleInterval {
		builder.allowance = 0
	}
	builder.isIdle, builder.isBatched = now.Sub(builder.lastChunkTime) >= idleDelay, builder.shouldBatch
	var batches []*Batch
	for len(queue) > len(deferrable) || len(builder.text) > 0 || batches == nil {
		end := max(truncateTime(now), builder.lastEnd.Add(TimeUnit))
		batch := &Batch{Manifest: Manifest{
			Signer: builder.signer, IsIdle: builder.isIdle, IsBatched: builder.isBatched, Allowance: builder.allowance, ClockID: builder.clockID,
			Start: builder.lastEnd, End: end,
		}}
		queue = builder.fillBatch(batch, queue)
		if interpretation := batch.Manifest.Interpretation; interpretation != nil {
			interpretation.digest = interpretation.computeDigests(builder.primitives)
		}
		unsigned := appendUnsigned(nil, &batch.Manifest)
		batch.Encoded = append(unsigned, builder.primitives.SignMessage(builder.signingKey, unsigned)...)
		batches, builder.lastEnd = append(batches, batch), end
	}
	builder.interpreted, builder.deferredCount = append(builder.interpreted, queue...), len(queue)
	return batches
}

// fillBatch moves chunks from queue, and then the text, into batch until the manifest is full. It returns the rest of queue.
func (builder *Builder) fillBatch(batch *Batch, queue []pendingChunk) []pendingChunk {
	freeBytes := MaxBytes - maxHeaderBytes - suite.SignatureBytes
	for index, pending := range queue {
		chunk, runs := pending.chunk, batch.Manifest.Runs
		data := chunk.Body
		if pending.language != media.OriginalLanguage {
			if freeBytes = addInterpretedChunk(&batch.Manifest, pending, freeBytes); freeBytes < 0 {
				return queue[max(index, 1):]
			}
			continue
		}
		if chunk.Stream.Kind != media.Audio {
			digest := builder.primitives.ComputeDigest(chunk.Body)
			data = digest[:]
		}
		isContinuation := len(runs) > 0 && isNextInRun(&runs[len(runs)-1], pending)
		if freeBytes -= len(data); !isContinuation {
			freeBytes -= maxRunHeaderBytes
		}
		if freeBytes < 0 {
			if index == 0 {
				return queue[1:] // An audio chunk above media.MaxAudioPayloadBytes fits no manifest.
			}
			return queue[index:]
		}
		if isContinuation {
			runs[len(runs)-1].Data = append(runs[len(runs)-1].Data, data...)
		} else {
			batch.Manifest.Runs = append(runs, Run{
				Stream: chunk.Stream, FirstCounter: chunk.Counter, Channels: pending.channels, CaptureTime: pending.captureTime, Postponement: pending.postponement, Data: data,
			})
		}
		if chunk.Stream.Kind != media.Audio {
			batch.Bodies = append(batch.Bodies, chunk.Body)
		}
	}
	if len(textMarker)+len(builder.text) <= freeBytes || len(queue) == 0 {
		batch.Manifest.Text, builder.text = builder.text, nil
	}
	return nil
}

// addInterpretedChunk returns what remains of freeBytes in a copy of manifest with all languages. It adds nothing if that is negative.
func addInterpretedChunk(manifest *Manifest, pending pendingChunk, freeBytes int) int {
	run := Run{Stream: pending.chunk.Stream, FirstCounter: pending.chunk.Counter, CaptureTime: pending.captureTime, Data: pending.chunk.Body}
	encoded, interpretation := appendRun(nil, &run, manifest.End), manifest.Interpretation
	if freeBytes -= maxPrefixBytes + len(encoded); interpretation == nil {
		freeBytes, interpretation = freeBytes-maxInterpretationBytes, &Interpretation{}
	}
	if freeBytes >= 0 {
		manifest.Interpretation = interpretation
		interpretation.addRun(pending.language, encoded)
	}
	return freeBytes
}

// isNextInRun tolerates a small difference in capture time, because the clock offsets that translate
// it may be updated between two chunks of a frame.
func isNextInRun(run *Run, pending pendingChunk) bool {
	return run.Stream == pending.chunk.Stream && run.Stream.Kind != media.Audio && run.Channels == pending.channels && run.Postponement == pending.postponement &&
		run.FirstCounter+uint32(run.GetChunkCount()) == pending.chunk.Counter && run.CaptureTime.Sub(pending.captureTime).Abs() < time.Millisecond
}

func truncateTime(instant clock.Instant) clock.Instant {
	return instant - instant%clock.Instant(TimeUnit)
}
