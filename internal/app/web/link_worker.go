package web

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// mountLinkWorker serves the service worker that opens this origin's pages from serverURLs while it does not answer.
func mountLinkWorker(mux *http.ServeMux, serverURLs []string) {
	encodedURLs, _ := json.Marshal(serverURLs) // Strings always encode.
	script := fmt.Appendf(nil, "%s\nstartWorker(%s);\n", loadStaticFiles()["assets/link_worker.js"].plain, encodedURLs)
	mountServiceWorker(mux, "/link_worker.js", script)
}

func mountServiceWorker(mux *http.ServeMux, path string, script []byte) {
	mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", contentTypes[".js"])
		writer.Header().Set("Cache-Control", "no-cache")
		_, _ = writer.Write(script) // After an error, the browser tries again with the next page.
	})
}
