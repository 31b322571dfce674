package browsertest

import (
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/demo/clip"
	"example.com/meshrelay/internal/demo/localcluster"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/testutil"
	"example.com/meshrelay/internal/transport"
)

var (
	buildDirectory string
	quietLogger    = slog.New(slog.DiscardHandler)

	// buildProgram builds meshrelay outside the checkout, once.
	buildProgram = sync.OnceValues(func() (string, error) {
		path := filepath.Join(buildDirectory, "meshrelay")
		if output, err := exec.Command("go", "build", "-o", path, "example.com/meshrelay/cmd/meshrelay").CombinedOutput(); err != nil {
			return "", fmt.Errorf("build meshrelay: %w: %s", err, output)
		}
		return path, nil
	})
)

func TestMain(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "meshrelay-browsertest-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(buildDirectory) }()
	m.Run()
}

func getProgram(t *testing.T) string {
	t.Helper()
	path, err := buildProgram()
	testutil.CheckNoError(t, err)
	return path
}

func startCluster(t *testing.T, clusterConfig localcluster.Config) *localcluster.Cluster {
	t.Helper()
	clusterConfig.Executable, clusterConfig.Directory, clusterConfig.Meeting = getProgram(t), t.ArtifactDir(), "all-hands"
	cluster, err := localcluster.Start(t.Context(), clusterConfig)
	testutil.CheckNoError(t, err)
	t.Cleanup(cluster.Stop)
	return cluster
}

// issueLink returns a meeting link to the cluster's first server.
func issueLink(t *testing.T, cluster *localcluster.Cluster, claims auth.Claims) string {
	t.Helper()
	token, err := cluster.IssueToken(claims)
	testutil.CheckNoError(t, err)
	return config.FormatLink(cluster.Deployment.Regions[0].Servers[0].URL, token)
}

// startClipSpeaker publishes the first clip in region 0, and returns the picture that attendees see.
func startClipSpeaker(t *testing.T, cluster *localcluster.Cluster) picture {
	t.Helper()
	agent, _, err := cluster.StartSpeaker(t.Context(), "Speaker A", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(agent.Stop)
	go clip.Play(t.Context(), 0, transport.ReadClock, func(frame media.Frame) { _ = agent.PublishFrame(frame) })
	return picture{name: "Speaker A", width: clipMainWidth, color: clipColors[0]}
}

// traffic is the response of an attendee agent's /api/traffic.
type traffic struct {
	PeerBytes   float64 `json:"peer_bytes"`
	ServerBytes float64 `json:"server_bytes"`
}

// waitUntilFedByPeers calls prove, which waits for decoded media, until the page's agent received most
// of its bytes from other attendees during one call.
func (page *page) waitUntilFedByPeers(prove func()) {
	page.t.Helper()
	const minPeerShare = 0.8
	const request = `import("/assets/api.js").then(({getJSON}) => getJSON("/api/traffic"))`
	waitUntil(page.t, func() error {
		before := getValue[traffic](page, request)
		prove()
		after := getValue[traffic](page, request)
		peerBytes, serverBytes := after.PeerBytes-before.PeerBytes, after.ServerBytes-before.ServerBytes
		if peerBytes == 0 || peerBytes < minPeerShare*(peerBytes+serverBytes) {
			return fmt.Errorf("the agent received %.0f bytes from peers and %.0f from servers, expected a peer share of at least %v", peerBytes, serverBytes, minPeerShare)
		}
		page.t.Logf("while the page played, its agent received %.0f bytes from peers and %.0f from servers", peerBytes, serverBytes)
		return nil
	})
}
