package daemon_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// changeCounter counts the log lines about a change of an agent's servers.
type changeCounter struct{ atomic.Int64 }

func (counter *changeCounter) Write(line []byte) (int, error) {
	counter.Add(int64(bytes.Count(line, []byte("servers have changed"))))
	return len(line), nil
}

func TestSpeakerLearnsThatTheServerOfItsLinkIsRetired(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	var published [2][]byte
	var fetchCounts [2]atomic.Int64
	var isSecondDown, isSecondOutdated atomic.Bool
	servers := cluster.Deployment.Regions[0].Servers
	for index := range servers {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if index == 1 && isSecondDown.Load() {
				writer.WriteHeader(http.StatusBadGateway)
			} else if request.URL.Path == config.DeploymentPath {
				fetchCounts[index].Add(1)
				if isSecondOutdated.Load() {
					_, _ = writer.Write(published[0])
				} else {
					_, _ = writer.Write(published[index])
				}
			}
		}))
		t.Cleanup(server.Close)
		servers[index].URL = server.URL
	}
	var err error
	published[0], err = cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	retired := servers[0]
	servers[0], cluster.Deployment.RetiredServers = deployment.Server{IsVacant: true}, []string{retired.Name}
	published[1], err = cluster.Deployment.Encode()
	testutil.CheckNoError(t, err)
	servers[0], cluster.Deployment.RetiredServers, cluster.Agent.Servers = retired, nil, []string{retired.URL}

	var changes changeCounter
	speaker, err := daemon.StartSpeaker(cluster.resolveParticipant(t, speakerClaims), daemon.SpeakerOptions{DataDirectory: t.TempDir()}, slog.New(slog.NewTextHandler(&changes, nil)))
	testutil.CheckNoError(t, err)
	defer speaker.Stop()
	testutil.WaitUntil(t, "the speaker asks the remaining server", func() bool { return fetchCounts[1].Load() >= 3 })
	isSecondDown.Store(true)
	expectedCount := fetchCounts[0].Load() + 3
	testutil.WaitUntil(t, "the speaker asks the retired server", func() bool { return fetchCounts[0].Load() >= expectedCount })
	isSecondOutdated.Store(true)
	isSecondDown.Store(false)
	expectedCount = fetchCounts[1].Load() + 3
	testutil.WaitUntil(t, "the speaker asks a server that has not been reloaded", func() bool { return fetchCounts[1].Load() >= expectedCount })
	if count := changes.Load(); count != 1 {
		t.Errorf("the speaker changed its servers %d times, expected 1", count)
	}
}

func TestSecondLinkOfASpeakerKeepsTheHostedProgram(t *testing.T) {
	t.Parallel()
	cluster := writeCluster(t, nil, "europe")
	cluster.startServers(t)
	agent := cluster.startIdleAgent(t, 0)
	var urls []string
	for _, name := range []string{"Ann", "Ann Lee"} {
		claims := speakerClaims
		claims.Name = name
		link, err := config.ParseLink(cluster.issueLink(t, claims))
		testutil.CheckNoError(t, err)
		url, err := agent.StartSpeaker(t.Context(), link.Token, "")
		testutil.CheckNoError(t, err)
		urls = append(urls, url)
	}
	// Each start selects a new port.
	if urls[0] != urls[1] {
		t.Errorf("the programs have the URLs %q, expected one program", urls)
	}
}
