package browsertest

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/web"
)

func TestBusyPageReloadsItsLinkAfterTheRetryDelay(t *testing.T) {
	browser := startBrowser(t)
	var retryTime atomic.Pointer[time.Time]
	mux := http.NewServeMux()
	mux.HandleFunc("/{$}", func(writer http.ResponseWriter, request *http.Request) {
		if expected := retryTime.Load(); expected != nil {
			if lead := time.Until(*expected); lead > 0 {
				t.Errorf("the page reloaded %v before the end of Retry-After, expected no earlier request", lead)
			}
			_, _ = io.WriteString(writer, "<h1>Admitted</h1>")
			return
		}
		web.BusyHandler.ServeHTTP(writer, request)
		seconds, err := strconv.Atoi(writer.Header().Get("Retry-After"))
		if err != nil {
			t.Error(err)
		}
		retryTime.Store(new(time.Now().Add(time.Duration(seconds) * time.Second)))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	page := browser.openPage(server.URL + "/#token=abc")
	page.waitForText("h1", "Admitted")
	page.waitForTrue(`location.hash === "#token=abc"`)
}
