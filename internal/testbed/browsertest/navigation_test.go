package browsertest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

const loadPollInterval = 20 * time.Millisecond

// loadStateExpression is "complete" once the scripts have run, and the style sheets and images have loaded. The load event can come
// later or never: a media element that a script creates before it delays it until that element's first frame.
const loadStateExpression = `document.isPrevious ? "previous" :
	performance.getEntriesByType("navigation")[0]?.domContentLoadedEventEnd > 0 && [...document.images].every((image) => image.complete) &&
	[...document.querySelectorAll("link[rel=stylesheet]")].every((link) => link.sheet) ? "complete" : document.readyState`

// loadDocument calls startNavigation and waits until the next document has loaded. It asks the document, so a timeout
// has its readyState, which chromedp's wait for navigation events does not report.
func loadDocument(startNavigation func(ctx context.Context) error) chromedp.Action[chromedp.Void] {
	return chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		if _, err := chromedp.Run(ctx, chromedp.Evaluate[bool]("document.isPrevious = true")); err != nil {
			return err
		}
		if err := startNavigation(ctx); err != nil {
			return err
		}
		var lastState string
		for ; ctx.Err() == nil; time.Sleep(loadPollInterval) {
			// An evaluation fails while the document is replaced.
			if state, err := chromedp.Run(ctx, chromedp.Evaluate[string](loadStateExpression)); err == nil {
				lastState = state
			}
			if lastState == "complete" {
				return nil
			}
		}
		return fmt.Errorf("the document's state is %q, expected complete: %w", lastState, ctx.Err())
	})
}

func loadURL(url string) chromedp.Action[chromedp.Void] {
	return loadDocument(func(ctx context.Context) error {
		result, err := chromedp.Call(ctx, cdppage.Navigate, cdppage.NavigateParams{URL: url})
		if err == nil && result.ErrorText != "" {
			return fmt.Errorf("navigate to %s: %s", url, result.ErrorText)
		}
		return err
	})
}

func reloadDocument() chromedp.Action[chromedp.Void] {
	return loadDocument(func(ctx context.Context) error {
		_, err := chromedp.Call(ctx, cdppage.Reload, cdppage.ReloadParams{})
		return err
	})
}

func TestPageWhoseVideoHasNoFrameCountsAsLoaded(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, `<!DOCTYPE html><img src="/image"><script>
			window.video = Object.assign(document.createElement("video"), {srcObject: new MediaStream([new MediaStreamTrackGenerator({kind: "video"})])})
		</script>`)
	}))
	t.Cleanup(server.Close)
	startBrowser(t).openPage(server.URL).checkTrue(`document.readyState === "interactive"`)
}
