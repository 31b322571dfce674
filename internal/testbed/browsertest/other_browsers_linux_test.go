package browsertest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// driverPort is where Firefox or WebKit's driver listens. Each test has a network namespace of its own.
const driverPort, driverAddress = "4444", "127.0.0.1:4444"

// foreignPage is a page in a browser that chromedp cannot drive.
type foreignPage struct {
	t *testing.T
	// evaluateText returns the value of expression, which is a string.
	evaluateText func(expression string) (string, error)
	// performActions takes WebDriver's input sources.
	performActions func(sources json.RawMessage) error
	// closeTab skips the confirmation. It is nil for WebKit.
	closeTab func()
}

func evaluateForeign[T any](page *foreignPage, expression string) (value T, err error) {
	text, err := page.evaluateText("JSON.stringify(" + expression + ")")
	return value, cmp.Or(err, json.Unmarshal([]byte(text), &value))
}

func (page *foreignPage) waitForTrue(expression string) {
	page.t.Helper()
	waitUntil(page.t, func() error {
		if isTrue, err := evaluateForeign[bool](page, "Boolean("+expression+")"); !isTrue {
			text, _ := page.evaluateText("document.body.innerText + JSON.stringify(window.probe?.status)") // It only adds detail.
			return cmp.Or(err, fmt.Errorf("%s is false, expected true; the page shows %q", expression, text))
		}
		return nil
	})
}

// joinMeeting clicks the button, after it has selected the sharing option sharing.
func (page *foreignPage) joinMeeting(sharing string) {
	page.t.Helper()
	page.waitForTrue(`document.querySelector("#join")?.hidden === false`)
	page.selectSharing(sharing)
	page.clickJoin()
}

func (page *foreignPage) clickJoin() {
	page.t.Helper()
	page.click("#join")
}

func (page *foreignPage) click(selector string) {
	page.t.Helper()
	box, err := evaluateForeign[struct{ X, Y float64 }](page, `document.querySelector("`+selector+`").getBoundingClientRect()`)
	testutil.CheckNoError(page.t, err)
	testutil.CheckNoError(page.t, page.performActions(fmt.Appendf(nil, `[{"type": "pointer", "id": "mouse", "actions": [
		{"type": "pointerMove", "x": %.0f, "y": %.0f}, {"type": "pointerDown", "button": 0}, {"type": "pointerUp", "button": 0}]}]`, box.X+10, box.Y+10)))
}

func (page *foreignPage) selectSharing(value string) {
	page.t.Helper()
	page.waitForTrue(`Object.assign(document.querySelector("#upload-limit"), {value: "` + value + `"}).dispatchEvent(new Event("change"))`)
}

// waitForMedia waits until the page plays sound and the picture expected from now on.
func (page *foreignPage) waitForMedia(expected picture) {
	page.t.Helper()
	page.waitForTrue("(probe.soundBlockCount = 0) === 0")
	waitForTile(page.t, expected, func() ([]tile, error) { return evaluateForeign[[]tile](page, `probe.getTiles("#stage")`) })
	page.waitForTrue(fmt.Sprint("probe.soundBlockCount >= ", minSoundBlockCount))
}

// startProgram runs a program and its children until the test ends, with homeDirectory as their home and sound server's directory.
func startProgram(t *testing.T, homeDirectory, name string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), testutil.FindProgram(t, name), arguments...)
	command.Env = append(os.Environ(), "HOME="+homeDirectory, "XDG_RUNTIME_DIR="+homeDirectory, "PULSE_SERVER=unix:"+filepath.Join(homeDirectory, "sound"))
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	testutil.CheckNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context has killed it.
}

// startSoundServer returns a home directory with an audio device, without which these browsers never start an AudioContext.
func startSoundServer(t *testing.T) (homeDirectory string) {
	t.Helper()
	homeDirectory = t.TempDir()
	socketPath := filepath.Join(homeDirectory, "sound")
	startProgram(t, homeDirectory, "pulseaudio", "-n", "--exit-idle-time=-1", "--use-pid-file=no", "--load=module-null-sink",
		"--load=module-native-protocol-unix auth-anonymous=1 socket="+socketPath)
	waitUntil(t, func() error {
		_, err := os.Stat(socketPath)
		return err
	})
	return homeDirectory
}

// startFirefox returns a function that opens url in the only tab, with the probe and script. It speaks WebDriver BiDi.
func startFirefox(t *testing.T) (openPage func(url, script string) *foreignPage) {
	t.Helper()
	homeDirectory := startSoundServer(t)
	// The last preference makes a fake device count as a capture, as a real one does for the autoplay policy.
	const fakeDevicePreferences = `user_pref("media.navigator.streams.fake", true); user_pref("media.navigator.permission.disabled", true);
		user_pref("media.navigator.permission.fake", true);`
	testutil.CheckNoError(t, os.WriteFile(filepath.Join(homeDirectory, "user.js"), []byte(fakeDevicePreferences), 0o600))
	startProgram(t, homeDirectory, "firefox-esr", "--headless", "--profile", homeDirectory, "--remote-debugging-port", driverPort)
	var socket *websocket.Conn
	waitUntil(t, func() (err error) {
		socket, _, err = websocket.Dial(t.Context(), "ws://"+driverAddress+"/session", nil) //nolint:bodyclose // Dial closes it.
		return err
	})
	t.Cleanup(func() { _ = socket.CloseNow() })
	type parameters = map[string]any
	type result struct {
		Context string
		Result  struct{ Value string }
	}
	call := func(method string, arguments parameters) (result, error) {
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		var response struct {
			Result  result
			Message string
		}
		// Without a subscription, every message is a response.
		err := cmp.Or(wsjson.Write(ctx, socket, parameters{"id": 1, "method": method, "params": arguments}), wsjson.Read(ctx, socket, &response))
		if err == nil && response.Message != "" {
			err = fmt.Errorf("%s: %s", method, response.Message)
		}
		return response.Result, err
	}
	_, err := call("session.new", parameters{"capabilities": parameters{}})
	testutil.CheckNoError(t, err)
	return func(url, script string) *foreignPage {
		tab, err := call("browsingContext.create", parameters{"type": "tab"})
		testutil.CheckNoError(t, err)
		_, err = call("script.addPreloadScript", parameters{"functionDeclaration": "() => {" + probeScript + script + "}", "contexts": []string{tab.Context}})
		testutil.CheckNoError(t, err)
		_, err = call("browsingContext.navigate", parameters{"context": tab.Context, "url": url, "wait": "complete"})
		testutil.CheckNoError(t, err)
		return &foreignPage{
			t: t,
			evaluateText: func(expression string) (string, error) {
				evaluated, err := call("script.evaluate", parameters{"expression": expression, "target": parameters{"context": tab.Context}, "awaitPromise": false})
				return evaluated.Result.Value, err
			},
			performActions: func(sources json.RawMessage) error {
				_, err := call("input.performActions", parameters{"context": tab.Context, "actions": sources})
				return err
			},
			closeTab: func() {
				_, err := call("browsingContext.close", parameters{"context": tab.Context})
				testutil.CheckNoError(t, err)
			},
		}
	}
}

// postCommand sends a command of classic WebDriver, and returns its value.
func postCommand[T any](t *testing.T, path string, command map[string]any) (value T, err error) {
	body, _ := json.Marshal(command) // The commands hold only strings and JSON.
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+driverAddress+path, bytes.NewReader(body))
	response, err := (&http.Client{Timeout: waitTimeout}).Do(request)
	if err != nil {
		return value, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", path, body)
	}
	return value, cmp.Or(err, json.Unmarshal(body, &struct{ Value *T }{&value}))
}

// openWebKitPage opens url in WebKitGTK's MiniBrowser.
func openWebKitPage(t *testing.T, url string) *foreignPage {
	t.Helper()
	startProgram(t, startSoundServer(t), "xvfb-run", "--auto-servernum", testutil.FindProgram(t, "WebKitWebDriver"), "--port="+driverPort)
	var sessionPath string
	waitUntil(t, func() error {
		session, err := postCommand[struct{ SessionID string }](t, "/session", map[string]any{"capabilities": struct{}{}})
		sessionPath = "/session/" + session.SessionID
		return err
	})
	opened := &foreignPage{
		t: t,
		evaluateText: func(expression string) (string, error) {
			return postCommand[string](t, sessionPath+"/execute/sync", map[string]any{"script": "return " + expression, "args": []any{}})
		},
		performActions: func(sources json.RawMessage) error {
			_, err := postCommand[any](t, sessionPath+"/actions", map[string]any{"actions": sources})
			return err
		},
	}
	_, err := postCommand[any](t, sessionPath+"/url", map[string]any{"url": url})
	testutil.CheckNoError(t, err)
	return opened
}

// The server is on 127.0.0.1, as in the demo. Firefox sends no WebRTC packet there.
func TestFirefoxPlaysFromAChromiumPageAndSuppliesOne(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	expected, openFirefoxPage := startClipSpeaker(t, cluster), startFirefox(t)
	getLink := func(subject string) string {
		return issueLink(t, cluster, auth.Claims{Subject: subject, Role: auth.Attendee})
	}
	direct := openFirefoxPage(getLink("direct"), withoutWebCodecs)
	direct.joinMeeting("off")

	chromium := startBrowser(t, useDefaultPolicies...)
	supplier := chromium.openPage(getLink("supplier"))
	supplier.click("#join")
	supplier.waitForSound()
	// Firefox's own getter deadlocks in some joins.
	const countLatencyReads = `window.latencyReadCount = 0;
		Object.defineProperty(AudioContext.prototype, "outputLatency", {get() { latencyReadCount++; return 0; }})`
	firefox := openFirefoxPage(getLink("firefox"), countLatencyReads)
	firefox.joinMeeting("off")
	firefox.waitForTrue(isFedByColleagues)
	firefox.waitForMedia(expected)
	firefox.waitForTrue(isFedByColleagues)
	firefox.waitForTrue("latencyReadCount === 0")

	supplier.closePage()
	firefox.selectSharing("unlimited")
	receiver := chromium.openPage(getLink("receiver"))
	receiver.selectSharing("off")
	receiver.click("#join")
	receiver.waitForTrue(isFedByColleagues)
	receiver.waitForPicture("#stage", expected)
	receiver.waitForSound()
	receiver.waitForTrue(isFedByColleagues)
	firefox.waitForTrue("probe.status.consumer_count === 1")

	// Firefox has H.264 in WebRTC only after it has downloaded a plugin.
	direct.waitForTrue(`/The media connection to port \d+ failed|does not support H.264/.test(document.querySelector("#slate").textContent)`)
}

func TestFirefoxDecodesTheFramesOfAnAgent(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	relay := startDirectRelay(t)
	relay.playClips(t)
	firefox := startFirefox(t)(relay.getAttendeeLink(), "delete window.RTCPeerConnection")
	firefox.waitForTrue(`document.querySelector("#start-sound")?.hidden === false`)
	firefox.click("#start-sound")
	firefox.waitForMedia(picture{name: "Speaker One", width: clipMainWidth, color: clipColors[0]})
}

func TestWebKitPlays(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	// Classic WebDriver cannot run a script before the page's own, and the probe must see the audio output connect.
	cluster := startClusterBehindProxy(t, func(upstreamURL string) string { return startScriptProxy(t, upstreamURL, probeScript, "attendee.js") })
	expected := startClipSpeaker(t, cluster)
	webKit := openWebKitPage(t, issueLink(t, cluster, viewerClaims))
	webKit.joinMeeting("unlimited")
	webKit.waitForMedia(expected)
	description, err := webKit.evaluateText(`document.querySelector("#source").textContent`)
	if !strings.Contains(description, "from a server") {
		t.Errorf("the page describes its source as %q with the error %v, expected a server", description, err)
	}
	hasWebRTC, _ := evaluateForeign[bool](webKit, `"RTCPeerConnection" in window`) // It is only logged.
	t.Logf("the source is %q, and the presence of WebRTC is %t", description, hasWebRTC)
}
