package board

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
)

// voteRecord is the content of a vote. The record of an earlier release ends after the time, and has one voterID.
type voteRecord struct {
	ballot
	target ID
	voters []voterID
	// hasSecretIDs is true if nobody can compute voters without a server's disk.
	hasSecretIDs bool
	// pseudonym is zero without hasSecretIDs, and in the record of an earlier release.
	pseudonym encryptedPseudonym
}

// The flags of a vote's record. The pseudonym follows them.
const (
	secretIDsFlag = 1 << iota
	pseudonymFlag
)

func (vote voteRecord) encodePayload() []byte {
	payload := slices.Concat([]byte{voteKind}, vote.target[:], vote.voters[0][:], []byte{vote.choice})
	payload = binary.AppendVarint(binary.AppendUvarint(payload, uint64(vote.revision)), vote.time)
	switch payload = binary.AppendUvarint(payload, uint64(vote.client)); {
	case vote.pseudonym != encryptedPseudonym{}:
		payload = append(append(payload, secretIDsFlag|pseudonymFlag), vote.pseudonym[:]...)
	case vote.hasSecretIDs:
		payload = append(payload, secretIDsFlag)
	default:
		payload = append(payload, 0)
	}
	for _, id := range vote.voters[1:] {
		payload = append(payload, id[:]...)
	}
	return payload
}

func parseVote(payload []byte) (vote voteRecord, isValid bool) {
	if len(payload) == 0 || payload[0] != voteKind {
		return voteRecord{}, false
	}
	reader := binenc.NewReader(payload[1:])
	readVoter := func() (id voterID) {
		copy(id[:], reader.ReadBytes(len(id)))
		return id
	}
	copy(vote.target[:], reader.ReadBytes(len(vote.target)))
	vote.voters = []voterID{readVoter()}
	vote.ballot = ballot{choice: reader.ReadUint8(), revision: uint32(reader.ReadUvarint()), time: reader.ReadVarint()}
	if reader.GetRemainingBytes() > 0 {
		vote.client = clientTag(reader.ReadUvarint())
		flags := reader.ReadUint8()
		if vote.hasSecretIDs = flags&secretIDsFlag != 0; flags&pseudonymFlag != 0 {
			copy(vote.pseudonym[:], reader.ReadBytes(len(vote.pseudonym)))
		}
	}
	for reader.GetError() == nil && reader.GetRemainingBytes() > 0 {
		vote.voters = append(vote.voters, readVoter())
	}
	return vote, reader.GetError() == nil && vote.choice < MaxOptionCount
}

func (board *Board) applyVote(vote voteRecord) {
	votes := board.getOrAddTally(vote.target)
	if votes.addVote(vote); vote.pseudonym != (encryptedPseudonym{}) {
		votes.pseudonyms[vote.voters[0]] = vote.pseudonym
		board.matchPseudonym(vote.target, vote.voters[0])
	}
	board.updateQuestionRow(vote.target)
}

func (board *Board) getOrAddTally(target ID) *tally {
	if board.tallies[target] == nil {
		board.tallies[target] = &tally{voters: map[voterID]*voter{}, pseudonyms: map[voterID]encryptedPseudonym{}, idsByPseudonym: map[pseudonym]voterID{}}
	}
	return board.tallies[target]
}

func (board *Board) getTally(target ID) tally {
	if votes := board.tallies[target]; votes != nil {
		return *votes
	}
	return tally{}
}

// countOpenChoices returns the number of choices of a question or poll that takes votes now.
func (board *Board) countOpenChoices(target ID) (int, error) {
	question, state := board.questions[target], board.getQuestionState(target)
	poll, pollState := board.polls[target], board.getPollState(target)
	switch hasKeys := board.voteKeys[target] != nil; {
	case question != nil && state == Published && question.Text != "" && hasKeys:
		return 2, nil
	case poll != nil && pollState == Open && hasKeys:
		return len(poll.Options), nil
	case question != nil && state != Pending, poll != nil && pollState != Draft:
		return 0, fmt.Errorf("%w: voting has closed", ErrConflict)
	}
	return 0, ErrUnknown
}

// UnknownClient is the Vote.Client of a request that names none.
const UnknownClient = "*"

// Vote is one person's choice.
type Vote struct {
	Target  ID
	Subject string
	// Choice is the index of a poll's option. For a question it is 1, or 0 to withdraw the vote.
	Choice int
	// Revision orders the votes of one Client on Target, so that a delayed request cannot override a later one. 0 means the next.
	// The votes of different clients, and those of UnknownClient, are ordered by time.
	Revision uint32
	// HasRevision makes a Revision of 0 one like any other.
	HasRevision bool
	Client      string
}

// StaleVoteError reports that the person has a vote with a higher revision than that of the request, or another choice under the same.
type StaleVoteError struct{ Revision uint32 }

func (stale StaleVoteError) Error() string {
	return fmt.Sprintf("a later vote is counted, expected a revision above %d", stale.Revision)
}

// PrepareVote returns the record that replaces the person's earlier vote. now is in Unix milliseconds, as are all times of this package.
// A retry of a vote that the board has gets a record with the same ballot, also after voting has closed.
func (board *Board) PrepareVote(vote Vote, now int64) ([]byte, error) {
	record, oldBallots := board.newVoteRecord(vote)
	isSameRevision := func(old ballot) bool {
		return record.client > unknownClient && old.client == record.client && old.revision == vote.Revision && (vote.Revision != 0 || vote.HasRevision)
	}
	sameIndex := slices.IndexFunc(oldBallots, isSameRevision)
	if sameIndex >= 0 && int(oldBallots[sameIndex].choice) == vote.Choice {
		record.ballot = oldBallots[sameIndex]
		return record.encodePayload(), nil
	}
	choiceCount, err := board.countOpenChoices(vote.Target)
	if err != nil {
		return nil, err
	}
	if vote.Choice < 0 || vote.Choice >= choiceCount {
		return nil, fmt.Errorf("choice is %d, expected 0 to %d", vote.Choice, choiceCount-1)
	}
	record.time, record.choice, record.revision = now, uint8(vote.Choice), vote.Revision
	var lastRevision uint32
	for _, old := range oldBallots {
		lastRevision, record.time = max(lastRevision, old.revision), max(record.time, old.time+1)
	}
	if vote.Revision == 0 && !vote.HasRevision {
		record.revision = min(lastRevision, math.MaxUint32-1) + 1
	}
	if record.revision < lastRevision || sameIndex >= 0 {
		return nil, StaleVoteError{lastRevision}
	}
	return record.encodePayload(), nil
}

// newVoteRecord returns the record of vote without its time, choice and revision, and the ballots that the board has of its person.
func (board *Board) newVoteRecord(vote Vote) (record voteRecord, oldBallots []ballot) {
	keys := board.voteKeys[vote.Target]
	record = voteRecord{target: vote.Target, hasSecretIDs: len(keys) > 0}
	for _, key := range keys {
		id := voterID(key.computeMAC(vote.Subject))
		record.voters, record.hasSecretIDs = append(record.voters, id), record.hasSecretIDs && key.IsRandom
		oldBallots = append(oldBallots, cmp.Or(board.getTally(vote.Target).voters[id], &voter{}).ballots...)
	}
	if record.hasSecretIDs {
		record.pseudonym = keys[0].encryptPseudonym(vote.Subject)
	}
	switch {
	case vote.Client == "":
		record.client = unnamedClient
	case vote.Client == UnknownClient || !record.hasSecretIDs: // A tag under a computable key would confirm a guess of the voter.
		record.client = unknownClient
	default:
		record.client = clientTag(binary.BigEndian.Uint32(keys[0].computeMAC(vote.Subject, vote.Client))) + unknownClient + 1
	}
	return record, oldBallots
}
