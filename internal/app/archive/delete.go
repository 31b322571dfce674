package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
)

// These follow a meeting's path.
const (
	// deletionPath prepares a deletion with GET, and commits it with PUT.
	deletionPath = "/deletion"
	// soundCheckPath clears a sound check with DELETE.
	soundCheckPath = "/sound-check"
)

// ErrNothingDeleted marks a failure that has left every server unchanged.
var ErrNothingDeleted = errors.New("nothing was deleted")

// ErrNoRecording reports that all servers have answered, and none has a recording of the meeting.
var ErrNoRecording = errors.New("found no recording")

// callServers runs call for each server at once, and returns their errors, each with the server's name.
func callServers(servers []ServerSource, call func(index int, server ServerSource) error) error {
	failures := make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() {
			if err := call(index, server); err != nil {
				failures[index] = fmt.Errorf("%v: %w", server, err)
			}
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// preparedDeletion is one server's answer to the first phase.
type preparedDeletion struct {
	store.Deletion
	// Servers names every server of the deployment that this one runs.
	Servers []string `json:"servers"`
	// RegionServers names those of this server's region.
	RegionServers []string `json:"region_servers"`
}

// PrepareDeletion returns what a deletion of meeting would remove. It changes nothing, and fails unless every one
// of servers agrees, and they know of no other server than those named in excluded.
func PrepareDeletion(ctx context.Context, meeting string, servers []ServerSource, excluded ...string) (store.Deletion, error) {
	path, answers := PathPrefix+url.PathEscape(meeting)+deletionPath, make([]preparedDeletion, len(servers))
	err := callServers(servers, func(index int, server ServerSource) error {
		return server.sendRequest(ctx, controlTimeout, http.MethodGet, path, nil, newJSONReader(&answers[index]))
	})
	var prepared []store.Deletion
	var unlisted []string
	for _, answer := range answers {
		prepared = append(prepared, answer.Deletion)
		for _, name := range answer.Servers {
			isListed := slices.ContainsFunc(servers, func(server ServerSource) bool { return server.Name == name })
			if !isListed && !slices.Contains(excluded, name) && !slices.Contains(unlisted, name) {
				unlisted = append(unlisted, name)
			}
		}
	}
	deletion := store.MergeDeletions(prepared)
	switch {
	case err != nil:
		return store.Deletion{}, fmt.Errorf("%w, since these servers did not agree to delete meeting %q:\n%w", ErrNothingDeleted, meeting, err)
	case len(unlisted) > 0:
		return store.Deletion{}, fmt.Errorf("%w: the list of servers lacks %s, expected the deployment that the servers run",
			ErrNothingDeleted, strings.Join(unlisted, ", "))
	case deletion.IsWaiting && slices.ContainsFunc(prepared, canHaveGoneLive):
		waiting := servers[slices.IndexFunc(prepared, func(part store.Deletion) bool { return part.IsWaiting })]
		return store.Deletion{}, fmt.Errorf("%w: meeting %q has ended or was replaced, and is still waiting on %v; "+
			"repeat the command once that server has caught up", ErrNothingDeleted, meeting, waiting)
	case !deletion.HasFiles:
		return store.Deletion{}, fmt.Errorf("%w: %w of meeting %q", ErrNothingDeleted, ErrNoRecording, meeting)
	case deletion.GetScope() == segment.WholeMeeting && !deletion.HasEnded:
		return deletion, checkExcludedServers(meeting, servers, answers)
	}
	return deletion, nil
}

// checkExcludedServers refuses if servers lacks two of a region that will get the tombstone. Those two could go live and save chunks
// without knowing of the deletion.
func checkExcludedServers(meeting string, servers []ServerSource, answers []preparedDeletion) error {
	for _, answer := range answers {
		excluded := slices.DeleteFunc(answer.RegionServers, func(name string) bool {
			return slices.ContainsFunc(servers, func(server ServerSource) bool { return server.Name == name })
		})
		if len(excluded) > 1 {
			return fmt.Errorf("%w: meeting %q has not ended and can be running on %s, expected at most one left-out server of a region",
				ErrNothingDeleted, meeting, strings.Join(excluded, ", "))
		}
	}
	return nil
}

// CheckScope returns an error that names the other operation unless deletion, a result of PrepareDeletion, has the scope expected.
func CheckScope(meeting string, deletion store.Deletion, expected segment.DeletionScope) error {
	switch deletion.GetScope() {
	case expected:
		return nil
	case segment.ListedChunks:
		return fmt.Errorf("%w: meeting %q has yet to go live; `meshrelay recording clear` removes its sound check", ErrNothingDeleted, meeting)
	default:
		return fmt.Errorf("%w: meeting %q has ended or was replaced, expected one that has yet to go live; "+
			"`meshrelay recording delete` deletes it for good", ErrNothingDeleted, meeting)
	}
}

// canHaveGoneLive reports whether one server's answer can cover more than a sound check.
func canHaveGoneLive(part store.Deletion) bool {
	return part.HasEnded || part.HasFiles && !part.IsWaiting && !part.IsSetAside
}

// surveyTimeout bounds the delay that a server which is down adds to HasRecording.
const surveyTimeout = 5 * time.Second

// HasRecording reports whether one of servers has a recording of meeting, or refuses its deletion. It ignores those that do not answer.
func HasRecording(ctx context.Context, meeting string, servers []ServerSource) bool {
	path, answers := PathPrefix+url.PathEscape(meeting)+deletionPath, make([]store.Deletion, len(servers))
	refusal := callServers(servers, func(index int, server ServerSource) error {
		err := server.sendRequest(ctx, surveyTimeout, http.MethodGet, path, nil, newJSONReader(&answers[index]))
		if problem, isProblem := errors.AsType[*httpapi.Problem](err); isProblem && problem.Status == http.StatusConflict {
			return err
		}
		return nil
	})
	return refusal != nil || store.MergeDeletions(answers).HasFiles
}

// DeleteMeeting deletes a meeting's recording on every one of servers, or on none if one refuses or does not
// answer. It returns what it deleted. excluded is that of PrepareDeletion.
func DeleteMeeting(ctx context.Context, meeting string, servers []ServerSource, excluded ...string) (store.Deletion, error) {
	return deleteWithScope(ctx, meeting, segment.WholeMeeting, servers, excluded...)
}

func deleteWithScope(ctx context.Context, meeting string, scope segment.DeletionScope, servers []ServerSource, excluded ...string) (store.Deletion, error) {
	deletion, err := PrepareDeletion(ctx, meeting, servers, excluded...)
	if err == nil {
		err = CheckScope(meeting, deletion, scope)
	}
	if err != nil {
		return deletion, err
	}
	return deletion, sendDeletion(ctx, meeting, servers, deletion)
}

// PurgeMeeting is DeleteMeeting for a meeting that also leaves the schedule, so that one which was set aside cannot run again.
func PurgeMeeting(ctx context.Context, meeting string, servers []ServerSource) error {
	deletion, err := PrepareDeletion(ctx, meeting, servers)
	if err != nil {
		return err
	}
	deletion.IsSetAside = false
	return sendDeletion(ctx, meeting, servers, deletion)
}

// sendDeletion is the second phase of a deletion.
func sendDeletion(ctx context.Context, meeting string, servers []ServerSource, deletion store.Deletion) error {
	path := PathPrefix + url.PathEscape(meeting) + deletionPath
	err := callServers(servers, func(_ int, server ServerSource) error {
		return server.sendRequest(ctx, controlTimeout, http.MethodPut, path, deletion, func(*http.Response) error { return nil })
	})
	if err != nil {
		return fmt.Errorf("meeting %q is being deleted, but these servers did not confirm that; each deletes it once it reaches "+
			"a server of its region that did, or when the deletion is repeated:\n%w", meeting, err)
	}
	return nil
}

// newDeletionHandler returns a handler that coordinates a deletion with scope on all servers, with the caller's token.
func (api handler) newDeletionHandler(scope segment.DeletionScope) httpapi.HandlerFunc {
	return api.requireAccess(func(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
		servers := GetServerSources(api.Deployment, httpapi.GetBearerToken(request), api.Client)
		switch _, err := deleteWithScope(context.WithoutCancel(request.Context()), request.PathValue("meeting"), scope, servers); {
		case errors.Is(err, ErrNothingDeleted):
			return httpapi.NewProblem(http.StatusConflict, "%v", err)
		case err != nil:
			return httpapi.NewProblem(http.StatusBadGateway, "%v", err)
		}
		writer.WriteHeader(http.StatusNoContent)
		return nil
	})
}

func (api handler) prepareDeletion(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	var deletion store.Deletion
	refusal, err := awaitTask(request.Context(), api.Mailbox, func(now clock.Instant, results chan<- error) {
		var refusal error
		deletion, refusal = api.Store.PrepareDeletion(now, request.PathValue("meeting"))
		results <- refusal
	})
	switch {
	case err != nil:
		return err
	case refusal != nil:
		return httpapi.NewProblem(http.StatusConflict, "%v", refusal)
	}
	writer.Header().Set("Cache-Control", "no-store")
	name := request.PathValue("meeting")
	controlFile := readControlFile(api.Files, name)
	answer := preparedDeletion{Deletion: deletion}
	answer.ReportKeys = api.ListReportKeys(name)
	answer.HasEnded = answer.HasEnded || controlFile.hasEnded()
	if snapshot := api.GetControl(); snapshot != nil {
		meeting, _ := snapshot.Schedule.FindMeeting(name)
		answer.HasEnded = answer.HasEnded || meeting.HasEnded() || snapshot.Meeting == name && snapshot.Phase == control.Ended
		answer.IsSetAside = snapshot.Meeting != name && meeting.CanResume() && !answer.HasEnded
	}
	// A meeting without speakers can have a report and no segment.
	answer.HasFiles = answer.HasFiles || !deletion.IsWaiting && controlFile.File != nil
	for _, server := range GetServerSources(api.Deployment, "", nil) {
		answer.Servers = append(answer.Servers, server.Name)
	}
	for _, server := range api.Deployment.Regions[api.Identity.Region].IterateServers() {
		answer.RegionServers = append(answer.RegionServers, server.Name)
	}
	if api.IsRehearsing && !answer.HasEnded {
		return httpapi.NewProblem(http.StatusConflict, "a rehearsal is running, and meeting %q has not ended; stop the rehearsal first", name)
	}
	httpapi.WriteJSON(writer, answer)
	return nil
}

func (api handler) commitDeletion(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	meeting := request.PathValue("meeting")
	var deletion store.Deletion
	if err := readLargeJSON(writer, request, &deletion); err != nil {
		return err
	}
	if deletion.GetScope() == segment.WholeMeeting && !deletion.HasEnded {
		if err := api.RecordEnd(claims.Subject, meeting); err != nil {
			return fmt.Errorf("record the end of meeting %q: %w", meeting, err)
		}
	}
	deleteError, waitError := awaitTask(request.Context(), api.Mailbox, func(_ clock.Instant, results chan<- error) {
		api.Store.CommitDeletion(meeting, deletion, func(err error) { results <- err })
	})
	if err := errors.Join(deleteError, waitError, api.DeleteReports()); err != nil {
		return err
	}
	api.Logger.Info("recording deleted", "meeting", meeting, "subject", claims.Subject, "chunk_count", deletion.Chunks.GetCounterCount())
	writer.WriteHeader(http.StatusNoContent)
	return nil
}
