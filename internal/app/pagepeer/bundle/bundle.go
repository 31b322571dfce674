// Package bundle embeds the attendee's and the speaker's WebAssembly modules and the Go runtime's script, and serves them under
// their content hash. All are committed, because `go install` runs no generator. `make module` rebuilds them.
package bundle

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/andybalholm/brotli"
)

var (
	//go:embed peer.wasm.br
	attendeeModule []byte
	//go:embed speaker.wasm.br
	speakerModule []byte
	//go:embed wasm_exec.js
	runtimeScript []byte

	getPathPrefix = sync.OnceValue(func() string {
		hash := sha256.Sum256(slices.Concat(attendeeModule, speakerModule, runtimeScript))
		return fmt.Sprintf("/module/%x/", hash[:12])
	})
	getGzipRuntime = sync.OnceValue(func() []byte { return compressGzip(runtimeScript) })
)

func compressGzip(plain []byte) []byte {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(plain) // A buffer accepts every write.
	_ = compressor.Close()
	return compressed.Bytes()
}

// GetModulePath returns the URL path of the attendee's module.
func GetModulePath() string { return getPathPrefix() + "peer.wasm" }

// GetSpeakerModulePath returns the URL path of the speaker's module.
func GetSpeakerModulePath() string { return getPathPrefix() + "speaker.wasm" }

// GetRuntimePath returns the URL path of the script that the module needs.
func GetRuntimePath() string { return getPathPrefix() + "wasm_exec.js" }

// GetDownloadBytes returns the length of an attendee's two bodies for a browser that accepts Brotli and gzip.
func GetDownloadBytes() int { return len(attendeeModule) + len(getGzipRuntime()) }

// Mount serves those paths. Another build's paths are not found, so a cached module never meets another build's configuration.
func Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+GetRuntimePath(), func(writer http.ResponseWriter, request *http.Request) {
		body := runtimeScript
		if strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
			writer.Header().Set("Content-Encoding", "gzip")
			body = getGzipRuntime()
		}
		serveImmutable(writer, request, "text/javascript; charset=utf-8", body)
	})
	mux.Handle("GET "+GetModulePath(), newModuleHandler(attendeeModule))
	mux.Handle("GET "+GetSpeakerModulePath(), newModuleHandler(speakerModule))
}

func newModuleHandler(brotliModule []byte) http.Handler {
	getPlainModule := sync.OnceValue(func() []byte {
		plain, err := io.ReadAll(brotli.NewReader(bytes.NewReader(brotliModule)))
		if err != nil {
			panic(fmt.Errorf("decompress the embedded module: %w", err))
		}
		return plain
	})
	// getGzipModule is for clients behind a proxy that removes "br" from Accept-Encoding.
	getGzipModule := sync.OnceValue(func() []byte { return compressGzip(getPlainModule()) })
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body []byte
		switch accepted := request.Header.Get("Accept-Encoding"); {
		case strings.Contains(accepted, "br"):
			writer.Header().Set("Content-Encoding", "br")
			body = brotliModule
		case strings.Contains(accepted, "gzip"):
			writer.Header().Set("Content-Encoding", "gzip")
			body = getGzipModule()
		default:
			body = getPlainModule()
		}
		serveImmutable(writer, request, "application/wasm", body)
	})
}

func serveImmutable(writer http.ResponseWriter, request *http.Request, contentType string, body []byte) {
	writer.Header().Set("Access-Control-Allow-Origin", "*") // A page loads from another server while its own is down.
	writer.Header().Set("Vary", "Accept-Encoding")
	writer.Header().Set("Content-Type", contentType)
	writer.Header().Set("Cache-Control", "public, max-age=31536000, immutable")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(body))
}
