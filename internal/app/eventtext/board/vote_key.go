package board

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"iter"
	"slices"
)

const voteKeyBytes = 20

// voterID is a MAC of a person's subject under a vote key of one question or poll. It differs for each of those, and names
// nobody once RedactRecord has removed the key.
type voterID [12]byte

// voteKey is part of the record of a question or poll. Servers that get a retry before each other's record draw different keys,
// so a vote has a voterID for each that its server knows, and a pseudonym for the others.
type voteKey struct {
	Key []byte `json:"vote_key,omitempty"`
	// IsRandom is false for the key of an earlier release, which the sender can compute from their nonce.
	IsRandom bool `json:"is_key_random,omitempty"`
}

func (key voteKey) computeMAC(parts ...string) []byte {
	mac := hmac.New(sha256.New, key.Key)
	for index, part := range parts {
		if index > 0 {
			mac.Write([]byte{0})
		}
		mac.Write([]byte(part))
	}
	return mac.Sum(nil)
}

func (board *Board) addVoteKey(id ID, added voteKey) {
	keys := board.voteKeys[id]
	index, isKnown := slices.BinarySearchFunc(keys, added, func(left, right voteKey) int { return bytes.Compare(left.Key, right.Key) })
	if added.Key != nil && !isKnown {
		board.voteKeys[id] = slices.Insert(keys, index, added)
		for voter := range board.getTally(id).pseudonyms {
			board.matchPseudonym(id, voter)
		}
	}
}

// getOrDrawVoteKey returns the key for a new record of the question or poll id.
func (board *Board) getOrDrawVoteKey(id ID) voteKey {
	if keys := board.voteKeys[id]; len(keys) > 0 {
		return keys[0]
	}
	key := voteKey{Key: make([]byte, voteKeyBytes), IsRandom: true}
	_, _ = rand.Read(key.Key) // It never fails.
	return key
}

// VoterMask replaces the voterIDs that somebody can compute with the names of records. The zero value is ready for one file.
type VoterMask struct {
	// firstNames has the name of each voter's first vote in the file.
	firstNames map[voterID]voterID
	// nextNames has, by the name of a vote, that of the same voter's next one. Only NewVoterMask fills it.
	nextNames map[voterID]voterID
}

// NewVoterMask returns the mask for a stored file with records, by name and in the order in which it will get them. Each vote also
// names the voter's next one, so any of them that a restored server masks by itself still belong to the others.
func NewVoterMask(records iter.Seq2[[12]byte, []byte]) *VoterMask {
	mask, lastNames := &VoterMask{nextNames: map[voterID]voterID{}}, map[voterID]voterID{}
	for name, payload := range records {
		if vote, isValid := parseVote(payload); isValid && !vote.hasSecretIDs {
			if lastName, isKnown := lastNames[vote.voters[0]]; isKnown {
				mask.nextNames[lastName] = name
			}
			lastNames[vote.voters[0]] = name
		}
	}
	return mask
}

// MaskRecord returns payload, whose unique name is recordName, without such an ID. A vote also gets its own name as an ID, which
// unites the voter's votes in files that were masked separately.
func (mask *VoterMask) MaskRecord(recordName [12]byte, payload []byte) []byte {
	vote, isValid := parseVote(payload)
	if !isValid || vote.hasSecretIDs {
		return payload
	}
	if mask.firstNames == nil {
		mask.firstNames = map[voterID]voterID{}
	}
	for index, id := range vote.voters {
		if _, isKnown := mask.firstNames[id]; !isKnown {
			mask.firstNames[id] = recordName
		}
		vote.voters[index] = mask.firstNames[id]
	}
	if nextName, isKnown := mask.nextNames[recordName]; isKnown {
		vote.voters = append(vote.voters, nextName)
	}
	vote.voters, vote.hasSecretIDs = append(vote.voters, recordName), true
	return vote.encodePayload()
}

// AddRecordName returns payload with recordName as a further ID if VoterMask would replace its IDs. The vote then counts as one with
// its masked copy in another file.
func AddRecordName(recordName [12]byte, payload []byte) []byte {
	vote, isValid := parseVote(payload)
	if !isValid || vote.hasSecretIDs {
		return payload
	}
	vote.voters = append(vote.voters, recordName)
	return vote.encodePayload()
}
