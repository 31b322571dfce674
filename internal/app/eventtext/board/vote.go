package board

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
)

// voterID is a MAC of a person's subject under the vote key of one question or poll. It differs for each of those, and names
// nobody once RedactRecord has removed the key.
type voterID [12]byte

type ballot struct {
	time     int64
	revision uint32
	choice   uint8
}

// tally has each voter's latest ballot, and their sums.
type tally struct {
	ballots map[voterID]ballot
	counts  [MaxOptionCount]int
}

func (board *Board) applyVote(body []byte) {
	reader := binenc.NewReader(body)
	target, voter := reader.ReadBytes(len(ID{})), reader.ReadBytes(len(voterID{}))
	added := ballot{choice: reader.ReadUint8(), revision: uint32(reader.ReadUvarint()), time: reader.ReadVarint()}
	if reader.GetError() != nil || added.choice >= MaxOptionCount {
		return
	}
	votes := board.tallies[ID(target)]
	if votes == nil {
		votes = &tally{ballots: map[voterID]ballot{}}
		board.tallies[ID(target)] = votes
	}
	if old, hasVoted := votes.ballots[voterID(voter)]; hasVoted {
		if cmp.Or(cmp.Compare(added.revision, old.revision), cmp.Compare(added.time, old.time), cmp.Compare(added.choice, old.choice)) <= 0 {
			return
		}
		votes.counts[old.choice]--
	}
	votes.ballots[voterID(voter)] = added
	votes.counts[added.choice]++
}

func (board *Board) getTally(target ID) tally {
	if votes := board.tallies[target]; votes != nil {
		return *votes
	}
	return tally{}
}

// findVoteKey returns the key and the number of choices of a question or poll that takes votes now.
func (board *Board) findVoteKey(target ID) (voteKey []byte, choiceCount int, err error) {
	question, state := board.questions[target], board.getQuestionState(target)
	poll, pollState := board.polls[target], board.getPollState(target)
	switch {
	case question != nil && state == Published && question.VoteKey != nil:
		return question.VoteKey, 2, nil
	case poll != nil && pollState == Open && poll.VoteKey != nil:
		return poll.VoteKey, len(poll.Options), nil
	case question != nil && state != Pending, poll != nil && pollState != Draft:
		return nil, 0, fmt.Errorf("%w: voting has closed", ErrConflict)
	}
	return nil, 0, ErrUnknown
}

// Vote is one person's choice.
type Vote struct {
	Target  ID
	Subject string
	// Choice is the index of a poll's option. For a question it is 1, or 0 to withdraw the vote.
	Choice int
	// Revision orders the person's votes on Target, so that a delayed request cannot override a later one. 0 means the next.
	Revision uint32
}

// StaleVoteError reports that the person has a vote with a higher revision than that of the request.
type StaleVoteError struct{ Revision uint32 }

func (stale StaleVoteError) Error() string {
	return fmt.Sprintf("a later vote is counted, expected a revision above %d", stale.Revision)
}

// PrepareVote returns the record that replaces the person's earlier vote. now is in Unix milliseconds, as are all times of this package.
func (board *Board) PrepareVote(vote Vote, now int64) ([]byte, error) {
	voteKey, choiceCount, err := board.findVoteKey(vote.Target)
	if err != nil {
		return nil, err
	}
	if vote.Choice < 0 || vote.Choice >= choiceCount {
		return nil, fmt.Errorf("choice is %d, expected 0 to %d", vote.Choice, choiceCount-1)
	}
	mac := hmac.New(sha256.New, voteKey)
	mac.Write([]byte(vote.Subject))
	voter := voterID(mac.Sum(nil))
	old := board.getTally(vote.Target).ballots[voter]
	if vote.Revision = cmp.Or(vote.Revision, old.revision+1); vote.Revision < old.revision {
		return nil, StaleVoteError{old.revision}
	}
	record := slices.Concat([]byte{voteKind}, vote.Target[:], voter[:], []byte{byte(vote.Choice)})
	return binary.AppendVarint(binary.AppendUvarint(record, uint64(vote.Revision)), max(now, old.time+1)), nil
}
