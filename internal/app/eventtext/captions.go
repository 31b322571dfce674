package eventtext

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

// captionLimit applies to each language. It admits the interim results of a speech service.
var captionLimit = rateLimit{name: "captions", interval: 100 * time.Millisecond, burstCount: 30}

// CaptionRequest is the body of POST /api/captions. Only Language and Text are required.
type CaptionRequest struct {
	Language string `json:"language"`
	Text     string `json:"text"`
	ID       string `json:"id,omitempty"`
	Revision uint32 `json:"revision,omitempty"`
	// StartTime is when the words were spoken. AgeMs is the same as a time before the request, for a sender with a wrong clock.
	StartTime  time.Time `json:"start_time,omitzero"`
	AgeMs      int32     `json:"age_ms,omitempty"`
	DurationMs int64     `json:"duration_ms,omitempty"`
	// LastWordMs is board.Caption.LastWordMs.
	LastWordMs uint32 `json:"last_word_ms,omitempty"`
	// Speaker is the subject of the speaker whose microphone the sender hears. They must have been on air since the caption's start.
	Speaker string `json:"speaker,omitempty"`
	// SpeakerID and SpeakerEpoch replace Speaker for a sender that receives the speaker's stream, which names no subject.
	SpeakerID    media.SpeakerID `json:"speaker_id,omitempty"`
	SpeakerEpoch media.Epoch     `json:"speaker_epoch,omitempty"`
	// Source and AudioMs are those of board.Caption.
	Source  string `json:"source,omitempty"`
	AudioMs uint32 `json:"audio_ms,omitempty"`
}

// Receipt is the response to a submission that has an ID.
type Receipt struct {
	ID string `json:"id"`
}

// getStartTime returns Unix milliseconds, or 0 if the request names no start.
func (body *CaptionRequest) getStartTime(now time.Time) (int64, error) {
	startTime := body.StartTime
	switch {
	case startTime.IsZero() && body.AgeMs == 0:
		return 0, nil
	case startTime.IsZero():
		startTime = now.Add(-time.Duration(body.AgeMs) * time.Millisecond)
	case body.AgeMs != 0:
		return 0, httpapi.NewProblem(http.StatusBadRequest, "the caption has start_time and age_ms, expected at most one")
	}
	if offset := startTime.Sub(now); offset.Abs() > board.MaxCaptionOffset {
		return 0, httpapi.NewProblem(http.StatusBadRequest, "the caption starts %v from the server's time %s, expected at most %v",
			offset.Round(time.Second), now.UTC().Format(time.RFC3339), board.MaxCaptionOffset)
	}
	return startTime.UnixMilli(), nil
}

// findSubject returns the subject of the request's speaker, or "" if it names none.
func (body *CaptionRequest) findSubject(snapshot *control.Snapshot) (string, error) {
	if body.SpeakerID == 0 {
		return auth.NormalizeSubject(body.Speaker), nil
	}
	if body.Speaker != "" {
		return "", httpapi.NewProblem(http.StatusBadRequest, "the caption has speaker and speaker_id, expected at most one")
	}
	subject := snapshot.GetSpeakerAt(body.SpeakerID, body.SpeakerEpoch).Subject
	if subject == "" {
		return "", httpapi.NewProblem(http.StatusConflict, "speaker_id is %d, expected that of a speaker who has connected", body.SpeakerID)
	}
	return subject, nil
}

// isSpokenOnAir reports whether the speaker of caption is on air, or went off air after the end of its audio and is not removed.
func isSpokenOnAir(caption *board.Caption, snapshot *control.Snapshot) bool {
	if speaker := snapshot.GetPerson(caption.Speaker); speaker.IsOnStage && !speaker.IsMuted {
		return true
	}
	wasRestrictedUntil := func(endTime int64) bool {
		return snapshot.WasRestricted(caption.Speaker, time.UnixMilli(caption.StartTime), time.UnixMilli(endTime))
	}
	return caption.StartTime != 0 && !snapshot.IsRemoved(caption.Speaker) && wasRestrictedUntil(caption.PostTime) && !wasRestrictedUntil(caption.GetSpeechEndTime())
}

// SaveCaption saves a caption that this server makes itself. It is refused unless its Speaker is on air.
func (service *Service) SaveCaption(ctx context.Context, caption board.Caption) error {
	caption.PostTime = time.Now().UnixMilli()
	if snapshot := service.config.GetControl(); snapshot == nil || snapshot.Phase != control.Live || !isSpokenOnAir(&caption, snapshot) {
		return fmt.Errorf("speaker %q is off air, expected one who is on air", caption.Speaker)
	}
	return service.saveRecord(ctx, func(state *board.Board) ([]byte, error) { return state.PrepareCaption(&caption) })
}

func (service *Service) postCaption(current call) (any, error) {
	var body struct {
		CaptionRequest
		// Revision is nil without one, since a sender can count from 0.
		Revision *uint32 `json:"revision"`
	}
	if err := current.readBody(&body); err != nil {
		return nil, err
	}
	if phase := current.control.Phase; phase != control.Live {
		return nil, httpapi.NewProblem(http.StatusConflict, "captions are accepted only while the meeting is live, and its phase is %q", phase)
	}
	subject, err := body.findSubject(current.control)
	if err != nil {
		return nil, err
	}
	now, isRemoval := time.Now(), body.ID != "" && body.Text == ""
	startTime, err := body.getStartTime(now)
	if err != nil {
		return nil, err
	}
	caption := board.Caption{
		Language: body.Language, ID: cmp.Or(body.ID, rand.Text()), Text: body.Text, Source: body.Source, Speaker: subject, SpeakerID: body.SpeakerID,
		StartTime: startTime, DurationMs: body.DurationMs, LastWordMs: int64(body.LastWordMs), AudioMs: int64(body.AudioMs), PostTime: now.UnixMilli(),
	}
	if (body.Speaker != "" || body.SpeakerID != 0) && !isRemoval && !isSpokenOnAir(&caption, current.control) {
		return nil, httpapi.NewProblem(http.StatusConflict, "speaker %.255q is backstage or muted, expected one who is on air", cmp.Or(body.Speaker, fmt.Sprint(body.SpeakerID)))
	}
	if body.ID == "" && strings.TrimSpace(body.Text) == "" {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "the caption has 0 characters, expected 1 to %d, or the id of one to remove", board.MaxCaptionCharacterCount)
	}
	if len(subject) > auth.MaxSubjectBytes {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "speaker has %d bytes, expected at most %d", len(subject), auth.MaxSubjectBytes)
	}
	if _, err := service.readRequestTime(current); err != nil && !isRemoval {
		return nil, err
	}
	// Without start_time, only the request's arrival dates the words, and that can precede now by queuedDuration.
	var queuedDuration time.Duration
	if body.StartTime.IsZero() && !isRemoval {
		age := time.Since(current.readTime)
		if queuedDuration = service.config.GetQueuedDuration(age); current.queuedDuration > 0 {
			queuedDuration = max(queuedDuration, current.queuedDuration+age)
		}
	}
	if body.Revision != nil {
		caption.Revision, caption.HasRevision = *body.Revision, true
	}
	err = service.saveRecord(current.request.Context(), func(state *board.Board) ([]byte, error) {
		record, err := state.PrepareCaption(&caption)
		if err != nil {
			return nil, err
		}
		// The clock of the command's server can be ahead of now.
		earlyMs := min(current.control.GetOnAirTime(subject).UnixMilli(), now.UnixMilli()) - caption.StartTime
		if earlyMs > 0 && !isRemoval {
			return nil, httpapi.NewProblem(http.StatusConflict, "the caption starts %d ms before its speaker or the meeting went on air, expected only words spoken on air", earlyMs)
		}
		// The times are truncated to milliseconds, so the command can follow any instant of its own millisecond.
		if queuedDuration > 0 && time.Duration(earlyMs+1)*time.Millisecond+queuedDuration > 0 {
			return nil, errPaused
		}
		return record, service.limits.admitRequest(native.ReadClock(), captionLimit, caption.Language)
	})
	return Receipt{ID: caption.ID}, err
}
