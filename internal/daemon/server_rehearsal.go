package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/console"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/httpapi"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/timeutil"
)

const (
	// rehearsalDirectoryName is the subdirectory of the data directory that holds a rehearsal's recording
	// while it runs.
	rehearsalDirectoryName = "rehearsal"
	// turnDuration is how long each synthetic speaker talks.
	turnDuration = 20 * time.Second
	// speakerRetryDelay lets the region's other servers enter the rehearsal.
	speakerRetryDelay = time.Second
	// rehearsalRetryHint is how often a page of the meeting asks whether the rehearsal has ended.
	rehearsalRetryHint = 5 * time.Second
)

// serverMode is what a Server runs: the meeting, or a rehearsal instead of it.
type serverMode struct {
	meeting *config.LoadedServer
	// rehearsal is nil for the meeting. meetingControl is the meeting's state before the rehearsal.
	rehearsal      *console.Rehearsal
	meetingControl *control.Snapshot
}

func (mode serverMode) getRehearsalDirectory() string {
	return filepath.Join(mode.meeting.DataDirectory, rehearsalDirectoryName)
}

// getConfig returns the configuration of the machines.
func (mode serverMode) getConfig() *config.LoadedServer {
	if mode.rehearsal == nil {
		return mode.meeting
	}
	derived := *mode.meeting
	derived.Deployment = mode.rehearsal.GetIdentity().DeriveDeployment(derived.Deployment)
	derived.DataDirectory, derived.StartLive = mode.getRehearsalDirectory(), true
	return &derived
}

// RunServer serves the meeting until ctx ends, and then drains for at most drainTimeout. For a rehearsal
// it closes the server and opens another on the same addresses, which shares no state with the meeting.
func RunServer(ctx context.Context, loaded *config.LoadedServer, drainTimeout time.Duration, logger *slog.Logger) error {
	for mode := (serverMode{meeting: loaded}); ctx.Err() == nil; {
		next, err := runServerMode(ctx, mode, drainTimeout, logger)
		switch {
		case errors.Is(err, ErrStopRequested):
			return nil
		case err != nil && mode.rehearsal == nil:
			return err
		case err != nil:
			logger.Error("rehearsal failed", "rehearsal", mode.rehearsal.ID, "error", err)
		}
		mode = next
	}
	return nil
}

func runServerMode(ctx context.Context, mode serverMode, drainTimeout time.Duration, logger *slog.Logger) (next serverMode, err error) {
	next = serverMode{meeting: mode.meeting}
	process, err := openServer(ctx, mode, logger)
	if err != nil {
		return next, err
	}
	removeRehearsalFiles := func() {
		if err := os.RemoveAll(mode.getRehearsalDirectory()); err != nil {
			process.Logger.Warn("the recording of a rehearsal was not removed", "error", err)
		}
	}
	serveCtx, stopServing := context.WithCancel(ctx)
	defer stopServing()
	if mode.rehearsal == nil {
		removeRehearsalFiles() // They remain after a crash.
	} else {
		defer removeRehearsalFiles()
		defer time.AfterFunc(time.Until(mode.rehearsal.EndTime), stopServing).Stop()
		drainTimeout = min(drainTimeout, ingestHandoverDuration) // No server remains to move to.
	}
	defer process.Close()
	var tasks sync.WaitGroup
	tasks.Go(func() { process.runSyntheticSpeakers(serveCtx) })
	tasks.Go(func() {
		select {
		case <-serveCtx.Done():
		case next.rehearsal = <-process.switches:
			next.meetingControl = process.GetIngestStatus().Control
			stopServing()
		}
	})
	err = process.Serve(serveCtx, drainTimeout)
	stopServing()
	tasks.Wait()
	return next, err
}

func (process *Server) requestSwitch(rehearsal *console.Rehearsal) {
	select {
	case process.switches <- rehearsal:
	default:
	}
}

// getHandler returns Mux. During a rehearsal, it asks the meeting's participants to try again later.
func (process *Server) getHandler() http.Handler {
	rehearsal := process.mode.rehearsal
	if rehearsal == nil {
		return process.Mux
	}
	refuse := httpapi.AllowCrossOrigin(httpapi.HandlerFunc(func(http.ResponseWriter, *http.Request) error {
		detail := fmt.Sprintf("the servers run a network rehearsal for another %v", max(time.Until(rehearsal.EndTime), 0).Round(time.Second))
		return &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: detail, RetryAfter: rehearsalRetryHint}
	}))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		claims, err := auth.ReadClaims(httpapi.GetBearerToken(request))
		isForMeeting := err == nil && claims.Meeting != process.Config.Deployment.Meeting && claims.Meeting != config.RehearsalTokenMeeting
		if isForMeeting && !strings.HasPrefix(request.URL.Path, console.APIPathPrefix) {
			refuse.ServeHTTP(writer, request)
			return
		}
		process.Mux.ServeHTTP(writer, request)
	})
}

// runSyntheticSpeakers runs this server's speakers of a rehearsal until ctx ends.
func (process *Server) runSyntheticSpeakers(ctx context.Context) {
	if process.mode.rehearsal == nil {
		return
	}
	var speakers sync.WaitGroup
	defer speakers.Wait()
	for index, host := range process.mode.rehearsal.SpeakerHosts {
		if host != process.Config.Name {
			continue
		}
		speakers.Go(func() {
			for timeutil.SleepUnlessDone(ctx, speakerRetryDelay) {
				if err := process.runRehearsalSpeaker(ctx, index); err != nil {
					process.Logger.Warn("synthetic speaker stopped", "speaker", index+1, "error", err)
				}
			}
		})
	}
}

func (process *Server) runRehearsalSpeaker(ctx context.Context, index int) (err error) {
	loaded, rehearsal := process.Config, process.mode.rehearsal
	name := fmt.Sprintf("Synthetic speaker %d", index+1)
	participant := &Participant{
		Deployment: loaded.Deployment, Region: int(loaded.ID.Region), HTTPClient: process.console.HTTPClient,
		Claims: auth.Claims{Subject: name, Name: name, Role: auth.Speaker, Speaker: media.SpeakerID(index + 1)},
	}
	if participant.Token, err = rehearsal.IssueToken(participant.Claims); err != nil {
		return err
	}
	isTalking := func(time.Duration) bool {
		return time.Now().UnixNano()/int64(turnDuration)%int64(len(rehearsal.SpeakerHosts)) == int64(index)
	}
	return runSyntheticSpeaker(ctx, participant, filepath.Join(loaded.DataDirectory, "spools"), isTalking, process.Logger)
}
