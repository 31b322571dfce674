package console

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/ratelimit"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

// A server takes one cue per cueInterval, after a burst of maxCueBurstCount.
const cueInterval, maxCueBurstCount = time.Second, 30

type cueLimit struct {
	mutex   sync.Mutex
	limiter ratelimit.Limiter
}

func (limit *cueLimit) admitCue() bool {
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	return limit.limiter.ConsumeTokens(native.ReadClock(), cueInterval, maxCueBurstCount*cueInterval)
}

type cueRequest struct {
	speakerwire.Cue
	Subject string `json:"subject"`
}

var cueProcedure = procedure[cueRequest, bool]{"cue", queryTimeout, func(console *Console, request cueRequest) (bool, error) {
	return console.Server.DeliverCue(request.Subject, request.Cue), nil
}}

// sendCue asks every server, and answers as soon as a program of the speaker has confirmed the cue.
func (console *Console) sendCue(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	var cue cueRequest
	if err := httpapi.ReadJSON(writer, request, &cue); err != nil {
		return err
	}
	cue.ID, cue.Subject, cue.Text = rand.Uint32(), auth.NormalizeSubject(cue.Subject), strings.TrimSpace(cue.Text)
	if count := utf8.RuneCountInString(cue.Text); count == 0 || count > speakerwire.MaxCueCharacterCount {
		return httpapi.NewProblem(http.StatusBadRequest, "the cue has %d characters, expected 1 to %d", count, speakerwire.MaxCueCharacterCount)
	}
	if !console.cues.admitCue() {
		return &httpapi.Problem{Status: http.StatusTooManyRequests, Detail: "too many cues were sent, expected at most one a second", RetryAfter: cueInterval}
	}
	ctx, receipts := context.WithoutCancel(request.Context()), make(chan bool, len(console.peers))
	for _, server := range console.peers {
		go func() {
			isDelivered, _ := cueProcedure.call(ctx, console, server, cue) // Another server of the region can deliver it.
			receipts <- isDelivered
		}()
	}
	for range console.peers {
		if <-receipts {
			httpapi.WriteJSON(writer, cue)
			return nil
		}
	}
	return httpapi.NewProblem(http.StatusConflict, "the speaker's computer did not confirm the cue. Send it again when they are connected")
}
