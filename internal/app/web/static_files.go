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
	// translations has a translated page by language, and is nil for other files.
	translations map[string]*staticFile
}

func listEmbeddedFiles() []string {
	names, _ := fs.Glob(embeddedFiles, "*/*") // The pattern is valid.
	return names
}

// getVersionQuery returns the query with which a URL names this build's copy of an asset. That response may be cached forever.
var getVersionQuery = sync.OnceValue(func() string {
	hash := sha256.New()
	for _, name := range listEmbeddedFiles() {
		source, _ := embeddedFiles.ReadFile(name) // Glob found it.
		hash.Write(source)
	}
	return fmt.Sprintf("v=%x", hash.Sum(nil)[:8])
})

var loadStaticFiles = sync.OnceValue(func() map[string]*staticFile {
	files := map[string]*staticFile{}
	for _, name := range listEmbeddedFiles() {
		files[name] = newStaticFile(buildFile(name, defaultLanguage))
	}
	for _, name := range translatedPageNames {
		files[name].translations = map[string]*staticFile{}
		for _, language := range pageLanguages {
			files[name].translations[language] = newStaticFile(buildFile(name, language))
		}
	}
	return files
})

func newStaticFile(plain []byte) *staticFile {
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(plain) // A buffer accepts every write.
	_ = compressor.Close()
	hash := sha256.Sum256(plain)
	return &staticFile{plain: plain, compressed: compressed.Bytes(), entityTag: fmt.Sprintf(`W/"%x"`, hash[:8])}
}

// contentTypes overrides the system's table, which on Windows may map .js to text/plain.
var contentTypes = map[string]string{".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8"}

func serveFile(writer http.ResponseWriter, request *http.Request, name string) {
	file := loadStaticFiles()[name]
	if file == nil {
		http.NotFound(writer, request)
		return
	}
	header := writer.Header()
	header.Set("Vary", "Accept-Encoding")
	if file.translations != nil {
		file = file.translations[selectLanguage(request)]
		header.Add("Vary", languageHeaders)
	}
	body := file.plain
	if strings.Contains(request.Header.Get("Accept-Encoding"), "gzip") {
		header.Set("Content-Encoding", "gzip")
		body = file.compressed
	}
	contentType, isKnown := contentTypes[path.Ext(name)]
	if !isKnown {
		contentType = mime.TypeByExtension(path.Ext(name))
	}
	header.Set("Content-Type", contentType)
	header.Set("ETag", file.entityTag)
	if request.URL.RawQuery == getVersionQuery() && strings.HasPrefix(name, "assets/") {
		header.Set("Cache-Control", "public, max-age=31536000, immutable")
	} else {
		header.Set("Cache-Control", "no-cache")
	}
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
