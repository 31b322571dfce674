package console

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// The bounds of a rehearsal's duration.
	minRehearsalDuration = 10 * time.Second
	maxRehearsalDuration = time.Hour
	rehearsalIDLayout    = "20060102T150405Z"
)

// Rehearsal is a meeting that the servers run instead of the real one. It has its own name and its own
// authority key, so no token of either is valid in the other.
type Rehearsal struct {
	ID string `json:"id"`
	// AuthoritySeed is the seed of the key that signs the rehearsal's tokens.
	AuthoritySeed [ed25519.SeedSize]byte `json:"authority_seed"`
	EndTime       time.Time              `json:"end_time"`
	// SpeakerHosts names the server that runs each synthetic speaker. The first has the speaker ID 1.
	SpeakerHosts []string `json:"speaker_hosts"`
}

func (rehearsal *Rehearsal) getAuthorityKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(rehearsal.AuthoritySeed[:])
}

// getKey identifies the rehearsal among the servers. Two rehearsals of one second have the same ID.
func (rehearsal *Rehearsal) getKey() string {
	return fmt.Sprintf("%x", sha256.Sum256(rehearsal.AuthoritySeed[:]))
}

// GetIdentity returns what distinguishes the rehearsal's deployment from the meeting's.
func (rehearsal *Rehearsal) GetIdentity() RehearsalIdentity {
	return RehearsalIdentity{Meeting: "rehearsal-" + rehearsal.ID, AuthorityKey: ed25519.PublicKey(rehearsal.getAuthorityKey()[ed25519.SeedSize:])}
}

// IssueToken returns a token for the rehearsal with claims, whose Meeting and Expiry it sets.
func (rehearsal *Rehearsal) IssueToken(claims auth.Claims) (string, error) {
	claims.Meeting, claims.Expiry = rehearsal.GetIdentity().Meeting, rehearsal.EndTime.Add(maxClockDifference)
	return auth.IssueToken(suite.Standard{}, rehearsal.getAuthorityKey(), claims)
}

// RehearsalIdentity is the name and the public authority key of a rehearsal.
type RehearsalIdentity struct {
	Meeting      string            `json:"meeting"`
	AuthorityKey ed25519.PublicKey `json:"authority_key"`
}

// DeriveDeployment returns the rehearsal's deployment, which shares the servers and settings of base.
func (identity RehearsalIdentity) DeriveDeployment(base *config.Deployment) *config.Deployment {
	derived := *base
	derived.Meeting, derived.AuthorityKey, derived.TokenKeys = identity.Meeting, identity.AuthorityKey, nil
	derived.DeferredTokenKeys = base.GetTokenKeys()
	return &derived
}

type rehearsalRequest struct {
	DurationSeconds int64 `json:"duration_seconds"`
}

// RehearsalResult is the response to the start or the stop of a rehearsal.
type RehearsalResult struct {
	Period statistics.Period `json:"period"`
	// Warnings name the servers that did not follow.
	Warnings []string `json:"warnings"`
}

var switchProcedure = procedure[*Rehearsal, struct{}]{"rehearsal", queryTimeout, (*Console).switchRehearsal}

// isOnAir reports whether a producer has gone live and not ended the meeting.
func (console *Console) isOnAir(snapshot *control.Snapshot) bool {
	return snapshot.Phase == control.Live && !snapshot.StartsLive()
}

// findRehearsalConflict returns why a rehearsal on this server would disturb someone, or "".
func (console *Console) findRehearsalConflict() string {
	snapshot := console.getMeetingControl()
	attendees := console.listAttendees()
	attendees = append(attendees, console.pages.listPages()...)
	speakers := console.Server.GetSpeakerClaims()
	switch {
	case console.Rehearsal != nil:
		return "a rehearsal is already running"
	case snapshot == nil:
		return "the server is starting"
	case console.isOnAir(snapshot):
		return "the meeting is live"
	case len(attendees) > 0 || len(speakers) > 0:
		return fmt.Sprintf("%d attendee(s) and %d speaker(s) are connected to the meeting, expected none", len(attendees), len(speakers))
	}
	return ""
}

// switchRehearsal starts rehearsal, or returns to the meeting if that is nil.
func (console *Console) switchRehearsal(rehearsal *Rehearsal) (struct{}, error) {
	state := console.ProcessState
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if rehearsal == nil {
		state.stopRehearsal(state.getRehearsalKey())
		state.rehearsalStopTime = time.Now()
		return struct{}{}, nil
	}
	if conflict := console.checkReservation(reservationRequest{Key: rehearsal.getKey()}).Conflict; conflict != "" {
		return struct{}{}, httpapi.NewProblem(http.StatusConflict, "%s", conflict)
	}
	state.rehearsal, state.reservedKey = cmp.Or(state.rehearsal, rehearsal), ""
	return struct{}{}, nil
}

func (console *Console) startRehearsal(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	var body rehearsalRequest
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	if seconds := float64(body.DurationSeconds); seconds < minRehearsalDuration.Seconds() || seconds > maxRehearsalDuration.Seconds() {
		return httpapi.NewProblem(http.StatusBadRequest, "the rehearsal's duration is %d s, expected %v to %v", body.DurationSeconds, minRehearsalDuration, maxRehearsalDuration)
	}
	rehearsal := &Rehearsal{}
	_, _ = rand.Read(rehearsal.AuthoritySeed[:]) // It never returns an error.
	warnings, err := console.distributeRehearsal(request.Context(), rehearsal, time.Duration(body.DurationSeconds)*time.Second)
	if err != nil {
		abortProcedure.callAll(context.WithoutCancel(request.Context()), console, console.peers, rehearsal.getKey())
		return err
	}
	console.Logger.Info("rehearsal requested", "actor", claims.Subject, "rehearsal", rehearsal.ID, "end_time", rehearsal.EndTime)
	httpapi.WriteJSON(writer, RehearsalResult{Period: statistics.Period{Meeting: console.period.Meeting, Rehearsal: rehearsal.ID}, Warnings: warnings})
	return nil
}

// distributeRehearsal completes rehearsal and switches the servers to it. It fails if one refuses, or if ctx ends.
func (console *Console) distributeRehearsal(ctx context.Context, rehearsal *Rehearsal, duration time.Duration) ([]string, error) {
	available, warnings, err := console.reserveServers(ctx, rehearsal.getKey())
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	now := time.Now().UTC()
	rehearsal.ID, rehearsal.EndTime = now.Format(rehearsalIDLayout), now.Add(duration)
	// Consecutive speakers are in different regions, so that media crosses the backbone.
	slices.SortStableFunc(available, func(left, right *peer) int { return cmp.Compare(left.id.Index, right.id.Index) })
	for index := range 1 + console.Deployment.Settings.Layout.ThumbnailCount {
		rehearsal.SpeakerHosts = append(rehearsal.SpeakerHosts, available[index%len(available)].Name)
	}
	failures, refusal := console.switchServers(ctx, available, rehearsal)
	return append(warnings, failures...), cmp.Or(refusal, ctx.Err())
}

func (console *Console) stopRehearsal(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	console.Logger.Info("rehearsal stop requested", "actor", claims.Subject, "rehearsal", console.period.Rehearsal)
	console.stopRequestCount.Add(1)
	defer console.stopRequestCount.Add(-1)
	warnings, _ := console.switchServers(context.WithoutCancel(request.Context()), console.peers, nil) // No server refuses a stop.
	httpapi.WriteJSON(writer, RehearsalResult{Period: console.period, Warnings: warnings})
	return nil
}

// switchServers switches this server after the others of targets, since that closes its listener.
func (console *Console) switchServers(ctx context.Context, targets []*peer, rehearsal *Rehearsal) (warnings []string, refusal error) {
	others := slices.DeleteFunc(slices.Clone(targets), func(target *peer) bool { return target == console.self })
	for _, group := range [][]*peer{others, {console.self}} {
		for _, result := range switchProcedure.callAll(ctx, console, group, rehearsal) {
			if problem, isProblem := errors.AsType[*httpapi.Problem](result.err); isProblem && problem.Status == http.StatusConflict {
				return nil, newStartRefusal(result.server, problem.Detail)
			}
			if result.err != nil {
				warnings = append(warnings, fmt.Sprintf("Server %s did not follow (%v).", result.server.Name, result.err))
			}
		}
	}
	return warnings, nil
}
