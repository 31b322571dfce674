package browsertest

import (
	"cmp"
	"context"
	_ "embed"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/cdproto/runtime"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"

	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	// waitTimeout only bounds a failing test, so it allows for a machine that is far overloaded.
	waitTimeout  = 90 * time.Second
	pollInterval = 150 * time.Millisecond

	maxLoggedErrorCount = 5
)

var (
	screenshotDirectory = flag.String("screenshots", "", "directory that receives a screenshot of each page state")

	// namespaceOptions apply to every browser of a process that runs one test in a namespace.
	namespaceOptions []chromedp.ExecAllocatorOption

	//go:embed testdata/probe.js
	probeScript string
	//go:embed testdata/devices.js
	devicesScript string
)

// waitUntil polls check until it returns nil, and fails with its last error after waitTimeout.
func waitUntil(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", waitTimeout, err)
		}
	}
}

type browser struct {
	t   *testing.T
	ctx context.Context
}

// startBrowser starts Chromium without any flag that relaxes its rules for loopback.
func startBrowser(t *testing.T, extraOptions ...chromedp.ExecAllocatorOption) *browser {
	t.Helper()
	options := []chromedp.ExecAllocatorOption{
		chromedp.ExecPath(testutil.FindProgram(t, "chromium")), chromedp.Headless, chromedp.DisableGPU, chromedp.NoFirstRun, chromedp.NoDefaultBrowserCheck,
		chromedp.WSURLReadTimeout(waitTimeout), chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
	}
	for _, name := range []string{
		"disable-background-networking", "disable-component-update", "disable-sync", "disable-quic", "disable-dev-shm-usage",
		"disable-background-timer-throttling", "disable-renderer-backgrounding", "disable-backgrounding-occluded-windows",
		"use-fake-device-for-media-stream", "use-fake-ui-for-media-stream",
	} {
		options = append(options, chromedp.Flag(name, true))
	}
	options = append(options, namespaceOptions...)
	allocatorCtx, cancelAllocator := chromedp.NewExecAllocator(context.WithoutCancel(t.Context()), append(options, extraOptions...)...)
	ctx, cancel := chromedp.NewContext(allocatorCtx)
	t.Cleanup(func() {
		cancel()
		cancelAllocator()
	})
	if err := chromedp.Do(ctx); err != nil {
		t.Fatalf("start Chromium: %v", err)
	}
	return &browser{t: t, ctx: ctx}
}

type page struct {
	t   *testing.T
	ctx context.Context
	// closePage closes the tab.
	closePage context.CancelFunc
	// isPolicyErrorExpected is set by a test that provokes the browser's security rules.
	isPolicyErrorExpected atomic.Bool
}

// useDefaultPolicies restores the rules for autoplay and for hidden tabs. It also removes the fake permission prompt,
// because a page that may capture is allowed to play.
var useDefaultPolicies = []chromedp.ExecAllocatorOption{
	chromedp.Flag("autoplay-policy", "document-user-activation-required"), chromedp.Flag("use-fake-ui-for-media-stream", false),
	chromedp.Flag("disable-background-timer-throttling", false), chromedp.Flag("disable-renderer-backgrounding", false),
}

// withoutWebCodecs is a script that leaves a page only WHEP.
const withoutWebCodecs = "delete window.AudioDecoder"

// openPage loads url in the result of openTab.
func (browser *browser) openPage(url string, scripts ...string) *page {
	browser.t.Helper()
	opened := browser.openTab(scripts...)
	opened.run(loadURL(url))
	return opened
}

// openTab opens a tab whose pages have the probe and scripts. An uncaught exception or a violation of
// the page's content security policy fails the test.
func (browser *browser) openTab(scripts ...string) *page {
	t := browser.t
	t.Helper()
	ctx, cancel := chromedp.NewContext(browser.ctx)
	opened := &page{t: t, ctx: ctx, closePage: cancel}
	width, height := int64(640), int64(400) // Software compositing costs in proportion to the area.
	if *screenshotDirectory != "" {
		width, height = 1280, 760
	}
	opened.run(chromedp.EmulateViewport(width, height), chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		if _, err := chromedp.Call(ctx, emulation.SetFocusEmulationEnabled, emulation.SetFocusEmulationEnabledParams{Enabled: true}); err != nil {
			return err
		}
		source := "{" + strings.Join(append([]string{probeScript}, scripts...), "}\n{") + "}"
		_, err := chromedp.Call(ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: source})
		return err
	}))
	messages, isDone := chromedp.Console(ctx), make(chan struct{})
	var errorTexts []string
	go func() {
		defer close(isDone)
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security" && message.Type == "error" && !opened.isPolicyErrorExpected.Load()) {
				t.Errorf("page reported: %v", message)
			} else if err == nil && message.Type == "error" && len(errorTexts) < maxLoggedErrorCount {
				errorTexts = append(errorTexts, fmt.Sprint(message))
			}
		}
	}()
	t.Cleanup(func() {
		if t.Failed() {
			opened.logState()
		}
		cancel()
		if <-isDone; t.Failed() && len(errorTexts) > 0 {
			t.Logf("first errors in the page's console: %q", errorTexts)
		}
	})
	return opened
}

// getDeviceScript returns a script that gives a page a camera of color and a microphone of frequency.
func getDeviceScript(color string, frequency int) string {
	frameInterval := 125 * time.Millisecond // Three encoders and the relay must fit two cores.
	if *measureDuration > 0 {
		frameInterval = 40 * time.Millisecond
	}
	return fmt.Sprintf("window.devices = {color: %q, frequency: %d, frameIntervalMs: %d};\n%s", color, frequency, frameInterval.Milliseconds(), devicesScript)
}

func (page *page) run(actions ...chromedp.Action[chromedp.Void]) {
	page.t.Helper()
	// The first call binds the tab's lifetime to its context, so it has no timeout.
	err := chromedp.Do(page.ctx)
	if err == nil {
		ctx, cancel := context.WithTimeout(page.ctx, waitTimeout)
		defer cancel()
		err = chromedp.Do(ctx, actions...)
	}
	if err != nil {
		page.t.Fatalf("browser action: %v", err)
	}
}

func evaluate[T any](page *page, expression string) (T, error) {
	ctx, cancel := context.WithTimeout(page.ctx, waitTimeout)
	defer cancel()
	return chromedp.Run(ctx, chromedp.Evaluate[T](expression, chromedp.EvalAwaitPromise))
}

func withUserGesture(parameters *runtime.EvaluateParams) { parameters.UserGesture = new(true) }

func getValue[T any](page *page, expression string) T {
	page.t.Helper()
	value, err := evaluate[T](page, expression)
	if err != nil {
		page.t.Fatalf("evaluate %s: %v", expression, err)
	}
	return value
}

func (page *page) execute(statements string) {
	page.t.Helper()
	getValue[bool](page, "(async () => {"+statements+"; return true})()")
}

// click presses the mouse at the element's centre. chromedp.Click would use a cached copy of the document, and retry forever if that is stale.
func (page *page) click(selector string) {
	page.t.Helper()
	// Until every style sheet has loaded, a hidden element can count as visible.
	expression := fmt.Sprintf(`((element) => {
		if (![...document.querySelectorAll("link[rel=stylesheet]")].every((link) => link.sheet) || !element?.checkVisibility()) return {};
		element.scrollIntoViewIfNeeded();
		const box = element.getClientRects()[0];
		return {isVisible: true, x: box.x + box.width / 2, y: box.y + box.height / 2};
	})(document.querySelector(%q))`, selector)
	type position struct {
		IsVisible bool
		X, Y      float64
	}
	var centre position
	waitUntil(page.t, func() (err error) {
		if centre, err = evaluate[position](page, expression); !centre.IsVisible {
			return cmp.Or(err, fmt.Errorf("%s is hidden or missing, expected it to be visible", selector))
		}
		return nil
	})
	page.run(chromedp.MouseClickXY(centre.X, centre.Y))
}

func (page *page) waitForTrue(expression string) {
	page.t.Helper()
	page.waitForTrueOrReport(page.t, expression)
}

// waitForTrueOrReport is waitForTrue that reports a timeout to reporter.
func (page *page) waitForTrueOrReport(reporter testing.TB, expression string) {
	reporter.Helper()
	waitUntil(reporter, func() error {
		if isTrue, err := evaluate[bool](page, "Boolean("+expression+")"); !isTrue {
			return cmp.Or(err, fmt.Errorf("%s is false, expected true", expression))
		}
		return nil
	})
}

// waitForText waits until the element that selector matches is visible and contains expected.
func (page *page) waitForText(selector, expected string) {
	page.t.Helper()
	waitUntil(page.t, func() error {
		actual, err := evaluate[string](page, fmt.Sprintf("((element) => element?.checkVisibility() ? element.innerText : '')(document.querySelector(%q))", selector))
		if !strings.Contains(actual, expected) {
			return cmp.Or(err, fmt.Errorf("visible text of %s is %q, expected it to contain %q", selector, actual, expected))
		}
		return nil
	})
}

func (page *page) saveScreenshot(name string) {
	page.t.Helper()
	if *screenshotDirectory == "" {
		return
	}
	page.run(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		_, err := chromedp.Call(ctx, cdppage.BringToFront, struct{}{})
		return err
	}))
	image, err := chromedp.Run(page.ctx, chromedp.CaptureScreenshot())
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600)
	}
	if err != nil {
		page.t.Fatalf("save screenshot %s: %v", name, err)
	}
}

func (page *page) logState() {
	if state, err := evaluate[string](page, "JSON.stringify([location.href, document.body.innerText, probe.getTiles('body'), probe.toneBlockCounts])"); err == nil {
		page.t.Logf("page state: %s", state)
	}
}

// readCPUSeconds returns the CPU time of the browser's running processes.
func (browser *browser) readCPUSeconds() (seconds float64) {
	browser.t.Helper()
	result, err := chromedp.CallBrowser(browser.ctx, systeminfo.GetProcessInfo, struct{}{})
	testutil.CheckNoError(browser.t, err)
	for _, process := range result.ProcessInfo {
		seconds += process.CPUTime
	}
	return seconds
}
