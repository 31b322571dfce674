package web

import (
	"fmt"
	"net/http"

	"example.com/meshrelay/internal/app/pagepeer/bundle"
)

// mountResendWorker serves the service worker that sends the spool of a closed speaker page. It cannot import Go's runtime dynamically.
func mountResendWorker(mux *http.ServeMux) {
	mountServiceWorker(mux, "/resend_worker.js", fmt.Appendf(nil, "import %q;\nimport \"/assets/resend_worker.js\";\n", bundle.GetRuntimePath()))
}
