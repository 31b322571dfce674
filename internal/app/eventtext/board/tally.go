package board

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// clientTag groups one person's ballots by the client that numbered them.
type clientTag uint64

const (
	// unnamedClient has the ballots of an earlier release, which numbered those of all clients together.
	unnamedClient clientTag = iota
	// unknownClient has the ballots whose revisions may be of different clients, and so do not order them.
	unknownClient
)

type ballot struct {
	client   clientTag
	time     int64
	revision uint32
	choice   uint8
}

func compareBallotTimes(left, right ballot) int {
	return cmp.Or(cmp.Compare(left.time, right.time), cmp.Compare(left.revision, right.revision), cmp.Compare(left.choice, right.choice))
}

// supersedes orders two ballots of one client. A named client repeats a revision only in a retry, whose earliest copy has the true time.
func (vote ballot) supersedes(old ballot) bool {
	if vote.client != unknownClient && vote.revision != old.revision {
		return vote.revision > old.revision
	}
	if vote.client > unknownClient {
		return compareBallotTimes(vote, old) < 0
	}
	return compareBallotTimes(vote, old) > 0
}

// computeDigest omits the voter, so that no digest confirms a guess of who has voted.
func (vote ballot) computeDigest() uint64 {
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(vote.time)), vote.revision), vote.choice))
	return binary.BigEndian.Uint64(digest[:])
}

// voter is one person on one question or poll. ballots has the last of each client, and the latest of those counts.
type voter struct {
	ids     []voterID
	ballots []ballot
}

func (person *voter) addBallot(added ballot) {
	index := slices.IndexFunc(person.ballots, func(old ballot) bool { return old.client == added.client })
	if index < 0 {
		person.ballots = append(person.ballots, added)
	} else if added.supersedes(person.ballots[index]) {
		person.ballots[index] = added
	}
}

// tally has the voters by each of their IDs, and the sums of the ballots that count.
type tally struct {
	voters map[voterID]*voter
	counts [MaxOptionCount]int
	// digest is equal on servers that count the same ballots.
	digest uint64
	// pseudonyms has that of each vote, by the vote's first ID. idsByPseudonym has their plaintexts once there are several keys.
	pseudonyms     map[voterID]encryptedPseudonym
	idsByPseudonym map[pseudonym]voterID
}

func (votes *tally) addVote(vote voteRecord) { votes.uniteVoters(vote.voters, vote.ballot) }

// uniteVoters makes one voter of those that have one of ids, and adds ballots to it.
func (votes *tally) uniteVoters(ids []voterID, ballots ...ballot) {
	var person *voter
	for _, id := range ids {
		switch other := votes.voters[id]; {
		case other == nil || other == person:
		case person == nil:
			person = other
			votes.countVoter(person, -1)
		default:
			votes.countVoter(other, -1)
			for _, old := range other.ballots {
				person.addBallot(old)
			}
			votes.assignIDs(person, other.ids)
		}
	}
	person = cmp.Or(person, &voter{})
	votes.assignIDs(person, ids)
	for _, added := range ballots {
		person.addBallot(added)
	}
	votes.countVoter(person, 1)
}

func (votes *tally) assignIDs(person *voter, ids []voterID) {
	for _, id := range ids {
		if votes.voters[id] != person {
			votes.voters[id], person.ids = person, append(person.ids, id)
		}
	}
}

// countVoter adds the latest ballot of person to the sums, or with a sign of -1 subtracts it.
func (votes *tally) countVoter(person *voter, sign int) {
	if len(person.ballots) == 0 { // A link can precede the votes.
		return
	}
	latest := slices.MaxFunc(person.ballots, compareBallotTimes)
	votes.counts[latest.choice] += sign
	votes.digest += uint64(sign) * latest.computeDigest()
}
