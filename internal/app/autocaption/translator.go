package autocaption

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
)

// Translator returns text in targetLanguage. Its error is shown to the producers.
type Translator func(ctx context.Context, text, sourceLanguage, targetLanguage string) (string, error)

// NewTranslator returns the translator for target: the URL of a LibreTranslate server, or a shell command that is run for each text.
func NewTranslator(target string, service Service) (Translator, error) {
	if strings.TrimSpace(target) == "" {
		return nil, errors.New("the translator is empty, expected a command or a URL")
	}
	if !isURL(target) {
		return func(ctx context.Context, text, _, _ string) (string, error) {
			return translateWithProgram(ctx, target, text)
		}, nil
	}
	endpoint, err := resolveEndpoint(target, "/translate")
	return func(ctx context.Context, text, sourceLanguage, targetLanguage string) (string, error) {
		fields := map[string]string{"q": text, "source": getModelLanguage(sourceLanguage), "target": getModelLanguage(targetLanguage), "format": "text"}
		if service.APIKey != "" {
			fields["api_key"] = service.APIKey
		}
		body, _ := json.Marshal(fields) // Strings always encode.
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint, bytes.NewReader(body))
		if err != nil {
			return "", err
		}
		request.Header.Set("Content-Type", "application/json")
		return service.fetchText(request, "translatedText")
	}, err
}

// getModelLanguage returns LibreTranslate's code for a BCP 47 tag. It has one model for each language, except Chinese and Portuguese.
func getModelLanguage(tag string) string {
	if tag == "pt-BR" || tag == "zh-Hans" || tag == "zh-Hant" {
		return tag
	}
	base, _, _ := strings.Cut(tag, "-")
	return base
}

// limitedBuffer refuses more than maxTextBytes.
type limitedBuffer struct{ data []byte }

func (buffer *limitedBuffer) Write(data []byte) (int, error) {
	if len(buffer.data)+len(data) > maxTextBytes {
		return 0, fmt.Errorf("more than %d bytes of output", maxTextBytes)
	}
	buffer.data = append(buffer.data, data...)
	return len(data), nil
}

func translateWithProgram(ctx context.Context, command, text string) (string, error) {
	var output limitedBuffer
	process := newProcess(ctx, command)
	process.Stdin, process.Stdout = strings.NewReader(strings.Join(strings.Fields(text), " ")+"\n"), &output
	err := process.runProcess(ctx)
	return string(output.data), err
}
