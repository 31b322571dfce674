package manifest_test

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
)

const startTime = clock.Instant(time.Hour)

var (
	signingKey  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	audioStream = media.StreamID{Epoch: 1, Speaker: 1, Kind: media.Audio}
	videoStream = media.StreamID{Epoch: 1, Speaker: 1, Kind: media.MainVideo}
)

func newBuilder() *manifest.Builder {
	return manifest.NewBuilder(startTime, suite.Standard{}, signingKey, 3, 77)
}

// parseBatch checks the signature of batch, and that its encoding matches batch.Manifest.
func parseBatch(t *testing.T, batch *manifest.Batch) (parsed manifest.Manifest) {
	t.Helper()
	if err := manifest.Parse(batch.Encoded, &parsed); err != nil || !reflect.DeepEqual(parsed, batch.Manifest) {
		t.Fatalf("manifest is %+v with error %v, expected %+v", parsed, err, batch.Manifest)
	}
	if message, signature := batch.Manifest.SplitSignature(batch.Encoded); !ed25519.Verify(signingKey.Public().(ed25519.PublicKey), message, signature) {
		t.Fatalf("the signature of the manifest that ends at %d is invalid", parsed.End)
	}
	return parsed
}

// extractChunks returns the chunks that batch announces, and checks the digests of its bodies.
func extractChunks(t *testing.T, batch *manifest.Batch) (chunks []media.Chunk) {
	t.Helper()
	bodies := batch.Bodies
	for _, run := range parseBatch(t, batch).Runs {
		for index := range run.GetChunkCount() {
			chunk := media.Chunk{Stream: run.Stream, Counter: run.FirstCounter + uint32(index), Body: run.Data}
			if run.Stream.Kind != media.Audio {
				if chunk.Body, bodies = bodies[0], bodies[1:]; run.GetDigest(index) != (suite.Standard{}).ComputeDigest(chunk.Body) {
					t.Fatalf("the digest of chunk %d differs from its body's", chunk.Counter)
				}
			}
			chunks = append(chunks, chunk)
		}
	}
	return chunks
}

func TestBatchesAreAdjacentAndAnnounceEveryChunkAudioFirst(t *testing.T) {
	random, builder := rand.New(rand.NewPCG(1, 2)), newBuilder()
	now, previousEnd, counter := startTime, startTime, uint32(0)
	for range 60 {
		now = now.Add(time.Duration(random.Int64N(int64(30 * time.Millisecond))))
		var audio, video, actual []media.Chunk
		for range random.IntN(200) {
			counter += 1 + uint32(random.IntN(20)/19)
			video = append(video, media.Chunk{Stream: videoStream, Counter: counter, Body: []byte{byte(counter), byte(counter >> 8)}})
			builder.AddChunk(video[len(video)-1], media.MainChannel, now.Add(-40*time.Millisecond))
		}
		for index := range uint32(random.IntN(4)) {
			size := []int{1, 80, media.MaxAudioPayloadBytes + 8}[random.IntN(3)]
			audio = append(audio, media.Chunk{Stream: audioStream, Counter: counter + index, Body: bytes.Repeat([]byte{byte(index)}, size)})
			builder.AddChunk(audio[index], 0, now.Add(time.Millisecond))
		}
		for _, batch := range builder.SealBatches(now) {
			if batch.Manifest.Start != previousEnd || batch.Manifest.End <= previousEnd {
				t.Fatalf("interval is %d to %d, expected a positive length from %d", batch.Manifest.Start, batch.Manifest.End, previousEnd)
			}
			previousEnd, actual = batch.Manifest.End, append(actual, extractChunks(t, batch)...)
		}
		if expected := append(audio, video...); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the %d announced chunks differ from the %d added", len(actual), len(expected))
		}
	}
}

func TestExcerptHasTheAudioAndTheSelectedChannels(t *testing.T) {
	builder, thumbnailStream := newBuilder(), media.StreamID{Epoch: 1, Speaker: 1, Kind: media.ThumbnailVideo}
	builder.AddChunk(media.Chunk{Stream: audioStream, Body: []byte("audio")}, 0, startTime)
	builder.AddChunk(media.Chunk{Stream: thumbnailStream, Body: []byte("picture")}, media.FallbackChannel, startTime)
	builder.AddChunk(media.Chunk{Stream: videoStream, Body: []byte("main")}, media.MainChannel, startTime)
	whole := builder.SealBatches(startTime)[0].Manifest
	for channels, runCount := range map[media.ChannelSet]int{0: 1, media.FallbackChannel: 2} {
		var parsed manifest.Manifest
		expected := whole
		expected.IsExcerpt, expected.Runs = true, whole.Runs[:runCount]
		if err := manifest.Parse(manifest.AppendExcerpt(nil, &whole, channels), &parsed); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("the excerpt of channels %b is %+v with error %v, expected %+v", channels, parsed, err, expected)
		}
	}
}

func TestDeadlineFollowsActivity(t *testing.T) {
	builder := newBuilder()
	if interval := builder.GetNextDeadline().Sub(startTime); interval != manifest.IdleInterval {
		t.Fatalf("first interval is %v, expected %v", interval, manifest.IdleInterval)
	}
	builder.AddChunk(media.Chunk{Stream: audioStream, Body: []byte{1}}, 0, startTime)
	now := builder.GetNextDeadline()
	if interval := now.Sub(startTime); interval >= 20*time.Millisecond {
		t.Fatalf("interval with queued audio is %v, expected less than an audio frame of 20ms", interval)
	}
	for chunkTime := now; now.Sub(chunkTime) < 3*time.Second; now = builder.GetNextDeadline() {
		parsed := parseBatch(t, builder.SealBatches(now)[0])
		if parsed.IsIdle != (now.Sub(chunkTime) >= 2*time.Second) || builder.GetNextDeadline().Sub(now) != parsed.GetNextInterval() {
			t.Fatalf("%v after the last chunk, IsIdle is %t and the interval is %v, expected the announced interval and IsIdle from 2s", now.Sub(chunkTime), parsed.IsIdle, builder.GetNextDeadline().Sub(now))
		}
	}
}

func FuzzAcceptedManifestsRebuild(f *testing.F) {
	builder := newBuilder()
	f.Add(builder.SealBatches(startTime)[0].Encoded)
	builder.AddChunk(media.Chunk{Stream: audioStream, Body: []byte("audio")}, 0, startTime)
	builder.AddChunk(media.Chunk{Stream: videoStream, Counter: 300, Body: []byte("video")}, media.MainChannel, startTime)
	encoded := builder.SealBatches(startTime)[0].Encoded
	f.Add(encoded)
	f.Add(manifest.AppendExcerpt(nil, &builder.SealBatches(startTime)[0].Manifest, 0))
	f.Add(encoded[:len(encoded)-1])
	f.Add(encoded[:suite.SignatureBytes])
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var parsed manifest.Manifest
		if manifest.Parse(encoded, &parsed) != nil {
			return
		}
		rebuilder := newBuilder()
		var expected, actual []media.Chunk
		for _, run := range parsed.Runs {
			if run.Stream.Kind != media.Audio && run.GetChunkCount()*suite.DigestBytes != len(run.Data) {
				t.Fatalf("a video run of %d bytes was accepted, expected whole digests", len(run.Data))
			}
			if run.Stream.Kind == media.Audio && len(run.Data) <= media.MaxAudioPayloadBytes {
				expected = append(expected, media.Chunk{Stream: run.Stream, Counter: run.FirstCounter, Body: run.Data})
				rebuilder.AddChunk(expected[len(expected)-1], run.Channels, startTime)
			}
		}
		for _, batch := range rebuilder.SealBatches(startTime) {
			actual = append(actual, extractChunks(t, batch)...)
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("audio chunks are %v, expected %v", actual, expected)
		}
	})
}
