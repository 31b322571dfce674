package console

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/httpapi"
)

// maxMatchCount bounds the results of a search.
const maxMatchCount = 20

// participant is a connected attendee or speaker.
type participant struct {
	Subject   string `json:"subject"`
	Name      string `json:"name"`
	Region    string `json:"region"`
	Site      string `json:"site"`
	IsSpeaker bool   `json:"is_speaker"`
}

var searchProcedure = procedure[string, []participant]{"search", queryTimeout, (*Console).searchParticipants}

// searchParticipants returns this server's first participants whose subject or name contains query in any letter case.
func (console *Console) searchParticipants(query string) ([]participant, error) {
	var matches []participant
	query = strings.ToLower(strings.TrimSpace(query))
	addIfMatching := func(candidate participant) {
		if strings.Contains(strings.ToLower(candidate.Subject), query) || strings.Contains(strings.ToLower(candidate.Name), query) {
			candidate.Region = console.self.region
			matches = append(matches, candidate)
		}
	}
	for _, claims := range console.Server.GetSpeakerClaims() {
		addIfMatching(participant{Subject: claims.Subject, Name: claims.Name, IsSpeaker: true})
	}
	if latest := console.latest.Load(); latest != nil {
		for _, attendee := range latest.attendees {
			addIfMatching(participant{Subject: attendee.Subject, Name: attendee.Name, Site: attendee.Site})
		}
	}
	return selectFirstMatches(matches), nil
}

// selectFirstMatches keeps one entry for each subject, a speaker's if there is one.
func selectFirstMatches(matches []participant) []participant {
	slices.SortFunc(matches, func(left, right participant) int {
		if left.Subject == right.Subject && left.IsSpeaker != right.IsSpeaker {
			return map[bool]int{true: -1, false: 1}[left.IsSpeaker]
		}
		return cmp.Compare(left.Subject, right.Subject)
	})
	matches = slices.CompactFunc(matches, func(left, right participant) bool { return left.Subject == right.Subject })
	return matches[:min(len(matches), maxMatchCount)]
}

func (console *Console) serveParticipants(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	matches := []participant{}
	for _, result := range searchProcedure.callAll(request.Context(), console, console.getResponsivePeers(), request.URL.Query().Get("query")) {
		matches = append(matches, result.response...)
	}
	httpapi.WriteJSON(writer, selectFirstMatches(matches))
	return nil
}
