package eventtext

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// A producer plays a file as a guest of their own, since only a speaker has an ID. The MoveBackstage that precedes the first token
// records that guest, so a removal of the producer finds it.

// getFileDigest is the same for the subject of a producer and for its pseudonym.
func getFileDigest(producer string) [sha256.Size]byte {
	return sha256.Sum256([]byte(control.GetPseudonym(producer)))
}

func getFileSubject(producer string) string {
	digest := getFileDigest(producer)
	return auth.GuestSubjectPrefix + "file-" + hex.EncodeToString(digest[:6])
}

func (service *Service) postFileSpeaker(current call) (any, error) {
	subject, digest, snapshot := getFileSubject(current.claims.Subject), getFileDigest(current.claims.Subject), current.control
	switch {
	case snapshot.Phase == control.Ended:
		return nil, httpapi.NewProblem(http.StatusConflict, "the meeting has ended")
	case snapshot.IsRevoked(subject):
		return nil, httpapi.NewProblem(http.StatusConflict, "your speaker for files, %s, has been removed from the meeting", subject)
	case !snapshot.HasSpeakerCommand(subject):
		if err := service.config.RunAction(current.request.Context(), current.claims.Subject, control.Action{Kind: control.MoveBackstage, Subject: subject}); err != nil {
			return nil, err
		}
	}
	claims := auth.Claims{
		Meeting: service.config.Meeting, Subject: subject, Name: cmp.Or(current.claims.Name, "Video"), Role: auth.Speaker, Speaker: snapshot.GetPerson(subject).ID,
		Region: service.config.Deployment.Regions[service.config.ID.Region].Name,
		Expiry: slices.MinFunc([]time.Time{current.claims.Expiry, time.Now().Add(guestTokenLifetime)}, time.Time.Compare),
	}
	_ = service.useBoard(func(state *board.Board) error {
		claims.Speaker = cmp.Or(claims.Speaker, selectGuestSpeakerID(digest[:], state, snapshot))
		return nil
	})
	token, err := auth.IssueToken(suite.Standard{}, service.config.SigningKey, claims)
	return GuestLink{ServerURL: service.config.Deployment.GetServer(service.config.ID).URL, Token: token}, err
}

// findFileSubject returns the guest with which producer plays files, unless there is none or it is removed. snapshot may be nil.
func findFileSubject(snapshot *control.Snapshot, producer string) (subject string, isFound bool) {
	subject = getFileSubject(producer)
	return subject, snapshot != nil && snapshot.HasSpeakerCommand(subject) && !snapshot.IsRevoked(subject)
}

// removeFileSpeakers completes the removal of a producer by a server that did not know of their guest.
func (service *Service) removeFileSpeakers(ctx context.Context, snapshot *control.Snapshot) {
	for _, producer := range snapshot.GetRevokedSubjects() {
		if subject, isFound := findFileSubject(snapshot, producer); isFound {
			_ = service.config.RunAction(ctx, removalActor, control.Action{Kind: control.RevokeSubject, Text: subject}) // The next call repeats it.
		}
	}
}
