package browsertest

import (
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

const coresPerTest = 5

var (
	buildDirectory = flag.String("build-directory", "", "directory that keeps the program between runs; delete it after a change of the sources")
	quietLogger    = slog.New(slog.DiscardHandler)

	// buildProgram builds meshrelay outside the checkout, once. An overlay replaces the committed module with one from the current sources.
	buildProgram = sync.OnceValues(func() (string, error) {
		const packagePrefix = "example.com/meshrelay/"
		path, overlayPath := filepath.Join(*buildDirectory, "meshrelay"), filepath.Join(*buildDirectory, "overlay.json")
		if _, err := os.Stat(path); err == nil {
			return path, nil
		}
		replacements := map[string]string{}
		for _, name := range []string{"peer.wasm.br", "speaker.wasm.br", "wasm_exec.js"} {
			replacements[filepath.Join("../../app/pagepeer/bundle", name)] = filepath.Join(*buildDirectory, name)
		}
		overlay, _ := json.Marshal(map[string]any{"Replace": replacements}) // Strings always encode.
		if err := os.WriteFile(overlayPath, overlay, 0o600); err != nil {
			return "", err
		}
		for _, arguments := range [][]string{
			{"run", packagePrefix + "internal/app/pagepeer/buildbundle", "-quality", "2", "-out", *buildDirectory},
			{"build", "-overlay", overlayPath, "-o", path, packagePrefix + "cmd/meshrelay"},
		} {
			if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
				return "", fmt.Errorf("go %v: %w: %s", arguments, err, output)
			}
		}
		return path, nil
	})
)

func TestMain(m *testing.M) {
	if flag.Parse(); *buildDirectory == "" {
		directory, err := os.MkdirTemp("", "meshrelay-browsertest-")
		if err != nil {
			panic(err)
		}
		defer func() { _ = os.RemoveAll(directory) }()
		*buildDirectory = directory
	}
	if parallel := flag.Lookup("test.parallel"); parallel.Value.String() == parallel.DefValue {
		_ = parallel.Value.Set(fmt.Sprint(max(runtime.NumCPU()/coresPerTest, 2))) // The value is a number.
	}
	m.Run()
}

// runInParallel is t.Parallel for a test that keeps up to coresPerTest cores busy. Tests that mostly wait call t.Parallel.
func runInParallel(t *testing.T) {
	t.Helper()
	if runtime.NumCPU() >= 2*coresPerTest {
		t.Parallel()
	}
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
	go clip.Play(t.Context(), 0, native.ReadClock, func(frame media.Frame) { _ = agent.PublishFrame(frame) })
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
