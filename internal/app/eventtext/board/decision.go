package board

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// maxRevision is where revisions saturate. Times still order the decisions there.
const maxRevision = math.MaxInt32

type decisionRecord struct {
	ID       ID            `json:"id"`
	State    QuestionState `json:"state"`
	Revision int           `json:"revision"`
	// Time is 0 in the record of an earlier release.
	Time int64 `json:"time,omitempty"`
	// SeenRevisions is set for Published. It has the highest revision of each other state that the producer had seen.
	SeenRevisions map[QuestionState]int `json:"seen_revisions,omitempty"`
}

// lifts reports whether the producer of publication had seen restriction, or another copy of its request.
func (publication *decisionRecord) lifts(restriction *decisionRecord) bool {
	if publication.Time == 0 {
		return restriction.Time == 0 && restriction.Revision < publication.Revision
	}
	return restriction.Time < publication.Time && min(restriction.Revision, maxRevision) <= publication.SeenRevisions[restriction.State]
}

// decisionSet is one question's decisions. A restriction, which is Answered or Dismissed, holds until a publication lifts it.
type decisionSet struct {
	// restrictions omits those that are lifted.
	publications, restrictions []*decisionRecord
	// revision and time are the highest of all decisions.
	revision int
	time     int64
	// restrictionTime is the latest of all restrictions, lifted or not.
	restrictionTime int64
}

// decisionMap has a set for each question with a decision.
type decisionMap map[ID]*decisionSet

// getState resolves a tie by the alphabetical order of the states.
func (set *decisionSet) getState() QuestionState {
	if len(set.restrictions) == 0 {
		return Published
	}
	return slices.MaxFunc(set.restrictions, func(left, right *decisionRecord) int {
		return cmp.Or(cmp.Compare(left.Time, right.Time), cmp.Compare(left.Revision, right.Revision), cmp.Compare(right.State, left.State))
	}).State
}

// getSet returns an empty set for a question without a decision.
func (decisions decisionMap) getSet(id ID) *decisionSet { return cmp.Or(decisions[id], &decisionSet{}) }

func (decisions decisionMap) addDecision(added *decisionRecord) {
	set := decisions.getSet(added.ID)
	decisions[added.ID], set.revision, set.time = set, min(max(set.revision, added.Revision), maxRevision), max(set.time, added.Time)
	if added.State == Published {
		set.publications, set.restrictions = append(set.publications, added), slices.DeleteFunc(set.restrictions, added.lifts)
		return
	}
	set.restrictionTime = max(set.restrictionTime, added.Time)
	if !slices.ContainsFunc(set.publications, func(publication *decisionRecord) bool { return publication.lifts(added) }) {
		set.restrictions = append(set.restrictions, added)
	}
}

// PrepareDecision returns the record that gives the question id the state. Unless seenRevision is nil, it refuses to publish
// against a later decision.
func (board *Board) PrepareDecision(id ID, state QuestionState, seenRevision *int, now int64) ([]byte, error) {
	if states := []QuestionState{Published, Answered, Dismissed}; !slices.Contains(states, state) {
		return nil, fmt.Errorf("state is %.40q, expected one of %q", state, states)
	}
	question, err := board.FindQuestion(id)
	switch {
	case err != nil:
		return nil, err
	case state != Published || question.State == Published:
	case seenRevision != nil && *seenRevision < question.Revision:
		return nil, fmt.Errorf("%w: the question was %s in the meantime", ErrConflict, question.State)
	case len(board.ListPublishedQuestions()) >= MaxPublishedCount:
		return nil, fmt.Errorf("%w: %d questions are published, which is the limit. Mark one as answered first", ErrConflict, MaxPublishedCount)
	}
	now = max(now, board.getSendTime(id)+1) // isSent compares the two times.
	return encodeRecord(decisionKind, board.decisions.getSet(id).newDecision(id, question.State, state, seenRevision, now)), nil
}

// newDecision returns the decision that follows those of set, which have resulted in currentState.
func (set *decisionSet) newDecision(id ID, currentState, state QuestionState, seenRevision *int, now int64) decisionRecord {
	revision := max(set.revision, min(*cmp.Or(seenRevision, new(0)), maxRevision)) // The producer may have seen a decision that this server lacks.
	record := decisionRecord{ID: id, State: state, Revision: min(revision, maxRevision-1) + 1, Time: max(now, set.time+1)}
	switch {
	case state == currentState && revision == set.revision && (seenRevision == nil || *seenRevision < revision):
		record.Revision = revision // A retry is the same decision.
	case state != Published:
	case revision > set.revision:
		record.SeenRevisions = map[QuestionState]int{Answered: revision, Dismissed: revision}
	default:
		record.SeenRevisions = map[QuestionState]int{}
		for _, restriction := range set.restrictions {
			record.SeenRevisions[restriction.State] = max(record.SeenRevisions[restriction.State], min(restriction.Revision, maxRevision))
		}
	}
	return record
}
