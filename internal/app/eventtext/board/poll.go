package board

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// The limits of polls.
const (
	MaxPollCharacterCount   = 200
	MaxOptionCharacterCount = 80
	MaxOptionCount          = 8
	MaxPollCount            = 100
	// MaxShownPollCount bounds the polls that attendees see at one time.
	MaxShownPollCount = 3
)

// PollState only advances in the order of pollStates, so a delayed command cannot reopen a poll.
type PollState string

// The states of a poll. Attendees see it while it is Open, Closed or Shared, and its results only while it is Shared.
const (
	Draft  PollState = "draft"
	Open   PollState = "open"
	Closed PollState = "closed"
	Shared PollState = "shared"
	Hidden PollState = "hidden"
)

var pollStates = []PollState{Draft, Open, Closed, Shared, Hidden}

func (state PollState) isShown() bool { return state != Draft && state != Hidden }

// Poll is a question of the producers, on which each attendee has one vote.
type Poll struct {
	ID      ID       `json:"id"`
	Text    string   `json:"text"`
	Options []string `json:"options"`
	Time    int64    `json:"time"`
}

type pollRecord struct {
	Poll
	voteKey
}

// PollStatus is a poll and its results.
type PollStatus struct {
	Poll
	State PollState `json:"state"`
	// Counts has the votes for each of Options.
	Counts []int `json:"counts"`
	// WasOpened is false for a draft, also after it was discarded.
	WasOpened bool `json:"was_opened"`
	// PendingServers has the servers that have not confirmed Counts after voting has closed. Once it is empty, Counts is final.
	PendingServers []string `json:"pending_servers,omitempty"`
}

// totalRecord states that Server takes no more votes on the poll ID, and that its tally had Digest.
type totalRecord struct {
	ID     ID     `json:"id"`
	Server string `json:"server"`
	Digest uint64 `json:"digest"`
}

type pollStateRecord struct {
	ID    ID        `json:"id"`
	State PollState `json:"state"`
}

func (board *Board) applyPoll(added *pollRecord) {
	board.addVoteKey(added.ID, added.voteKey)
	if old := board.polls[added.ID]; len(added.Options) <= MaxOptionCount && (old == nil || added.Time < old.Time) {
		board.polls[added.ID] = added
	}
}

func (board *Board) applyPollState(added *pollStateRecord) {
	if added.State.isShown() {
		board.openedPolls[added.ID] = true
	}
	if slices.Index(pollStates, added.State) > slices.Index(pollStates, board.getPollState(added.ID)) {
		board.pollStates[added.ID] = added.State
	}
}

func (board *Board) getPollState(id ID) PollState { return cmp.Or(board.pollStates[id], Draft) }

// PreparePoll validates and normalizes poll, sets its ID and returns the record of a draft. It drops empty options.
func (board *Board) PreparePoll(poll *Poll, nonce string) (record []byte, err error) {
	if poll.Text, err = cleanText("the poll's question", poll.Text, 1, MaxPollCharacterCount); err != nil {
		return nil, err
	}
	poll.Options = slices.DeleteFunc(poll.Options, func(option string) bool { return strings.TrimSpace(option) == "" })
	if count := len(poll.Options); count < 2 || count > MaxOptionCount {
		return nil, fmt.Errorf("the poll has %d answers, expected 2 to %d", count, MaxOptionCount)
	}
	for index, option := range poll.Options {
		if poll.Options[index], err = cleanText(fmt.Sprint("answer ", index+1), option, 1, MaxOptionCharacterCount); err != nil {
			return nil, err
		}
	}
	if poll.ID, err = deriveID(nonce, poll.Text, strings.Join(poll.Options, "\n")); err != nil {
		return nil, err
	}
	if board.polls[poll.ID] == nil && len(board.polls) >= MaxPollCount {
		return nil, fmt.Errorf("%w: the meeting has %d polls, which is the limit", ErrConflict, MaxPollCount)
	}
	return encodeRecord(pollKind, pollRecord{*poll, board.getOrDrawVoteKey(poll.ID)}), nil
}

// PreparePollState returns the record that advances the poll id to state.
func (board *Board) PreparePollState(id ID, state PollState) ([]byte, error) {
	switch current := board.getPollState(id); {
	case !slices.Contains(pollStates[1:], state):
		return nil, fmt.Errorf("state is %.40q, expected one of %q", state, pollStates[1:])
	case board.polls[id] == nil:
		return nil, ErrUnknown
	case slices.Index(pollStates, state) < slices.Index(pollStates, current):
		return nil, fmt.Errorf("%w: the poll is already %s", ErrConflict, current)
	case state.isShown() && !current.isShown() && len(board.listShownPolls()) >= MaxShownPollCount:
		return nil, fmt.Errorf("%w: attendees see %d polls, which is the limit. Hide one first", ErrConflict, MaxShownPollCount)
	}
	return encodeRecord(pollStateKind, pollStateRecord{ID: id, State: state}), nil
}

// ListPolls returns all polls, the oldest first.
func (board *Board) ListPolls() []PollStatus {
	polls := []PollStatus{}
	for id, record := range board.polls {
		counts := board.getTally(id).counts
		polls = append(polls, PollStatus{
			Poll: record.Poll, State: board.getPollState(id), Counts: counts[:len(record.Options)],
			WasOpened: board.openedPolls[id], PendingServers: board.ListPendingServers(id),
		})
	}
	slices.SortFunc(polls, func(left, right PollStatus) int {
		return cmp.Or(cmp.Compare(left.Time, right.Time), slices.Compare(left.ID[:], right.ID[:]))
	})
	return polls
}

func (board *Board) listShownPolls() []PollStatus {
	return slices.DeleteFunc(board.ListPolls(), func(poll PollStatus) bool { return !poll.State.isShown() })
}

// ListPendingServers returns PollStatus.PendingServers of the poll id.
func (board *Board) ListPendingServers(id ID) (servers []string) {
	if !board.hasClosed(id) {
		return nil
	}
	for _, server := range board.Servers {
		if !board.totals[totalRecord{ID: id, Server: server, Digest: board.getTally(id).digest}] {
			servers = append(servers, server)
		}
	}
	return servers
}

func (board *Board) hasClosed(id ID) bool {
	return board.openedPolls[id] && board.getPollState(id) != Open
}

// PrepareTotals returns the records with which server confirms the present totals of each closed poll, unless it has already.
func (board *Board) PrepareTotals(server string) (records [][]byte) {
	for id := range board.openedPolls {
		if total := (totalRecord{ID: id, Server: server, Digest: board.getTally(id).digest}); board.hasClosed(id) && !board.totals[total] {
			records = append(records, encodeRecord(totalKind, total))
		}
	}
	return records
}
