package board

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"example.com/meshrelay/internal/testbed/knownbug"
)

// voteOnRetriedPoll returns sides that each have their own copy of one poll. Eve votes 0 on all but the last, and 1 there.
// Each also has one voter of its own for 0.
func voteOnRetriedPoll(t *testing.T, sideCount int) (sides []*fixture) {
	for index := range sideCount {
		side := newFixture(t)
		poll := side.openPoll()
		side.addRecord(side.PrepareVote(Vote{Target: poll, Subject: "eve", Choice: index / (sideCount - 1), Client: "laptop"}, int64(1+index)))
		side.addRecord(side.PrepareVote(Vote{Target: poll, Subject: fmt.Sprint("voter-", index), Client: "laptop"}, 1))
		sides = append(sides, side)
	}
	return sides
}

func removeVoteKeys(t *testing.T, sides ...*fixture) *fixture {
	redacted := newFixture(t)
	for _, side := range sides {
		for _, record := range side.records {
			redacted.addRecord(RedactRecord(record, nil, true), nil)
		}
	}
	return redacted
}

func TestVoterOnSeveralCopiesOfAPollCountsOnceAlsoWithoutTheVoteKeys(t *testing.T) {
	for _, sideCount := range []int{2, 3, 4} {
		sides, expected := voteOnRetriedPoll(t, sideCount), fmt.Sprint([]int{sideCount, 1})
		checkUnion(t, expected, getPollCounts, sides...)
		merged := newFixture(t)
		for _, side := range sides {
			merged.mergeFixture(side)
		}
		for _, record := range merged.PrepareVoterLinks() {
			merged.addRecord(record, nil)
		}
		if links := merged.PrepareVoterLinks(); len(links) > 0 {
			t.Errorf("the links %q are prepared twice, expected once", links)
		}
		redacted, digest := removeVoteKeys(t, merged), sha256.Sum256([]byte("eve"))
		checkUnion(t, expected, getPollCounts, redacted)
		if bytes.Contains(slices.Concat(redacted.records...), digest[:8]) {
			t.Error("a record has the digest of a voter's subject, expected none")
		}
	}
}

func TestVoterOnBothCopiesOfAPollCountsOnceIfThePartitionOutlastsTheMeeting(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "n-text1", `^the counts are \[3 1\]`)
	if counts := removeVoteKeys(t, voteOnRetriedPoll(t, 2)...).ListPolls()[0].Counts; !slices.Equal(counts, []int{2, 1}) {
		bug.Errorf("the counts are %v, expected [2 1]", counts)
	}
}
