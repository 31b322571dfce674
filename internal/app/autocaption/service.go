package autocaption

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

// Service is the access to a recognizer's or translator's server. A program does not use it.
type Service struct {
	HTTPClient *http.Client
	// APIKey may be empty.
	APIKey string
}

// urlPattern also matches HOST:PORT, so that resolveEndpoint can name the missing scheme.
var urlPattern = regexp.MustCompile(`(?i)^(https?://|[a-z0-9.\[\]:-]+:\d+(/\S*)?$)`)

func isURL(target string) bool { return urlPattern.MatchString(target) }

// resolveEndpoint completes the path of target if that is a parent of defaultPath, such as "/" or "/v1".
func resolveEndpoint(target, defaultPath string) (string, error) {
	parsed, err := url.Parse(target)
	if err != nil || parsed.Host == "" {
		return "", fmt.Errorf("the URL is %q, expected http:// or https:// and a host, as in http://HOST:8080%s", target, defaultPath)
	}
	if strings.HasPrefix(defaultPath, strings.TrimSuffix(parsed.Path, "/")+"/") {
		parsed.Path = defaultPath
	}
	return parsed.String(), nil
}

// fetchText sends request, and returns the string textField of the JSON response. It follows no redirect, which would send the
// meeting to a host that the operator has not named.
func (service Service) fetchText(request *http.Request, textField string) (string, error) {
	client := *service.HTTPClient
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := client.Do(request)
	if urlError, isURLError := errors.AsType[*url.Error](err); isURLError {
		// The URL is omitted, since its query can have a key.
		return "", fmt.Errorf("the request to %s failed: %w", request.URL.Host, cmp.Or(context.Cause(request.Context()), urlError.Err))
	}
	defer response.Body.Close()
	var fields map[string]any
	_ = json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(&fields) // An error page need not be JSON.
	text, hasText := fields[textField].(string)
	if response.StatusCode == http.StatusOK && hasText && len(text) <= maxTextBytes {
		return text, nil
	}
	// whisper.cpp reports an error with the status 200, and OpenAI nests its message.
	message, _ := fields["error"].(string)
	if nested, isNested := fields["error"].(map[string]any); isNested {
		message, _ = nested["message"].(string)
	}
	if message == "" {
		return "", fmt.Errorf("%s%s answered %s, expected 200 and JSON with a %q of at most %d bytes", request.URL.Host, request.URL.Path, response.Status, textField, maxTextBytes)
	}
	return "", fmt.Errorf("%s%s answered %s with the error %.160q", request.URL.Host, request.URL.Path, response.Status, message)
}
