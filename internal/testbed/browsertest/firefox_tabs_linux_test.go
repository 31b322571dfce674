package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestFirefoxFollowsOneEventStreamTwice(t *testing.T) {
	runInParallel(t)
	if !testutil.EnterNetworkNamespace(t) {
		return
	}
	testutil.RunIPCommands(t, laptopNetworkCommands...)
	// The page itself follows the first stream.
	opened := startFirefox(t)(startDirectRelay(t).getSpeakerLink(), vp8AsH264Script)
	opened.waitForTrue(`document.querySelector("#preview")`)
	opened.waitForTrue(`import("/assets/api.js").then(({streamState}) => streamState("/api/events", () => (window.hasState = true)))`)
	opened.waitForTrue("window.hasState")
}
