package web

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"html"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
)

const (
	// The retry delay is random within these bounds, which spreads the retries of a whole audience.
	minBusySeconds, maxBusySeconds = 2, 8
	// busyScript replaces the Refresh header, which does not reload a URL with a fragment.
	busyScript = `setTimeout(() => location.reload(), 1000 * document.body.dataset.seconds)`
	// busyPageFormat needs no further request.
	busyPageFormat = `<!doctype html><html lang="%[2]s"><meta name="viewport" content="width=device-width, initial-scale=1">` +
		`<meta name="color-scheme" content="dark light"><title>%[3]s</title><body data-seconds="%[1]d"><main><h1>%[3]s</h1>` +
		`<p>%[4]s</p></main><script>` + busyScript + `</script>`
)

var busyScriptHash = sha256.Sum256([]byte(busyScript))

// BusyHandler answers 503 with a retry hint. A navigation gets a page that reloads itself after that delay.
// That page has neither data nor controls, so any site may frame it, and a portal's frame recovers.
var BusyHandler = httpapi.AllowCrossOrigin(httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
	seconds := minBusySeconds + rand.N(maxBusySeconds-minBusySeconds+1) //nolint:gosec // Jitter is not a secret.
	if !strings.Contains(request.Header.Get("Accept"), "text/html") {
		return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: "the server is busy", RetryAfter: time.Duration(seconds) * time.Second}
	}
	header := writer.Header()
	header.Set("Content-Security-Policy", "default-src 'none'; script-src 'sha256-"+base64.StdEncoding.EncodeToString(busyScriptHash[:])+"'")
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Cache-Control", "no-store")
	header.Set("Retry-After", strconv.Itoa(seconds))
	writer.WriteHeader(http.StatusServiceUnavailable)
	language := selectLanguage(request)
	detail := strings.ReplaceAll(getMessage(language, "busy_detail"), "{seconds}", strconv.Itoa(seconds))
	_, _ = fmt.Fprintf(writer, busyPageFormat, seconds, language, html.EscapeString(getMessage(language, "busy")), html.EscapeString(detail)) // A client that has gone needs no report.
	return nil
}))
