package autocaption

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func startService(t *testing.T, pattern string, handle http.HandlerFunc) (serverURL string, service Service) {
	t.Helper()
	mux := http.NewServeMux()
	mux.HandleFunc(pattern, handle)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL, Service{HTTPClient: server.Client(), APIKey: "key"}
}

// checkPrograms returns the result of Captioner.CheckPrograms. translatorTarget may be empty.
func checkPrograms(t *testing.T, recognizerTarget, translatorTarget string, service Service) error {
	t.Helper()
	config := Config{
		Name: "test", Language: "en", MaxLag: time.Second, Logger: slog.New(slog.DiscardHandler), Deployment: &deployment.Deployment{Regions: []deployment.Region{{}}},
	}
	if !strings.Contains(recognizerTarget+translatorTarget, "sleep") {
		config.MaxLag = testutil.Timeout
	}
	var err error
	config.Recognizer, err = NewRecognizer(recognizerTarget, "model", service)
	testutil.CheckNoError(t, err)
	if translatorTarget != "" {
		translator, err := NewTranslator(translatorTarget, service)
		testutil.CheckNoError(t, err)
		config.Translators = map[string]Translator{"es": translator}
	}
	captioner, err := New(config)
	testutil.CheckNoError(t, err)
	return captioner.CheckPrograms(t.Context())
}

func TestServerGetsAGrowingUtteranceAsWAVAndALongOneIsCutInItsQuietestPart(t *testing.T) {
	serverURL, service := startService(t, "POST /v1/audio/transcriptions", func(writer http.ResponseWriter, request *http.Request) {
		file, _, err := request.FormFile("file")
		fields := fmt.Sprint(request.Header.Get("Authorization"), request.PostForm)
		if expected := "Bearer keymap[language:[pt] model:[small] response_format:[json]]"; err != nil || fields != expected {
			t.Errorf("the request has %s and the error %v, expected %s", fields, err, expected)
			return
		}
		const headerBytes, format = 44, "WAVEfmt \x10\x00\x00\x00\x01\x00\x01\x00\x80\x3e\x00\x00\x00\x7d\x00\x00\x02\x00\x10\x00data"
		wav, _ := io.ReadAll(file)
		if !bytes.HasPrefix(wav[8:], []byte(format)) || int(binary.LittleEndian.Uint32(wav[4:])) != len(wav)-8 || int(binary.LittleEndian.Uint32(wav[40:])) != len(wav)-headerBytes {
			t.Errorf("the header is %q, expected that of %d bytes of 16 kHz mono PCM", wav[:headerBytes], len(wav)-headerBytes)
		}
		fmt.Fprintf(writer, `{"text": " %v [BLANK_AUDIO]\n"}`, getDuration(int64(len(wav)-headerBytes)/2))
	})
	recognizer, err := NewRecognizer(serverURL+"/v1/", "small", service)
	testutil.CheckNoError(t, err)
	input := make(chan audioBlock)
	go func() {
		defer close(input)
		for _, samples := range [][]int16{
			newSamples(500*time.Millisecond, 900), newSamples(500*time.Millisecond, 900), newSamples(5*time.Second, 900),
			slices.Concat(newSamples(100*time.Millisecond, 90), newSamples(1900*time.Millisecond, 900)),
		} {
			input <- audioBlock{samples: samples}
		}
		input <- audioBlock{samples: newSamples(separatorDuration, 0), isSeparator: true}
	}()
	var actual string
	testutil.CheckNoError(t, recognizer.runSession(t.Context(), "pt-BR", input, func(next result) {
		actual += fmt.Sprintf("%v-%v %q %v; ", next.start, next.end, next.text, next.isFinal)
	}))
	if expected := `0s-1s "1.1s" false; 0s-6s "6s" false; 0s-6.05s "6.05s" true; 6.05s-8s "1.95s" true; 0s-9s "" false; `; actual != expected {
		t.Errorf("the results are %s, expected %s", actual, expected)
	}
}

func TestLibreTranslateGetsItsLanguageCodesAndKey(t *testing.T) {
	serverURL, service := startService(t, "POST /translate", func(writer http.ResponseWriter, request *http.Request) {
		var fields map[string]string
		testutil.CheckNoError(t, json.NewDecoder(request.Body).Decode(&fields))
		testutil.CheckNoError(t, json.NewEncoder(writer).Encode(map[string]string{"translatedText": fmt.Sprint(request.Header.Get("Content-Type"), fields)}))
	})
	translate, err := NewTranslator(serverURL, service)
	testutil.CheckNoError(t, err)
	actual, err := translate(t.Context(), "<b> & more", "en-US", "zh-Hans")
	if expected := "application/jsonmap[api_key:key format:text q:<b> & more source:en target:zh-Hans]"; err != nil || actual != expected {
		t.Errorf("the request is %q with the error %v, expected %q", actual, err, expected)
	}
}

func TestServersErrorIsNamedAndARedirectIsNotFollowed(t *testing.T) {
	var redirectCount atomic.Int32
	otherURL, _ := startService(t, "/", func(http.ResponseWriter, *http.Request) { redirectCount.Add(1) })
	for _, test := range []struct {
		status         int
		body, expected string
	}{
		{http.StatusOK, `{"error": "failed to read audio data"}`, `200 OK with the error "failed to read audio data"`},
		{http.StatusUnauthorized, `{"error": {"message": "wrong key"}}`, `401 Unauthorized with the error "wrong key"`},
		{http.StatusOK, `<html>`, `expected 200 and JSON with a "text"`},
		{http.StatusTemporaryRedirect, `{"text": "moved"}`, "/inference answered 307"},
	} {
		serverURL, service := startService(t, "POST /inference", func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Location", otherURL)
			writer.WriteHeader(test.status)
			fmt.Fprint(writer, test.body)
		})
		testutil.CheckError(t, checkPrograms(t, serverURL+"/inference", "", service), test.expected)
	}
	if count := redirectCount.Load(); count > 0 {
		t.Errorf("the redirect's target got %d requests, expected none", count)
	}
}

func TestAddressWithoutASchemeIsNoCommand(t *testing.T) {
	for _, target := range []string{"localhost:8080", "127.0.0.1:8080/inference", "[::1]:8080", "http://"} {
		_, recognizerError := NewRecognizer(target, "", Service{})
		_, translatorError := NewTranslator(target, Service{})
		testutil.CheckError(t, recognizerError, "expected http://")
		testutil.CheckError(t, translatorError, "expected http://")
	}
}

func TestEmptyTranslationIsNoProblem(t *testing.T) {
	captioner := &Captioner{config: Config{MaxLag: time.Second}, problems: problemSet{logger: slog.New(slog.DiscardHandler)}}
	track := newLanguageTrack(captioner, "es", func(context.Context, string, string, string) (string, error) { return "\n", nil })
	entry := &utteranceEntry{latest: utterance{text: "will"}}
	track.convertUtterance(t.Context(), entry)
	if problems := captioner.problems.listProblems(); problems != nil || entry.lines != nil || entry.converted != entry.latest {
		t.Errorf("the problems are %q and the entry is %+v, expected no problem and a conversion to no line", problems, entry)
	}
}

func FuzzParseResultReturnsOrderedTimes(f *testing.F) {
	for _, seed := range []string{`{"end": 1}`, `{"text": "a", "start": 2, "end": 1}`, `{"text": "a", "end": 1}`, `{"end": 1e300}`, `{"end": -1}`, `null`} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if parsed, err := parseResult(line); err == nil && (parsed.start < 0 || parsed.end < parsed.start || len(parsed.text) > maxTextBytes) {
			t.Errorf("%q is parsed as %+v, expected an error", line, parsed)
		}
	})
}
