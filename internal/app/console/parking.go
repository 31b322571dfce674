package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

const parkingConflict = "the deployment is being parked; repeat `meshrelay deployment park`, or undo it with --cancel"

// MembershipStatus is one server's state, as the commands that park, resume and check a deployment need it.
type MembershipStatus struct {
	// Generation and Digest are those of the deployment that the server runs.
	Generation int    `json:"generation"`
	Digest     string `json:"digest"`
	// Obstacle completes a sentence that starts with the server's name. It is empty if the server is in order.
	Obstacle string `json:"obstacle"`
	// IsInUse is true during a live meeting or a rehearsal.
	IsInUse            bool              `json:"is_in_use"`
	UnreachableServers []string          `json:"unreachable_servers"`
	Problems           []monitor.Problem `json:"problems"`
}

// MoveProgress is the response to Client.MoveData.
type MoveProgress struct {
	// LackedChunkCount is the number of chunks that the server lacked before this step. With 0, its disk has all data of the source.
	LackedChunkCount uint64 `json:"lacked_chunk_count"`
}

// FetchMembershipStatus needs an operator's token.
func (client Client) FetchMembershipStatus(ctx context.Context) (status MembershipStatus, err error) {
	err = client.Call(ctx, http.MethodGet, "console/membership", nil, &status)
	return status, err
}

// MoveData makes a server of the region into which the deployment is being parked copy a part of the data of the server sourceName.
func (client Client) MoveData(ctx context.Context, sourceName string) (progress MoveProgress, err error) {
	err = client.Call(ctx, http.MethodPost, "console/membership/moves/"+sourceName, nil, &progress)
	return progress, err
}

func (console *Console) mountParkingRoutes(mux *http.ServeMux) {
	console.mountEndpoint(mux, http.MethodGet, "membership", []auth.Role{auth.Operator}, console.serveMembershipStatus)
	console.mountEndpoint(mux, http.MethodPost, "membership/moves/{server}", []auth.Role{auth.Operator}, console.serveMove)
}

func (console *Console) isParking() bool { return console.Deployment.Parking.TargetRegion != "" }

// CheckParking refuses a GoLive during a parking, in which the other regions save nothing.
func (console *Console) CheckParking(action control.Action) error {
	if action.Kind == control.GoLive && console.isParking() {
		return httpapi.NewProblem(http.StatusConflict, "the meeting cannot go live, since %s", parkingConflict)
	}
	return nil
}

func (console *Console) serveMembershipStatus(writer http.ResponseWriter, _ *http.Request, _ auth.Claims) error {
	obstacle, status := console.findObstacle()
	if obstacle == "" && !console.HasNotedParkedRegions() {
		obstacle = "has not yet noted the parked regions in its seals"
	}
	httpapi.WriteJSON(writer, MembershipStatus{
		Generation: console.Deployment.Parking.Generation, Digest: console.Deployment.ComputeMembershipDigest(), Obstacle: obstacle,
		IsInUse:            console.isRehearsing() || status.Control != nil && status.Control.Phase == control.Live,
		UnreachableServers: console.getConnectivity().UnreachableServers, Problems: console.Server.GetProblems(),
	})
	return nil
}

func (console *Console) serveMove(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	if console.self.region != console.Deployment.Parking.TargetRegion {
		return httpapi.NewProblem(http.StatusConflict, "the deployment is not being parked into region %s", console.self.region)
	}
	for _, source := range console.peers {
		if source.Name != request.PathValue("server") {
			continue
		}
		progress, err := console.moveData(request.Context(), source)
		if err != nil {
			return httpapi.NewProblem(http.StatusServiceUnavailable, "%v", err)
		}
		httpapi.WriteJSON(writer, progress)
		return nil
	}
	return httpapi.NewProblem(http.StatusNotFound, "server is %.64q, expected one of the deployment", request.PathValue("server"))
}

func (console *Console) moveData(ctx context.Context, source *peer) (MoveProgress, error) {
	result, err := console.MoveData(ctx, source.Server)
	if err != nil || result.LackedChunkCount > 0 {
		return MoveProgress{LackedChunkCount: result.LackedChunkCount}, err
	}
	maps.DeleteFunc(result.Text, func(logName string, _ textlog.Vector) bool {
		meeting, _ := textlog.ParseLogName(logName)
		return console.IsMeetingDeleted(meeting)
	})
	if _, durable := console.TextStore.GetHoldings(); !durable.IncludesHoldings(result.Text) {
		return MoveProgress{}, errors.New("some captions, questions, votes or images are not on the disk yet")
	}
	inventory, err := headersProcedure.call(ctx, console, source, struct{}{})
	_, choicesErr := console.copyChoices(ctx, source, "")
	if err = cmp.Or(err, console.copyParts(ctx, source, inventory), choicesErr); err != nil {
		return MoveProgress{}, fmt.Errorf("copy the reports: %w", err)
	}
	return MoveProgress{}, nil
}
