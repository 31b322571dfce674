package ingest

import (
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// namingTimeout spans the three round trips from a speaker's first handshake to the binding of its epoch.
	namingTimeout = time.Second
	// placeholderEpoch is an offline epoch, so its binding affects no other.
	placeholderEpoch media.Epoch = 1
)

// unnamedSpeaker is a person whose valid token has arrived, and whom the control log did not name then. Their program can publish
// offline even if no further packet arrives, and an export waits only for those whom the log names.
type unnamedSpeaker struct {
	claims   auth.Claims
	deadline clock.Instant
}

func (machine *Machine) noteSpeakerToken(claims auth.Claims) {
	isListed := slices.ContainsFunc(machine.unnamedSpeakers, func(other unnamedSpeaker) bool { return other.claims.Subject == claims.Subject })
	if claims.Role.CanPublish() && !isListed && !machine.snapshot.HasBinding(claims.Subject) {
		machine.unnamedSpeakers = append(machine.unnamedSpeakers, unnamedSpeaker{claims: claims, deadline: machine.eventTime.Add(namingTimeout)})
	}
}

// nameUnboundSpeakers binds placeholderEpoch to each unnamedSpeaker who has no binding at their deadline.
func (machine *Machine) nameUnboundSpeakers(now clock.Instant) {
	for len(machine.unnamedSpeakers) > 0 && now >= machine.unnamedSpeakers[0].deadline && machine.isReady() {
		claims := machine.unnamedSpeakers[0].claims
		machine.unnamedSpeakers = machine.unnamedSpeakers[1:]
		if machine.snapshot.HasBinding(claims.Subject) || machine.snapshot.IsRemoved(claims.Subject) || !machine.hasRoomForLanguage(claims.Language) {
			continue
		}
		if _, err := machine.SubmitAction(now, "", newBinding(claims, placeholderEpoch)); err != nil {
			machine.env.Logger.Warn("a speaker without a session was not named in the control log", "speaker", claims.Speaker, "error", err)
		}
	}
}

func newBinding(claims auth.Claims, epoch media.Epoch) control.Action {
	return control.Action{Kind: control.NameSpeaker, Speaker: claims.Speaker, Subject: claims.Subject, Text: claims.Name, Epoch: epoch, Language: claims.Language}
}
