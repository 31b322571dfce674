package eventtext

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/testbed/testutil"
)

// burstServer is a service and its sibling's store, without sockets.
type burstServer struct {
	b            *testing.B
	service      *Service
	mux          *http.ServeMux
	authorityKey ed25519.PrivateKey
}

func startBurstServer(b *testing.B) *burstServer {
	const pushDelay = time.Millisecond
	publicKey, authorityKey, err := ed25519.GenerateKey(nil)
	testutil.CheckNoError(b, err)
	stores := map[string]*textlog.Store{}
	for name, peer := range map[string]string{"a": "b", "b": "a"} {
		stores[name] = textlog.NewStore(textlog.Config{
			DataDirectory: b.TempDir(), Meeting: "q3", Peers: []string{peer}, Logger: slog.New(slog.DiscardHandler),
			GetPolicies: func() func(string) textlog.Policy { return nil },
			SendPush: func(ctx context.Context, peer string, push textlog.Push) (textlog.PushReply, error) {
				time.Sleep(pushDelay)
				return stores[peer].HandlePush(ctx, push)
			},
		})
	}
	// After any removal, the server looks for the questions of removed people.
	snapshot := control.NewSnapshot("q3", true, control.Action{Kind: control.GoLive}, control.Action{Kind: control.RevokeSubject, Text: "removed"})
	server := &burstServer{b: b, mux: http.NewServeMux(), authorityKey: authorityKey, service: New(Config{
		Store: stores["a"], Meeting: "q3",
		Deployment: &deployment.Deployment{AuthorityKey: publicKey, Regions: []deployment.Region{{Servers: []deployment.Server{{Name: "a"}}}}},
		GetControl: func() *control.Snapshot { return snapshot },
		IsResuming: func() bool { return false }, HasJustResumed: func() bool { return false },
		GetQueuedDuration: func(time.Duration) time.Duration { return 0 },
		ReserveResponse:   func(int, bool) bool { return true },
		PublishItems:      func([]livetext.Item) {}, PublishSpeakerItems: func([]livetext.Item) {},
	})}
	server.service.Mount(server.mux)
	var tasks sync.WaitGroup
	for _, run := range []func(context.Context){stores["a"].Run, stores["b"].Run, server.service.Run} {
		tasks.Go(func() { run(b.Context()) })
	}
	b.Cleanup(tasks.Wait)
	testutil.WaitUntil(b, "the log has caught up", stores["a"].GetCurrentLog().IsCaughtUp)
	return server
}

func (server *burstServer) issueToken(subject string, role auth.Role) string {
	token, err := auth.IssueToken(suite.Standard{}, server.authorityKey, auth.Claims{Meeting: "q3", Subject: subject, Role: role, Expiry: auth.NoExpiry})
	testutil.CheckNoError(server.b, err)
	return token
}

func (server *burstServer) sendRequest(token, method, path, body string) {
	request := &http.Request{Method: method, Header: http.Header{"Authorization": {"Bearer " + token}}, Body: io.NopCloser(strings.NewReader(body))}
	request.URL, _ = url.Parse(path) // The paths are constants.
	response := httptest.NewRecorder()
	if server.mux.ServeHTTP(response, request); response.Code != http.StatusOK {
		server.b.Errorf("%s has the status %d with %s, expected 200", path, response.Code, response.Body)
	}
}

// measureBurst sends one request of each token as fast as the server confirms them, beside 16 captions and one search a second.
func (server *burstServer) measureBurst(name string, tokens []string, getBody func(index int) string) {
	const connectionCount = 2000
	producer, languages := server.issueToken("producer", auth.Producer), strings.Fields("en de fr es pt hi ja zh")
	ctx, cancel := context.WithCancel(server.b.Context())
	var background, people sync.WaitGroup
	var delays []time.Duration
	background.Go(func() {
		for len(delays) == 0 || timeutil.SleepUnlessDone(ctx, time.Second/16) {
			startTime := time.Now()
			server.sendRequest(producer, http.MethodPost, "/api/captions", fmt.Sprintf(`{"language": %q, "text": "Hello"}`, languages[len(delays)%len(languages)]))
			delays = append(delays, time.Since(startTime))
		}
	})
	background.Go(func() {
		for timeutil.SleepUnlessDone(ctx, time.Second) {
			server.sendRequest(producer, http.MethodGet, "/api/console/audience?query=why", "")
		}
	})
	var sentCount atomic.Int64
	startTime := time.Now()
	for range connectionCount {
		people.Go(func() {
			for index := int(sentCount.Add(1)) - 1; index < len(tokens); index = int(sentCount.Add(1)) - 1 {
				server.sendRequest(tokens[index], http.MethodPost, "/api/audience/"+name, getBody(index))
			}
		})
	}
	people.Wait()
	server.b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	cancel()
	background.Wait()
	slices.Sort(delays)
	server.b.ReportMetric(float64(delays[len(delays)/2].Milliseconds()), name+"-caption-ms-p50")
	server.b.ReportMetric(float64(delays[len(delays)-1].Milliseconds()), name+"-caption-ms-max")
}

// BenchmarkBurst saturates one server with everybody's question, and then with their votes in a poll. It reports how long the
// confirmation of a caption takes meanwhile. Run it with -benchtime 1x.
func BenchmarkBurst(b *testing.B) {
	for _, personCount := range []int{10, board.MaxQuestionCount} {
		b.Run(fmt.Sprint(personCount), func(b *testing.B) {
			server, tokens := startBurstServer(b), make([]string, personCount)
			for index := range tokens {
				tokens[index] = server.issueToken(fmt.Sprintf("person%d@example.com", index), auth.Attendee)
			}
			poll := board.Poll{Text: "Lunch?", Options: []string{"Soup", "Salad"}}
			for _, prepare := range []func(*board.Board) ([]byte, error){
				func(state *board.Board) ([]byte, error) { return state.PrepareSettings(true, 1), nil },
				func(state *board.Board) ([]byte, error) { return state.PreparePoll(&poll, "0123456789abcdef") },
				func(state *board.Board) ([]byte, error) { return state.PreparePollState(poll.ID, board.Open) },
			} {
				testutil.CheckNoError(b, server.service.saveRecord(b.Context(), prepare))
			}
			b.ResetTimer()
			server.measureBurst("questions", tokens, func(int) string { return `{"text": "` + strings.Repeat("Why? ", 30) + `"}` })
			server.measureBurst("votes", tokens, func(index int) string { return fmt.Sprintf(`{"id": %q, "choice": %d}`, poll.ID, index%2) })
		})
	}
}
