package console

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/ingest"
)

const (
	// completionTimeout is how long a request waits for its command: two round trips on the longest link, with slow disks.
	completionTimeout = 1500 * time.Millisecond
	// outcomePollInterval is about one tick of the ingest machine.
	outcomePollInterval = 10 * time.Millisecond
	// lookupTimeout bounds how long the search for a subject delays its removal.
	lookupTimeout = 500 * time.Millisecond
)

// The values of CommandOutcome.State. A refused command has an error status instead.
const (
	PendingState  = "pending"
	CompleteState = "complete"
)

var errRehearsing = httpapi.NewProblem(http.StatusConflict, "a rehearsal is running; stop it before you give a command")

// CommandOutcome is the state of an accepted command, as far as one server knows.
type CommandOutcome struct {
	control.Entry
	State string `json:"state"`
	// IsInEffect is true if the server that answers applies the command.
	IsInEffect bool `json:"is_in_effect"`
	// LackingRegions names the regions that have not confirmed that two of their disks hold the command.
	LackingRegions []string `json:"lacking_regions"`
	// UnappliedServers names the servers that have not confirmed that they apply it.
	UnappliedServers []string `json:"unapplied_servers"`
	// WasConnected is set in the answer to revoke_subject. It is false if no connected participant had the subject.
	WasConnected *bool `json:"was_connected,omitempty"`
}

func (console *Console) describeOutcome(outcome control.Outcome) CommandOutcome {
	described := CommandOutcome{
		Entry: outcome.Entry, State: PendingState, IsInEffect: outcome.IsInEffect, LackingRegions: []string{}, UnappliedServers: []string{},
	}
	if outcome.IsComplete() {
		described.State = CompleteState
	}
	for _, region := range outcome.LackingRegions {
		described.LackingRegions = append(described.LackingRegions, console.Deployment.Regions[region].Name)
	}
	for _, id := range outcome.UnappliedServers {
		described.UnappliedServers = append(described.UnappliedServers, console.Deployment.GetServer(id).Name)
	}
	return described
}

// getPendingCommands returns the outcomes of those entries that are not complete.
func (console *Console) getPendingCommands(entries []control.Entry) []CommandOutcome {
	ids, pending := make([]control.EntryID, len(entries)), []CommandOutcome{}
	for index, entry := range entries {
		ids[index] = entry.ID
	}
	for _, outcome := range console.Server.GetOutcomes(ids...) {
		if !outcome.IsComplete() {
			pending = append(pending, console.describeOutcome(outcome))
		}
	}
	return pending
}

// submitCommand answers 200 for a complete command, 202 for a pending one, and an error for one that changed nothing.
func (console *Console) submitCommand(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	var body struct {
		control.Request
		// WasConnected states that the sender's search has found the subject, whose server may no longer answer.
		WasConnected bool `json:"was_connected"`
	}
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	action := body.Normalize()
	action.IsHandover = false // Only an interpreter's takeover has it.
	if err := console.checkCommand(claims, action); err != nil {
		return err
	}
	var wasConnected *bool
	if action.Kind == control.RevokeSubject {
		wasConnected = new(body.WasConnected || console.isConnected(request.Context(), action.Text))
		if action.IsBlock = !*wasConnected; action.IsBlock && isAddressList(action.Text) {
			return httpapi.NewProblem(http.StatusBadRequest, "text is %q, expected one address or the subject of a connected participant", action.Text)
		}
		if err := console.removeOtherSubjects(request.Context(), claims.Subject, action.Text); err != nil {
			return err
		}
	}
	outcome, err := console.runRequest(request.Context(), claims.Subject, control.Request{Action: action, SeenIDs: body.SeenIDs})
	if err == nil {
		outcome.WasConnected = wasConnected
		writeOutcome(writer, outcome)
	}
	return err
}

// isAddressList reports whether text has an email address and something else, such as a name or a second address.
func isAddressList(text string) bool {
	return strings.Contains(text, "@") && strings.ContainsAny(text, " ,;<>")
}

// runCommand submits action, and returns its outcome after a short wait, or its refusal.
func (console *Console) runCommand(ctx context.Context, actor string, action control.Action) (CommandOutcome, error) {
	return console.runRequest(ctx, actor, control.Request{Action: action})
}

// runRequest is runCommand with a precondition. ctx must be that of an endpoint.
func (console *Console) runRequest(ctx context.Context, actor string, request control.Request) (CommandOutcome, error) {
	arrivalTime, _ := ctx.Value(arrivalTimeKey{}).(time.Time)
	action := request.Action
	var id control.EntryID
	var err error
	if err := console.CheckParking(action); err != nil {
		return CommandOutcome{}, err
	}
	submitRequest := func() {
		if action.Kind == control.GoLive && console.isReservedForStart() {
			err = errStartReserved
			return
		}
		id, err = console.Server.SubmitRequest(actor, request, arrivalTime)
	}
	timeoutErr := httpapi.AwaitResume(ctx, func() bool {
		if !console.runUnlessRehearsing(submitRequest) {
			err = errRehearsing
		}
		return errors.Is(err, ingest.ErrResuming)
	})
	switch {
	case timeoutErr != nil:
		return CommandOutcome{}, timeoutErr
	case errors.Is(err, errRehearsing):
		return CommandOutcome{}, err
	case errors.Is(err, control.ErrActorRevoked):
		return CommandOutcome{}, httpapi.NewProblem(http.StatusForbidden, "%v", err)
	case errors.Is(err, control.ErrRateLimited):
		return CommandOutcome{}, &httpapi.Problem{Status: http.StatusTooManyRequests, Detail: err.Error(), RetryAfter: time.Second}
	case errors.Is(err, control.ErrConflict):
		return CommandOutcome{}, httpapi.NewProblem(http.StatusConflict, "%v", err)
	case errors.Is(err, control.ErrNotCaughtUp):
		return CommandOutcome{}, httpapi.ErrUnavailable
	case errors.Is(err, control.ErrNoQuorum), errors.Is(err, ingest.ErrCutOff):
		return CommandOutcome{}, httpapi.NewProblem(http.StatusServiceUnavailable, "%v", err)
	case err != nil:
		return CommandOutcome{}, httpapi.NewProblem(http.StatusBadRequest, "%v", err)
	}
	if action.Kind == control.GoLive {
		// A server that is still in a rehearsal refuses the meeting's attendees.
		go switchProcedure.callAll(context.WithoutCancel(ctx), console, console.getPeersExceptSelf(), nil)
	}
	return console.awaitOutcome(ctx, control.Entry{Action: action, ID: id, Actor: actor}), nil
}

func writeOutcome(writer http.ResponseWriter, outcome CommandOutcome) {
	if outcome.State == PendingState {
		writer.Header().Set("Location", APIPathPrefix+"actions/"+outcome.ID.String())
		httpapi.WriteJSONStatus(writer, http.StatusAccepted, outcome)
		return
	}
	httpapi.WriteJSON(writer, outcome)
}

// checkCommand refuses a command that claims may not give, or that could have no effect.
func (console *Console) checkCommand(claims auth.Claims, action control.Action) error {
	role, snapshot := auth.Producer, console.getMeetingControl()
	configuredCap := console.Deployment.Settings.Egress.Cap
	if action.Kind == control.RevokeOperator || action.Kind == control.SetEgressCap {
		role = auth.Operator
	}
	switch {
	case claims.Role != role:
		return httpapi.NewProblem(http.StatusForbidden, "the token's role is %v, expected %v for %v", claims.Role, role, action.Kind)
	case console.Rehearsal != nil:
		return errRehearsing
	case snapshot == nil:
		return httpapi.ErrUnavailable
	case action.Kind.IsScheduleCommand() || action.Kind == control.ErasePerson:
		return httpapi.NewProblem(http.StatusBadRequest, "kind is %v, expected a producer's action; meetings and erasures have their own endpoints", action.Kind)
	case action.Kind == control.NameSpeaker:
		return httpapi.NewProblem(http.StatusBadRequest, "kind is %v, expected a producer's action; a speaker's name comes from the token", action.Kind)
	case action.Kind == control.RevokeSubject && action.Text == claims.Subject:
		return httpapi.NewProblem(http.StatusBadRequest, "text is your own subject %q, expected another participant's", action.Text)
	case action.Kind == control.SetEgressCap && action.GetEgressCap() > 0 && action.GetEgressCap() < configuredCap:
		return httpapi.NewProblem(http.StatusBadRequest, "text is %q, expected at least the configured cap of %g%%", action.Text, 100*configuredCap)
	case action.Kind == control.EnablePeering && console.Server.GetSubnets().IsSiteOff(action.Text):
		return httpapi.NewProblem(http.StatusConflict, "the subnet map turns peering off in %q, and only the operator can change that", action.Text)
	case action.Kind == control.GoLive && snapshot.Phase == control.Ended:
		return httpapi.NewProblem(http.StatusConflict, "the meeting has ended, and cannot be resumed")
	case action.Kind.IsSpeakerCommand() && action.Kind.IsOnAir() && snapshot.IsRevoked(getTargetSubject(snapshot, action)):
		return httpapi.NewProblem(http.StatusConflict, "%q has been removed from the meeting", getTargetSubject(snapshot, action))
	}
	return nil
}

func getTargetSubject(snapshot *control.Snapshot, action control.Action) string {
	if action.Subject != "" {
		return action.Subject
	}
	return snapshot.GetSpeaker(action.Speaker).Subject
}

func (console *Console) isConnected(ctx context.Context, subject string) bool {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for _, result := range searchProcedure.callAll(ctx, console, console.getResponsivePeers(), normalizeQuery(subject)) {
		if slices.ContainsFunc(result.response, func(match Participant) bool { return match.Subject == subject }) {
			return true
		}
	}
	return false
}

// awaitOutcome waits until the command is complete, until only unreachable servers lack it, or for completionTimeout.
func (console *Console) awaitOutcome(ctx context.Context, entry control.Entry) CommandOutcome {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	peers := console.Server.GetIngestStatus().Peers
	isReachable := func(id deployment.ServerID) bool {
		return !slices.ContainsFunc(peers, func(peer ingest.PeerStatus) bool { return peer.ID == id && !peer.IsReachable })
	}
	hasReachableServer := func(region uint8) bool {
		return region == console.ID.Region ||
			slices.ContainsFunc(peers, func(peer ingest.PeerStatus) bool { return peer.ID.Region == region && peer.IsReachable })
	}
	// A server that stops meanwhile knows no outcome. The command may still have reached others.
	described := CommandOutcome{Entry: entry, State: PendingState, LackingRegions: console.Deployment.GetRegionNames()}
	for {
		for _, outcome := range console.Server.GetOutcomes(entry.ID) {
			described = console.describeOutcome(outcome)
			if entry.Kind == control.StartMeeting && outcome.IsInEffect {
				return described // This server is about to close its connections.
			}
			if !slices.ContainsFunc(outcome.LackingRegions, hasReachableServer) && !slices.ContainsFunc(outcome.UnappliedServers, isReachable) {
				return described
			}
		}
		if !timeutil.SleepUnlessDone(ctx, outcomePollInterval) {
			return described
		}
	}
}

func (console *Console) serveOutcome(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	var id control.EntryID
	if err := id.UnmarshalText([]byte(request.PathValue("id"))); err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "%v", err)
	}
	outcomes := console.Server.GetOutcomes(id)
	if len(outcomes) == 0 {
		return httpapi.NewProblem(http.StatusNotFound, "server %s has no command with the ID %v", console.self.Name, id)
	}
	httpapi.WriteJSON(writer, console.describeOutcome(outcomes[0]))
	return nil
}

// SubmitCommand gives a command, and returns its outcome after a short wait. An *httpapi.Problem is a refusal.
func (client Client) SubmitCommand(ctx context.Context, action control.Action) (outcome CommandOutcome, err error) {
	err = client.Call(ctx, http.MethodPost, "console/actions", action, &outcome)
	return outcome, err
}

// FetchOutcome returns the present outcome of an accepted command.
func (client Client) FetchOutcome(ctx context.Context, id control.EntryID) (outcome CommandOutcome, err error) {
	err = client.Call(ctx, http.MethodGet, "console/actions/"+id.String(), nil, &outcome)
	return outcome, err
}
