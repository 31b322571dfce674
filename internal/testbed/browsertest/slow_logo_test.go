package browsertest

import (
	"context"
	"testing"

	"github.com/chromedp/cdproto/fetch"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestWHEPPageFinishesLoadingWithoutItsLogo(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	viewer := startBrowser(t).openTab(withoutWebCodecs)
	viewer.run(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		// Nothing continues the intercepted request.
		if _, err := chromedp.Call(ctx, fetch.Enable, fetch.EnableParams{Patterns: []*fetch.RequestPattern{{URLPattern: "*/logo.svg*"}}}); err != nil {
			return err
		}
		_, err := chromedp.Call(ctx, cdppage.Navigate, cdppage.NavigateParams{URL: issueLink(t, cluster, viewerClaims)})
		return err
	}))
	viewer.click("#join")
	viewer.waitForText("#phase", "Live")
	viewer.waitForTrue(`document.readyState === "complete" && !document.images[0].complete`)
}
