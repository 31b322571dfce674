package browsertest

import (
	"fmt"
	"net/http"
	"os/exec"
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// startAtLastServer is a script that fixes a page's random selection of a server.
const startAtLastServer = "Math.random = () => 0.99"

// isolateServer drops the packets between the server at index and the other servers.
func isolateServer(t *testing.T, cluster *localcluster.Cluster, index int) {
	t.Helper()
	rules := fmt.Sprintf(`add table inet isolation; add chain inet isolation input { type filter hook input priority 0; };
		add rule inet isolation input udp sport %d drop; add rule inet isolation input udp dport %[1]d drop`,
		cluster.Deployment.Regions[0].Servers[index].IngestAddress.Port())
	if output, err := exec.Command(testutil.FindProgram(t, "nft"), rules).CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, output)
	}
}

func TestPagesLeaveAServerThatMissedTheStartOfTheirMeeting(t *testing.T) {
	t.Parallel()
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3, EditCluster: disableStartLive})
	chromium, operatorClaims := startBrowser(t), auth.Claims{Subject: "olga", Role: auth.Operator}
	token, err := cluster.IssueToken(operatorClaims)
	testutil.CheckNoError(t, err)
	operator := console.Client{HTTPClient: http.DefaultClient, ServerURL: cluster.Deployment.GetServerURLs()[1], Token: token}
	isolateServer(t, cluster, 0)
	_, err = operator.CreateMeeting(t.Context(), "q2", console.MeetingChange{})
	testutil.CheckNoError(t, err)
	_, err = operator.StartMeeting(t.Context(), "q2", true)
	testutil.CheckNoError(t, err)
	waitUntil(t, func() error {
		list, err := operator.ListMeetings(t.Context())
		if err == nil && list.Meetings[0].Name != "q2" {
			err = fmt.Errorf("the current meeting is %q, expected q2", list.Meetings[0].Name)
		}
		return err
	})
	files, selected := *cluster.Cluster, *cluster.Deployment
	selected.Meeting, files.Deployment = "q2", &selected
	issuer := &localcluster.Cluster{Cluster: &files}

	for _, claims := range []auth.Claims{producerClaims, operatorClaims} {
		page := chromium.openPage(convertToConsoleLink(issueLink(t, issuer, claims)))
		page.waitForText("#title", "q2 · Console")
		page.waitForText("#connection", "Connected to")
	}
	viewer := chromium.openPage(issueLink(t, issuer, viewerClaims))
	viewer.waitForText("#slate", "You are joining as")
	viewer.click("#join")
	viewer.waitForText("#slate", "The meeting will start soon")
}

func TestWaitingDirectViewerLeavesAnIsolatedServer(t *testing.T) {
	t.Parallel()
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3, EditCluster: disableStartLive})
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), withoutWebCodecs, startAtLastServer)
	viewer.click("#join")
	viewer.waitForText("#slate", "The meeting will start soon")

	isolateServer(t, cluster, 2)
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.GoLive})
	viewer.waitForText("#slate", "Waiting for a speaker")
}

func TestDirectViewerLeavesAServerWhoseMediaPortIsBlocked(t *testing.T) {
	t.Parallel()
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	// The last server's answers name a port on which nothing listens, and a password that fails its own checks.
	blockPort := fmt.Sprintf(`
		const {text} = Response.prototype;
		Response.prototype.text = async function () {
			const sdp = await text.call(this);
			return this.url !== %q ? sdp : sdp.replace(/^a=candidate.*/gm, "a=candidate:1 1 udp 1 127.0.0.1 2000 typ host").replace(/^a=ice-pwd:.*/gm, "$&x");
		};`, cluster.Deployment.Regions[0].Servers[1].URL+"/whep")
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), withoutWebCodecs, startAtLastServer, blockPort)
	viewer.execute(`const slate = document.querySelector("#slate");
		new MutationObserver(() => (window.hasFailed ||= slate.textContent.includes("port 2000 failed")))
			.observe(slate, {subtree: true, childList: true, characterData: true})`)
	viewer.click("#join")
	viewer.waitForText("#slate", "Waiting for a speaker")
	viewer.checkTrue("window.hasFailed")
}

func TestOpenConsoleLeavesAnIsolatedServer(t *testing.T) {
	t.Parallel()
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 3, EditCluster: disableStartLive})
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, producerClaims)))
	page.waitForText("#connection", "Connected to europe-1")

	isolateServer(t, cluster, 0)
	producer := newProducerClient(t, cluster)
	producer.ServerURL = cluster.Deployment.GetServerURLs()[1]
	_, err := producer.SubmitCommand(t.Context(), control.Action{Kind: control.GoLive})
	testutil.CheckNoError(t, err)
	page.waitForText("#phase", "Live")
}
