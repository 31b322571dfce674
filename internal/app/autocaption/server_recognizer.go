package autocaption

import (
	"bytes"
	"context"
	"encoding/binary"
	"mime/multipart"
	"net/http"
	"strings"
	"time"
)

const (
	// revisionDuration of new audio causes another request for the growing utterance.
	revisionDuration = time.Second
	// An utterance that reaches maxUtteranceDuration is cut in the quietest cutWindowDuration of its last cutSearchDuration.
	maxUtteranceDuration, cutSearchDuration, cutWindowDuration = 8 * time.Second, 3 * time.Second, 100 * time.Millisecond
	// minFileDuration exceeds the second below which whisper.cpp returns no text.
	minFileDuration = 1100 * time.Millisecond
	// blankAudioMarker is whisper.cpp's text for silence.
	blankAudioMarker = "[BLANK_AUDIO]"
)

// serverRecognizer uses the interface of POST /v1/audio/transcriptions. That takes whole files, so a session sends the current
// utterance again as it grows. A slow server gets fewer revisions.
type serverRecognizer struct {
	service    Service
	url, model string
}

func (recognizer *serverRecognizer) runSession(ctx context.Context, language string, input <-chan audioBlock, handleResult func(result)) error {
	// samples is the current utterance, which begins at startIndex of the input. The last request had sentCount of them.
	var samples []int16
	var startIndex, sentCount int64
	sendSamples := func(count int64, isFinal bool) error {
		text, err := recognizer.transcribeSamples(ctx, language, samples[:count])
		if err != nil {
			return err
		}
		handleResult(result{text: text, start: getDuration(startIndex), end: getDuration(startIndex + count), isFinal: isFinal})
		if sentCount = count; isFinal {
			samples, startIndex, sentCount = samples[count:], startIndex+count, 0
		}
		return nil
	}
	for {
		var block audioBlock
		var isOpen bool
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case block, isOpen = <-input:
		}
		if !isOpen {
			return nil
		}
		if !block.isSeparator {
			samples = append(samples, block.samples...)
		}
		var err error
		switch count := int64(len(samples)); {
		case block.isSeparator:
			err = sendSamples(count, true)
			startIndex += int64(len(block.samples))
			handleResult(result{end: getDuration(startIndex)})
		case count >= countSamples(maxUtteranceDuration):
			err = sendSamples(findCutIndex(samples), true)
		case len(input) == 0 && count-sentCount >= countSamples(revisionDuration):
			err = sendSamples(count, false)
		}
		if err != nil {
			return err
		}
	}
}

// findCutIndex returns the index at which a cut is least likely to divide a word.
func findCutIndex(samples []int16) int64 {
	window, length := countSamples(cutWindowDuration), int64(len(samples))
	bestIndex := length - window
	for index := length - countSamples(cutSearchDuration); index+window <= length; index += window / 4 {
		if getPower(samples[index:index+window]) < getPower(samples[bestIndex:bestIndex+window]) {
			bestIndex = index
		}
	}
	return bestIndex + window/2
}

// encodeWAV appends silence up to minFileDuration.
func encodeWAV(samples []int16) []byte {
	const sampleBytes, formatBytes, headerBytes, pcmFormat = 2, 16, 36, 1
	padding := make([]int16, max(countSamples(minFileDuration)-int64(len(samples)), 0))
	dataBytes := uint32(sampleBytes * (len(samples) + len(padding)))
	var file bytes.Buffer
	for _, field := range []any{
		[]byte("RIFF"), headerBytes + dataBytes, []byte("WAVEfmt "), uint32(formatBytes), uint16(pcmFormat), uint16(1),
		uint32(sampleRate), uint32(sampleRate * sampleBytes), uint16(sampleBytes), uint16(8 * sampleBytes), []byte("data"), dataBytes, samples, padding,
	} {
		_ = binary.Write(&file, binary.LittleEndian, field) // A buffer accepts every write.
	}
	return file.Bytes()
}

func (recognizer *serverRecognizer) transcribeSamples(ctx context.Context, language string, samples []int16) (string, error) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	baseLanguage, _, _ := strings.Cut(language, "-") // The interface takes an ISO 639-1 code.
	// A buffer accepts every write.
	for _, field := range [][2]string{{"model", recognizer.model}, {"language", baseLanguage}, {"response_format", "json"}} {
		_ = form.WriteField(field[0], field[1])
	}
	file, _ := form.CreateFormFile("file", "speech.wav")
	_, _ = file.Write(encodeWAV(samples))
	_ = form.Close()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, recognizer.url, &body)
	if err != nil {
		return "", err
	}
	if request.Header.Set("Content-Type", form.FormDataContentType()); recognizer.service.APIKey != "" {
		request.Header.Set("Authorization", "Bearer "+recognizer.service.APIKey)
	}
	text, err := recognizer.service.fetchText(request, "text")
	return strings.TrimSpace(strings.ReplaceAll(text, blankAudioMarker, "")), err
}
