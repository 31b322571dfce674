// Package web serves the attendee and speaker pages and their HTTP API, from servers and from agents.
//
// Pages and assets are embedded and public. Everything else needs a bearer token, which a page reads
// from its link's fragment. docs/reference/api.md lists the endpoints and their roles.
//
// A further page adds its HTML to pages/ and its modules to assets/, and is served with ServePage.
// assets/base.css, dom.js and api.js are not specific to any page.
package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"mime"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
)

//go:embed assets pages
var embeddedFiles embed.FS

// staticFile is an embedded file, prepared once for all requests.
type staticFile struct {
	plain, compressed []byte
	entityTag         string
}

var loadStaticFiles = sync.OnceValue(func() map[string]*staticFile {
	files := map[string]*staticFile{}
	names, _ := fs.Glob(embeddedFiles, "*/*") // The pattern is valid.
	for _, name := range names {
		plain, _ := embeddedFiles.ReadFile(name) // Glob found it.
		if name == bundledScriptName {
			plain = bundleScript(name)
		}
		var compressed bytes.Buffer
		compressor := gzip.NewWriter(&compressed)
		_, _ = compressor.Write(plain) // A buffer accepts every write.
		_ = compressor.Close()
		hash := sha256.Sum256(plain)
		files[name] = &staticFile{plain: plain, compressed: compressed.Bytes(), entityTag: fmt.Sprintf(`W/"%x"`, hash[:8])}
	}
	return files
})

// contentTypes overrides the system's table, which on Windows may map .js to text/plain.
var contentTypes = map[string]string{".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8"}

func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	file := loadStaticFiles()[name]
	if file == nil {
		http.NotFound(writer, request)
		return
	}
	header, body := writer.Header(), file.plain
	if strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		body = file.compressed
	}
	contentType, isKnown := contentTypes[path.Ext(name)]
	if !isKnown {
		contentType = mime.TypeByExtension(path.Ext(name))
	}
	header.Set("Content-Type", contentType)
	header.Set("Vary", "Accept-Encoding")
	header.Set("ETag", file.entityTag)
	header.Set("Cache-Control", "no-cache")
	header.Set("X-Content-Type-Options", "nosniff")
	// link_worker.js fetches these public files for the pages of other servers.
	header.Set("Access-Control-Allow-Origin", "*")
	header.Set("Access-Control-Expose-Headers", "Content-Security-Policy, Referrer-Policy, X-Content-Type-Options")
	http.ServeContent(writer, request, name, time.Time{}, bytes.NewReader(body))
}

// MountAssets serves the styles, scripts and images under /assets/.
func MountAssets(mux *http.ServeMux) {
	mux.HandleFunc("GET /assets/{name}", func(writer http.ResponseWriter, request *http.Request) {
		serveFile(writer, request, "assets/"+request.PathValue("name"))
	})
}

// ServePage returns the handler of the file name in pages/. The page may run only this origin's
// scripts, and may contact only this origin and otherOrigins.
func ServePage(name string, otherOrigins []string) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		setPageHeaders(writer.Header(), otherOrigins)
		serveFile(writer, request, "pages/"+name)
	})
}

func setPageHeaders(header http.Header, otherOrigins []string) {
	sources := []string{"'self'"}
	for _, origin := range otherOrigins {
		// A policy cannot name an IPv6 address, so the whole scheme stands in for it.
		if scheme, host, _ := strings.Cut(origin, "//"); strings.HasPrefix(host, "[") {
			origin = scheme
		}
		sources = append(sources, origin)
	}
	origins := strings.Join(sources, " ")
	header.Set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; media-src "+origins+"; connect-src "+origins)
	header.Set("Referrer-Policy", "no-referrer")
}
