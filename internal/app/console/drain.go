package console

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/server/ingest"
)

const (
	// minRemainingServerCount is the number of servers that a saved chunk needs.
	minRemainingServerCount = 2
	// settleTimeout is how long a request waits for the siblings to store the latest chunks, or for a concurrent request to give up.
	settleTimeout, settlePollInterval = 3 * time.Second, 100 * time.Millisecond
	rehearsalObstacle                 = "is in a rehearsal, which closes the meeting's recording"
)

// DrainRequest is the body of a request for a drain.
type DrainRequest struct {
	// IsForced skips the check of the region's other servers.
	IsForced bool `json:"force"`
	// ShouldRestart asks the service manager to start the server again.
	ShouldRestart bool `json:"restart"`
}

func (console *Console) startDrain(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	var body DrainRequest
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	if !body.IsForced {
		if err := console.awaitSiblings(request.Context()); err != nil {
			return err
		}
		defer console.ProcessState.addDrainChecks(-1)
	}
	console.Logger.Info("drain requested", "actor", claims.Subject, "is_forced", body.IsForced, "should_restart", body.ShouldRestart)
	httpapi.WriteJSON(writer, struct{}{})
	console.ProcessState.requestStop(body.ShouldRestart)
	console.StopServer(body.ShouldRestart)
	return nil
}

// takeoverState is whether a server can take over from a sibling. It is read at the time of the request.
type takeoverState struct {
	// Obstacle completes a sentence that starts with the server's name. It is empty if there is none.
	Obstacle string `json:"obstacle"`
	// MayDrain is ProcessState.MayDrain.
	MayDrain           bool                       `json:"may_drain"`
	UnreachableServers []deployment.ServerID      `json:"unreachable_servers"`
	Holdings           store.Holdings             `json:"holdings"`
	EarlierLogDigests  map[string]control.EntryID `json:"earlier_log_digests"`
	// Text has the records that are on the server's disk.
	Text textlog.Holdings `json:"text"`
}

// regionHoldings is what the servers of a region hold together.
type regionHoldings struct {
	chunks store.Holdings
	text   textlog.Holdings
}

func (state *takeoverState) hasEarlierLogs(digests map[string]control.EntryID) bool {
	for name, expected := range digests {
		if actual, isHeld := state.EarlierLogDigests[name]; !isHeld || actual != expected {
			return false
		}
	}
	return true
}

var takeoverProcedure = procedure[struct{}, takeoverState]{"takeover", queryTimeout, func(console *Console, _ struct{}) (takeoverState, error) {
	state := takeoverState{MayDrain: console.ProcessState.MayDrain(), Holdings: console.Server.GetHoldings()}
	state.EarlierLogDigests = console.Server.GetEarlierLogDigests()
	_, state.Text = console.TextStore.GetHoldings()
	var status ingest.Status
	state.Obstacle, status = console.findObstacle()
	for _, other := range status.Peers {
		if !other.IsReachable {
			state.UnreachableServers = append(state.UnreachableServers, other.ID)
		}
	}
	return state, nil
}}

// findObstacle returns takeoverState.Obstacle, and the status from which it follows.
func (console *Console) findObstacle() (obstacle string, status ingest.Status) {
	isReopening, status := console.Server.IsReopening(), console.Server.GetIngestStatus()
	switch health := status.Recording.Health; {
	case console.isRehearsing():
		obstacle = rehearsalObstacle
	case !status.IsReady || status.IsDraining || isReopening:
		obstacle = "is starting, cut off or draining"
	case status.Recording.IsStale:
		obstacle = "has not yet fetched the region's recording"
	case health == recording.DiskSlow || health == recording.DiskFailing:
		obstacle = "reports: " + health.String()
	case status.ControlHealth.IsDiskFailing || status.ControlHealth.IsDamaged:
		obstacle = "cannot store commands"
	}
	return obstacle, status
}

// awaitSiblings repeats checkSiblings while its error is transient. After nil the check stays counted, and the caller subtracts it.
// Each server announces its check before it asks its siblings, so of two concurrent checks at least one sees the other.
func (console *Console) awaitSiblings(ctx context.Context) error {
	var expected regionHoldings
	for deadline := time.Now().Add(settleTimeout); ; {
		console.ProcessState.addDrainChecks(1)
		isTransient, err := console.checkSiblings(ctx, &expected)
		if err == nil {
			return nil
		}
		console.ProcessState.addDrainChecks(-1)
		if !isTransient || time.Now().After(deadline) || !timeutil.SleepUnlessDone(ctx, rand.N(2*settlePollInterval)) {
			return err
		}
	}
}

// checkSiblings returns an error unless the region's other servers can carry on the meeting and its recording. They must hold
// expected, which the first call sets to the chunks and text of the whole region, so that a running recording does not outpace the check.
func (console *Console) checkSiblings(ctx context.Context, expected *regionHoldings) (isTransient bool, err error) {
	newRefusal := func(server *peer, obstacle string) error {
		return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: "server " + server.Name + " " + obstacle, RetryAfter: liveInterval}
	}
	if console.isRehearsing() {
		return false, newRefusal(console.self, rehearsalObstacle)
	}
	siblings := console.listSiblings()
	results := takeoverProcedure.callAll(ctx, console, siblings, struct{}{})
	for _, result := range results {
		if result.err != nil {
			return false, newRefusal(result.server, "does not answer ("+result.err.Error()+")")
		}
	}
	earlierLogDigests := console.Server.GetEarlierLogDigests()
	if expected.text == nil {
		expected.chunks.AddHoldings(console.Server.GetHoldings())
		expected.text, _ = console.TextStore.GetHoldings()
		for _, result := range results {
			expected.chunks.AddHoldings(result.response.Holdings)
			expected.text.AddHoldings(result.response.Text)
		}
	}
	maps.DeleteFunc(expected.text, func(meeting string, _ textlog.Vector) bool { return console.IsMeetingDeleted(meeting) })
	for _, result := range results {
		state := result.response
		lackedCount := state.Holdings.CountLackedChunks(expected.chunks)
		unreachableIndex := slices.IndexFunc(siblings, func(other *peer) bool { return slices.Contains(state.UnreachableServers, other.id) })
		switch {
		case state.Obstacle != "":
			return false, newRefusal(result.server, state.Obstacle)
		case unreachableIndex >= 0:
			return false, newRefusal(result.server, "has no link to "+siblings[unreachableIndex].Name)
		case lackedCount > 0:
			return true, newRefusal(result.server, "lacks a part of the region's recording")
		case !state.Text.IncludesHoldings(expected.text):
			return true, newRefusal(result.server, "lacks a part of the captions, questions and votes")
		case !state.hasEarlierLogs(earlierLogDigests):
			return true, newRefusal(result.server, "has not yet fetched the commands of an earlier meeting")
		case state.MayDrain:
			return true, newRefusal(result.server, "is about to drain")
		}
	}
	if snapshot := console.getMeetingControl(); len(siblings) < minRemainingServerCount && snapshot != nil && snapshot.Phase == control.Live {
		return false, httpapi.NewProblem(http.StatusConflict, "the meeting is live and %s has %d other server(s), expected %d to go on saving the recording",
			console.self.region, len(siblings), minRemainingServerCount)
	}
	for _, result := range copyProcedure.callAll(ctx, console, siblings, console.self.Name) {
		if result.err != nil {
			return false, newRefusal(result.server, "has not copied the reports ("+result.err.Error()+")")
		}
	}
	return false, ctx.Err()
}

// listSiblings returns the region's other servers.
func (console *Console) listSiblings() []*peer {
	return slices.DeleteFunc(console.getPeersExceptSelf(), func(other *peer) bool { return other.id.Region != console.ID.Region })
}
