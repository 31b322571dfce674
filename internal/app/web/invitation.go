package web

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"image/color"
	"net/http"
	"net/url"
	"strings"
	"time"

	ics "github.com/arran4/golang-ical"
	"github.com/boombuler/barcode/qr"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
)

// calendarEventDuration stands in for a meeting's length, which the schedule does not have.
const calendarEventDuration = time.Hour

func (site *serverSite) mountInvitations(mux *http.ServeMux) {
	mux.Handle("GET /api/invitation.ics", httpapi.HandlerFunc(site.serveCalendarFile))
	mux.Handle("GET /api/sign-in-code", httpapi.HandlerFunc(site.serveSignInCode))
}

// authenticateInvitee also admits the token of a meeting that is not the current one.
func (site *serverSite) authenticateInvitee(request *http.Request) (auth.Claims, error) {
	claims, err := httpapi.Authenticate(request, site.Deployment.GetTokenKeys(), auth.Attendee, auth.Speaker, auth.Interpreter, auth.Producer, auth.Captioner)
	if err == nil {
		err = httpapi.CheckRevocation(claims, site.GetControl())
	}
	return claims, err
}

func (site *serverSite) getSignInURL(claims auth.Claims, role auth.Role) string {
	query := url.Values{"meeting": {claims.Meeting}}
	if role != auth.Attendee {
		query.Set("role", role.String())
	}
	return site.LinkURL + "/sign-in?" + query.Encode()
}

// serveCalendarFile answers with the token's meeting in the format of RFC 5545.
func (site *serverSite) serveCalendarFile(writer http.ResponseWriter, request *http.Request) error {
	claims, err := site.authenticateInvitee(request)
	snapshot := site.GetControl()
	if err != nil || snapshot == nil {
		return cmp.Or(err, error(httpapi.ErrUnavailable))
	}
	meeting, _ := snapshot.Schedule.FindMeeting(claims.Meeting)
	if meeting.StartTime.IsZero() || meeting.IsDeleted || meeting.HasEnded() {
		return httpapi.NewProblem(http.StatusNotFound, "meeting %q has no start time or is over, expected a scheduled meeting", claims.Meeting)
	}
	title, link := cmp.Or(meeting.Title, meeting.Name), config.FormatLink(site.LinkURL, httpapi.GetBearerToken(request))
	if meeting.Name == site.Deployment.Meeting {
		title = cmp.Or(meeting.Title, site.Deployment.GetTitle())
	}
	if !claims.ExpiryAfterEnd.IsZero() { // Whoever has signed in can do so again, and their calendar needs no credential.
		link = site.getSignInURL(claims, claims.Role)
	}
	calendar, now := ics.NewCalendarFor("meshrelay"), time.Now()
	// With the same UID and a higher sequence number, a later file replaces the event of an earlier one.
	event := calendar.AddEvent(fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendf(nil, "meshrelay event\x00%x\x00%s", site.Deployment.AuthorityKey, meeting.Name))))
	event.SetSequence(int(now.Unix() / 60))
	event.SetDtStampTime(now)
	event.SetStartAt(meeting.StartTime)
	event.SetEndAt(meeting.StartTime.Add(calendarEventDuration))
	event.SetSummary(title)
	event.SetDescription(link)
	event.SetURL(link)
	event.SetClass(ics.ClassificationPrivate)
	writer.Header().Set("Content-Type", "text/calendar; charset=utf-8")
	writer.Header().Set("Cache-Control", "no-store")
	return calendar.SerializeTo(writer, ics.WithNewLineWindows)
}

// serveSignInCode answers with the attendees' sign-in address, and with its QR code as rows of "1" for dark and "0" for light modules.
func (site *serverSite) serveSignInCode(writer http.ResponseWriter, request *http.Request) error {
	claims, err := site.authenticateInvitee(request)
	if err != nil {
		return err
	}
	if !site.HasSignIn {
		return httpapi.NewProblem(http.StatusNotFound, "this server has no sign-in")
	}
	address := site.getSignInURL(claims, auth.Attendee)
	code, err := qr.Encode(address, qr.M, qr.Unicode)
	if err != nil {
		return fmt.Errorf("encode %s as a QR code: %w", address, err)
	}
	rows := make([]string, code.Bounds().Dy())
	for rowIndex := range rows {
		var row strings.Builder
		for columnIndex := range code.Bounds().Dx() {
			if code.At(columnIndex, rowIndex) == color.Black {
				row.WriteByte('1')
			} else {
				row.WriteByte('0')
			}
		}
		rows[rowIndex] = row.String()
	}
	httpapi.WriteJSON(writer, map[string]any{"url": address, "rows": rows})
	return nil
}
