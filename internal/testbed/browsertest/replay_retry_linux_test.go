package browsertest

import (
	"net/http"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestReplayOfASignInOutlastsErrorsOfItsFile(t *testing.T) {
	t.Parallel()
	// The first six answers name a file that the server refuses, as a proxy that limits a rate would.
	const refuseFile = `const sendRequest = fetch;
		let answerCount = 0;
		window.fetch = async (url, options) => {
			const response = await sendRequest(url, options);
			return String(url).endsWith("/playback") && response.ok && ++answerCount <= 6 ? Response.json({...(await response.json()), video_path: "/refused"}) : response;
		};`
	cluster := recordTwoTurns(t)
	client := newProducerClient(t, cluster)
	testutil.CheckNoError(t, client.Call(t.Context(), http.MethodPost, "console/replays/all-hands", console.ReplayRequest{}, &struct{}{}))
	testutil.WaitUntil(t, "all servers have the replay", func() bool {
		var status console.ReplayStatus
		return client.Call(t.Context(), http.MethodGet, "console/replays/all-hands", nil, &status) == nil && status.CopyCount == 3
	})
	token, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, auth.Claims{
		Meeting: cluster.Deployment.Meeting, Subject: "sam", Role: auth.Attendee, Expiry: auth.NoExpiry, ExpiryAfterEnd: time.Now().Add(-time.Hour),
	})
	testutil.CheckNoError(t, err)
	viewer := startBrowser(t).openPage(config.FormatLink(cluster.Deployment.GetServerURLs()[0], token), refuseFile)
	viewer.waitForTrue("window.video?.readyState >= 2")
	remaining := time.Duration(getValue[int64](viewer, `import("/assets/api.js").then(({getJSON}) => getJSON("/api/replay")).then((meeting) => meeting.expires_in_ms)`)) * time.Millisecond
	if remaining > auth.MinValidityAfterEnd || remaining < auth.MinValidityAfterEnd/2 {
		t.Errorf("the sign-in expires in %v, expected %v after the meeting's end", remaining, auth.MinValidityAfterEnd)
	}
}
