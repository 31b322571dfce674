package board

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"slices"
)

// pseudonym is a digest of a voter's subject. Like a voterID, it confirms a guess of the subject only to somebody who has the vote key.
type pseudonym [aes.BlockSize]byte

// encryptedPseudonym is a pseudonym under the key of a vote's first voterID. A server that has two keys of one question or poll finds
// by it the people who voted under each, on the two sides of a partition.
type encryptedPseudonym [aes.BlockSize]byte

func (key voteKey) newCipher() cipher.Block {
	block, _ := aes.NewCipher(key.computeMAC("", "pseudonym")) // A MAC has a valid size, and no subject is empty.
	return block
}

func (key voteKey) encryptPseudonym(subject string) (encrypted encryptedPseudonym) {
	digest := sha256.Sum256([]byte(subject))
	key.newCipher().Encrypt(encrypted[:], digest[:])
	return encrypted
}

// voterLink states that two IDs on Target are one person's. Its record outlasts the vote keys.
type voterLink struct {
	Target ID    `json:"target"`
	Voters [2]ID `json:"voters"`
}

func (board *Board) applyVoterLink(link *voterLink) { board.addVoterLink(*link, true) }

func (board *Board) addVoterLink(link voterLink, isRecorded bool) {
	board.voterLinks[link] = isRecorded
	board.getOrAddTally(link.Target).uniteVoters([]voterID{voterID(link.Voters[0]), voterID(link.Voters[1])})
	board.updateQuestionRow(link.Target)
}

// matchPseudonym links id to the ID under another key of target that has the same pseudonym. A wrong key yields one that nobody has.
func (board *Board) matchPseudonym(target ID, id voterID) {
	keys, votes := board.voteKeys[target], board.tallies[target]
	if len(keys) < 2 {
		return
	}
	for _, key := range keys {
		var decrypted pseudonym
		encrypted := votes.pseudonyms[id]
		key.newCipher().Decrypt(decrypted[:], encrypted[:])
		if otherID, isKnown := votes.idsByPseudonym[decrypted]; !isKnown {
			votes.idsByPseudonym[decrypted] = id
		} else if votes.voters[otherID] != votes.voters[id] {
			link := voterLink{Target: target, Voters: [2]ID{ID(id), ID(otherID)}}
			slices.SortFunc(link.Voters[:], func(left, right ID) int { return slices.Compare(left[:], right[:]) })
			board.addVoterLink(link, false)
		}
	}
}

// PrepareVoterLinks returns the records with which each person still counts once when RedactRecord has removed the vote keys.
func (board *Board) PrepareVoterLinks() (records [][]byte) {
	for link, isRecorded := range board.voterLinks {
		if !isRecorded {
			records = append(records, encodeRecord(voterLinkKind, link))
		}
	}
	return records
}
