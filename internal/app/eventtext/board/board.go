// Package board is the state of a meeting's captions, questions and polls. It is a function of a set of records: neither their
// order nor duplicates change it, so all servers and the export agree. It does no I/O.
package board

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The first byte of a record is its kind.
const (
	captionKind     byte = 'c'
	settingsKind    byte = 's'
	questionKind    byte = 'q'
	decisionKind    byte = 'd'
	pollKind        byte = 'p'
	pollStateKind   byte = 'o'
	voteKind        byte = 'v'
	invitationKind  byte = 'i'
	totalKind       byte = 't'
	guestTokenKind  byte = 'g'
	voterLinkKind   byte = 'l'
	sourceKind      byte = 'a'
	speakerListKind byte = 'k'
)

// Board is not safe for concurrent use.
type Board struct {
	// Servers names the servers that must agree on a closed poll's totals.
	Servers []string

	captions  captionSet
	sources   map[string]*sourceRecord
	settings  settingsRecord
	questions map[ID]*questionRecord
	// questionRows has the values of questions in the order of arrival.
	questionRows []questionRow
	// questionChangeCount counts the records of questions and of their decisions.
	questionChangeCount int
	decisions           decisionMap
	// speakerDecisions has Published for sending a question to the speakers, and Dismissed for withdrawing it.
	speakerDecisions decisionMap
	polls            map[ID]*pollRecord
	pollStates       map[ID]PollState
	// openedPolls has those that attendees have seen.
	openedPolls map[ID]bool
	totals      map[totalRecord]bool
	voteKeys    map[ID][]voteKey
	tallies     map[ID]*tally
	// voterLinks is true for a link that has a record, and false for one that only the vote keys show.
	voterLinks  map[voterLink]bool
	invitations map[ID]Invitation
	// guestSigners is immutable, and replaced by each new token.
	guestSigners GuestSigners
	// guestExpiryTimes has the latest expiry of each invitation's tokens.
	guestExpiryTimes map[ID]int64
}

// New returns the state without records.
func New() *Board {
	return &Board{
		captions: newCaptionSet(), sources: map[string]*sourceRecord{}, questions: map[ID]*questionRecord{}, decisions: decisionMap{}, speakerDecisions: decisionMap{},
		polls: map[ID]*pollRecord{}, pollStates: map[ID]PollState{}, openedPolls: map[ID]bool{}, totals: map[totalRecord]bool{},
		voteKeys: map[ID][]voteKey{}, tallies: map[ID]*tally{}, voterLinks: map[voterLink]bool{}, invitations: map[ID]Invitation{},
		guestExpiryTimes: map[ID]int64{},
	}
}

// ApplyRecord adds a record. It ignores one of an unknown kind or format, which a later release may have written.
func (board *Board) ApplyRecord(payload []byte) {
	if vote, isValid := parseVote(payload); isValid {
		board.applyVote(vote)
	}
	applyIfKind(captionKind, payload, board.captions.addCaption)
	applyIfKind(sourceKind, payload, board.applySourceReport)
	applyIfKind(settingsKind, payload, board.applySettings)
	applyIfKind(questionKind, payload, board.applyQuestion)
	applyIfKind(decisionKind, payload, func(added *decisionRecord) {
		board.decisions.addDecision(added)
		board.questionChangeCount++
		board.updateQuestionRow(added.ID)
	})
	applyIfKind(speakerListKind, payload, func(added *decisionRecord) {
		board.speakerDecisions.addDecision(added)
		board.updateQuestionRow(added.ID)
	})
	applyIfKind(pollKind, payload, board.applyPoll)
	applyIfKind(pollStateKind, payload, board.applyPollState)
	applyIfKind(totalKind, payload, func(added *totalRecord) { board.totals[*added] = true })
	applyIfKind(voterLinkKind, payload, board.applyVoterLink)
	applyIfKind(invitationKind, payload, board.applyInvitation)
	applyIfKind(guestTokenKind, payload, board.applyGuestToken)
}

// IsAudienceRecord is true for a question or a vote, which the whole audience can send at once.
func IsAudienceRecord(payload []byte) bool {
	return len(payload) > 0 && (payload[0] == questionKind || payload[0] == voteKind)
}

// RequiresRunningMeeting is true for a question, a vote, a caption or its source's report, which no server accepts after the meeting's end.
func RequiresRunningMeeting(payload []byte) bool {
	return IsAudienceRecord(payload) || len(payload) > 0 && (payload[0] == captionKind || payload[0] == sourceKind)
}

func applyIfKind[T any](kind byte, payload []byte, apply func(value *T)) {
	if value, isValid := parseRecord[T](kind, payload); isValid {
		apply(value)
	}
}

// encodeJSON does not escape HTML, which would take six bytes for one character.
func encodeJSON(value any) []byte {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		panic(err) // Every value of this package is plain data.
	}
	return bytes.TrimSpace(buffer.Bytes())
}

func encodeRecord(kind byte, value any) []byte { return append([]byte{kind}, encodeJSON(value)...) }

func parseRecord[T any](kind byte, payload []byte) (value *T, isValid bool) {
	if len(payload) == 0 || payload[0] != kind {
		return nil, false
	}
	value = new(T)
	return value, json.Unmarshal(payload[1:], value) == nil
}

// cleanText returns text as one line, or an error that names field unless it has minCount to maxCount characters.
func cleanText(field, text string, minCount, maxCount int) (string, error) {
	text = strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, ""), func(character rune) bool {
		return unicode.IsSpace(character) || unicode.IsControl(character)
	}), " ")
	if count := utf8.RuneCountInString(text); count < minCount || count > maxCount {
		return "", fmt.Errorf("%s has %d characters, expected %d to %d", field, count, minCount, maxCount)
	}
	return text, nil
}
