package daemon

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// turnDuration is how long each synthetic speaker talks.
	turnDuration = 20 * time.Second
	// speakerRetryDelay lets the region's other servers enter the rehearsal.
	speakerRetryDelay = time.Second
	// rehearsalRetryHint is how often a page of the meeting asks whether the rehearsal has ended.
	rehearsalRetryHint = 5 * time.Second
)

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
		isForMeeting := err == nil && claims.Role != auth.Relay && claims.Meeting != process.Config.Deployment.Meeting && claims.Meeting != config.RehearsalTokenMeeting
		if isForMeeting && !strings.HasPrefix(request.URL.Path, console.APIPathPrefix) && !archive.IsHoldingsPath(request.URL.Path) {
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
		Deployment: loaded.Deployment, Region: int(loaded.ID.Region), HTTPClient: process.mode.credentials.peerTrust.NewFixedClient(),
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
