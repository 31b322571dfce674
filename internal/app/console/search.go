package console

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
)

const (
	// maxMatchCount bounds the results of a search.
	maxMatchCount = 20
	// The response headers that tell whether the results are cut off, and how many servers were not searched.
	moreMatchesHeader, unansweredHeader = "Has-More-Matches", "Unanswered-Servers"
)

// Participant is a connected attendee or speaker.
type Participant struct {
	Subject   string      `json:"subject"`
	Name      string      `json:"name"`
	Region    string      `json:"region"`
	Site      string      `json:"site"`
	IsSpeaker bool        `json:"is_speaker"`
	Devices   []Diagnosis `json:"devices,omitempty"`
}

var searchProcedure = procedure[string, []Participant]{"search", queryTimeout, (*Console).searchParticipants}

// normalizeQuery lets a pasted address in any spelling equal its subject.
func normalizeQuery(query string) string { return strings.ToLower(auth.NormalizeSubject(query)) }

// searchParticipants returns this server's best matches of query, which is in normal form.
func (console *Console) searchParticipants(query string) ([]Participant, error) {
	var candidates []Participant
	for _, claims := range console.Server.GetSpeakerClaims() {
		candidates = append(candidates, Participant{Subject: claims.Subject, Name: claims.Name, Region: console.self.region, IsSpeaker: true})
	}
	if latest := console.latest.Load(); latest != nil {
		for _, attendee := range latest.attendees {
			candidates = append(candidates, Participant{
				Subject: attendee.Subject, Name: attendee.Name, Region: console.self.region, Site: attendee.Site,
			})
		}
	}
	matches := selectBestMatches(candidates, query)
	subjects := make([]string, len(matches))
	for index, match := range matches {
		subjects[index] = match.Subject
	}
	for index, devices := range console.Server.ListDevices(subjects) {
		for _, device := range devices {
			matches[index].Devices = append(matches[index].Devices, console.diagnoseDevice(&device))
		}
	}
	return matches, nil
}

// foldText returns text in lower case and in compatibility form, without accents, spaces and invisible characters.
func foldText(text string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsSpace(character) || character > unicode.MaxASCII && unicode.In(character, unicode.Mn, unicode.Cf) {
			return -1
		}
		return unicode.ToLower(character)
	}, norm.NFKD.String(text))
}

// getRank returns a lower number for a better match of query under foldText, and -1 for no match.
func (candidate Participant) getRank(query string) int {
	subject := strings.ToLower(candidate.Subject)
	isExact := subject == query
	subject, name, query := foldText(subject), foldText(candidate.Name), foldText(query)
	return slices.Index([]bool{
		isExact, subject == query, name == query && name != "", strings.HasPrefix(subject, query), strings.HasPrefix(name, query),
		strings.Contains(subject, query) || strings.Contains(name, query),
	}, true)
}

// selectBestMatches keeps one entry for each subject, a speaker's if there is one, with the devices of all. It returns one more than
// maxMatchCount if there are more.
func selectBestMatches(candidates []Participant, query string) []Participant {
	type match struct {
		Participant
		rank int
	}
	matches := map[string]match{}
	for _, candidate := range candidates {
		rank := candidate.getRank(query)
		if rank < 0 {
			continue
		}
		kept, isKnown := matches[candidate.Subject]
		devices := slices.Concat(kept.Devices, candidate.Devices)
		if !isKnown || candidate.IsSpeaker {
			kept = match{candidate, rank}
		}
		kept.Devices = devices
		matches[candidate.Subject] = kept
	}
	sorted := slices.SortedFunc(maps.Values(matches), func(left, right match) int {
		return cmp.Or(cmp.Compare(left.rank, right.rank), cmp.Compare(left.Subject, right.Subject))
	})
	best := []Participant{}
	for _, entry := range sorted[:min(len(sorted), maxMatchCount+1)] {
		best = append(best, entry.Participant)
	}
	return best
}

func (console *Console) serveParticipants(writer http.ResponseWriter, request *http.Request, _ auth.Claims) error {
	var candidates []Participant
	query, unansweredCount := normalizeQuery(request.URL.Query().Get("query")), len(console.peers)
	for _, result := range searchProcedure.callAll(request.Context(), console, console.getResponsivePeers(), query) {
		candidates = append(candidates, result.response...)
		if result.err == nil {
			unansweredCount--
		}
	}
	matches := selectBestMatches(candidates, query)
	writer.Header().Set(moreMatchesHeader, strconv.FormatBool(len(matches) > maxMatchCount))
	writer.Header().Set(unansweredHeader, strconv.Itoa(unansweredCount))
	writer.Header().Add("Access-Control-Expose-Headers", moreMatchesHeader+", "+unansweredHeader)
	httpapi.WriteJSON(writer, matches[:min(len(matches), maxMatchCount)])
	return nil
}
