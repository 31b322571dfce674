package manifest_test

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
)

// sealInterpretedBatches returns the manifests of one frame of the speaker, and of one with payloadBytes for each of languages.
func sealInterpretedBatches(payloadBytes int, languages ...media.Language) []*manifest.Batch {
	builder := newBuilder()
	builder.AddChunk(media.Chunk{Stream: audioStream, Body: make([]byte, 90)}, 0, startTime)
	for index, language := range languages {
		stream := media.StreamID{Epoch: 1, Speaker: 100 + media.SpeakerID(language), Kind: media.Audio}
		builder.AddInterpretedChunk(media.Chunk{Stream: stream, Counter: uint32(index), Body: bytes.Repeat([]byte{byte(language)}, payloadBytes)}, language, startTime)
	}
	builder.SetText([]byte("caption"))
	return builder.SealBatches(startTime.Add(20 * time.Millisecond))
}

func isAuthentic(parsed *manifest.Manifest, encoded []byte) bool {
	message, signature := parsed.SplitSignature(encoded)
	return ed25519.Verify(signingKey.Public().(ed25519.PublicKey), message, signature) && parsed.Interpretation.Verify(suite.Standard{})
}

// listHeldLanguages returns the first payload byte of each interpreter's run in parsed.
func listHeldLanguages(t *testing.T, parsed *manifest.Manifest) (languages []media.Language) {
	t.Helper()
	runCount := len(parsed.Runs)
	if err := parsed.AddLanguageRuns(^media.LanguageSet(0)); err != nil {
		t.Fatal(err)
	}
	for _, run := range parsed.Runs[runCount:] {
		languages = append(languages, media.Language(run.Data[0]))
	}
	return languages
}

func TestEachRelayCanSelectLanguagesWithoutBreakingTheSignature(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for trial := range 200 {
		batch := sealInterpretedBatches(90, 40, 2, 55, 7, 1, 9)[0]
		interpretation, encoded, languages := batch.Manifest.Interpretation, batch.Encoded, ^media.LanguageSet(0)
		for hop := range 3 {
			requested := media.LanguageSet(random.Uint64() | random.Uint64())
			encoded, languages = interpretation.AppendSelection(nil, encoded, requested), languages&requested&interpretation.Languages
			var parsed manifest.Manifest
			if err := manifest.Parse(encoded, &parsed); err != nil || !isAuthentic(&parsed, encoded) || string(parsed.Text) != "caption" {
				t.Fatalf("trial %d, hop %d: manifest is %+v with error %v, expected an authentic one with its text", trial, hop, parsed, err)
			}
			if actual, expected := listHeldLanguages(t, &parsed), slices.Collect(languages.IterateLanguages()); !slices.Equal(actual, expected) {
				t.Fatalf("trial %d, hop %d: languages are %v, expected %v", trial, hop, actual, expected)
			}
			interpretation = parsed.Interpretation
		}
	}
}

func TestEveryAlteredByteOfAManifestWithLanguagesIsDetected(t *testing.T) {
	batch := sealInterpretedBatches(30, 1, 2, 3)[0]
	encoded := batch.Manifest.Interpretation.AppendSelection(nil, batch.Encoded, media.Language(2).GetSet())
	for index := range encoded {
		altered := slices.Clone(encoded)
		altered[index] ^= 1
		var parsed manifest.Manifest
		if manifest.Parse(altered, &parsed) == nil && isAuthentic(&parsed, altered) {
			t.Errorf("the manifest is authentic with byte %d of %d altered, expected an error", index, len(encoded))
		}
	}
}

func TestLanguagesCostOtherAttendeesUnderTwentyBytes(t *testing.T) {
	plain, interpreted := sealInterpretedBatches(90), sealInterpretedBatches(90, 1, 2, 3, 4, 5, 6, 7, 8)
	if addedBytes := len(interpreted[0].Encoded) - len(plain[0].Encoded); len(interpreted) != 1 || addedBytes >= 20 {
		t.Errorf("%d languages take %d manifests and add %d bytes, expected 1 and under 20", media.MaxLanguageCount, len(interpreted), addedBytes)
	}
}

func TestManifestsAndExcerptsWithAllLanguagesFitADatagram(t *testing.T) {
	for payloadBytes := 10; payloadBytes <= media.MaxAudioPayloadBytes+20; payloadBytes += 10 {
		var signed, excerpted []media.Language
		for _, batch := range sealInterpretedBatches(payloadBytes, 1, 1, 2, 55) {
			for languages, encoded := range map[*[]media.Language][]byte{&signed: batch.Encoded, &excerpted: manifest.AppendExcerpt(nil, &batch.Manifest, 0)} {
				if interpretation := batch.Manifest.Interpretation; interpretation != nil {
					encoded = interpretation.AppendSelection(nil, encoded, interpretation.Languages)
				}
				var parsed manifest.Manifest
				if err := manifest.Parse(encoded, &parsed); err != nil {
					t.Fatalf("frames of %d bytes: %v", payloadBytes, err)
				}
				*languages = append(*languages, listHeldLanguages(t, &parsed)...)
			}
		}
		if expected := []media.Language{1, 1, 2, 55}; !slices.Equal(signed, expected) || !slices.Equal(excerpted, expected) {
			t.Fatalf("frames of %d bytes: languages are %v, and %v in the excerpts, expected %v", payloadBytes, signed, excerpted, expected)
		}
	}
}

func FuzzSelectionOfAnAcceptedManifestParses(f *testing.F) {
	batch := sealInterpretedBatches(30, 1, 2, 3)[0]
	f.Add(batch.Encoded, uint64(1))
	f.Add(batch.Manifest.Interpretation.AppendSelection(nil, batch.Encoded, 3), uint64(2))
	f.Fuzz(func(t *testing.T, encoded []byte, languages uint64) {
		var parsed, selected manifest.Manifest
		if manifest.Parse(encoded, &parsed) != nil || parsed.Interpretation == nil || parsed.IsExcerpt {
			return
		}
		_ = parsed.AddLanguageRuns(media.LanguageSet(languages)) // It must not panic.
		err := manifest.Parse(parsed.Interpretation.AppendSelection(nil, encoded, 0), &selected)
		if announced, held := selected.Interpretation.GetLanguages(); err != nil || held != 0 || announced != parsed.Interpretation.Languages {
			t.Fatalf("selection announces %b and holds %b with error %v, expected %b and none", announced, held, err, parsed.Interpretation.Languages)
		}
	})
}

func TestLanguagesThatOverflowAManifestWaitForOneMore(t *testing.T) {
	const frameCount, languageCount, interval = 100, 7, 20 * time.Millisecond
	builder, manifestCount, nextCounters := newBuilder(), 0, map[media.StreamID]uint32{}
	for frame := range uint32(frameCount + 1) {
		now := startTime.Add(time.Duration(frame+1) * interval)
		builder.AddChunk(media.Chunk{Stream: audioStream, Counter: frame, Body: make([]byte, 128)}, 0, now)
		for language := media.Language(1); language <= languageCount && frame < frameCount; language++ {
			stream := media.StreamID{Epoch: 1, Speaker: 100 + media.SpeakerID(language), Kind: media.Audio}
			builder.AddInterpretedChunk(media.Chunk{Stream: stream, Counter: frame, Body: make([]byte, 128)}, language, now)
		}
		for _, batch := range builder.SealBatches(now) {
			manifestCount++
			listHeldLanguages(t, &batch.Manifest)
			for _, run := range batch.Manifest.Runs {
				if run.FirstCounter != nextCounters[run.Stream] || run.FirstCounter+1 < frame || run.Stream == audioStream && run.FirstCounter != frame {
					t.Fatalf("call %d has %v counter %d, expected counter %d, and a delay of one call only for an interpreter", frame, run.Stream, run.FirstCounter, nextCounters[run.Stream])
				}
				nextCounters[run.Stream]++
			}
		}
	}
	for stream, count := range nextCounters {
		if count < frameCount {
			t.Errorf("%v has %d chunks in the manifests, expected %d", stream, count, frameCount)
		}
	}
	if len(nextCounters) != languageCount+1 || manifestCount > frameCount*12/10 {
		t.Errorf("%d streams took %d manifests, expected %d in at most %d", len(nextCounters), manifestCount, languageCount+1, frameCount*12/10)
	}
}

func TestAudioOfAManifestIsAuthenticWithItsOwnSignature(t *testing.T) {
	whole := sealInterpretedBatches(30, 1, 2)[0].Manifest
	whole.Runs = append(whole.Runs, manifest.Run{Stream: videoStream, Channels: media.MainChannel, CaptureTime: startTime, Data: make([]byte, suite.DigestBytes)})
	unsigned := manifest.AppendUnsignedAudio(nil, &whole)
	encoded := whole.Interpretation.AppendSelection(nil, append(unsigned, ed25519.Sign(signingKey, unsigned)...), media.Language(2).GetSet())
	var parsed manifest.Manifest
	if err := manifest.Parse(encoded, &parsed); err != nil || parsed.IsExcerpt || !isAuthentic(&parsed, encoded) {
		t.Fatalf("the manifest is %+v with error %v, expected an authentic one", parsed, err)
	}
	if len(parsed.Runs) != 1 || parsed.Runs[0].Stream != audioStream || string(parsed.Text) != "caption" {
		t.Errorf("the runs are %+v and the text is %q, expected the audio and the caption", parsed.Runs, parsed.Text)
	}
	if languages := listHeldLanguages(t, &parsed); !slices.Equal(languages, []media.Language{2}) {
		t.Errorf("the languages are %v, expected [2]", languages)
	}
}
