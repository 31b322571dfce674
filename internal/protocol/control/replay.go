package control

import (
	"fmt"
	"strings"
)

// incompleteSuffix ends the Text of a PublishReplay that accepts an incomplete export.
const incompleteSuffix = " incomplete"

// ReplayState is what the installation's log says about the publication of one meeting's recording.
type ReplayState struct {
	// RequestID is the PublishReplay entry in effect, or 0.
	RequestID EntryID
	// Builder is the server that exports the recording while it is reachable.
	Builder          string
	AllowsIncomplete bool
	// Digest identifies the files. It is empty until a server has built them.
	Digest string
	// Failure is why no files were built. It is empty if Digest is set.
	Failure string
}

// IsRequested reports whether the servers build or store the replay.
func (replay ReplayState) IsRequested() bool { return replay.RequestID != 0 && replay.Failure == "" }

// IsPublished reports whether the files are built and not withdrawn.
func (replay ReplayState) IsPublished() bool { return replay.Digest != "" }

// NewReplayRequest returns a PublishReplay action with the fields of ReplayState.
func NewReplayRequest(meeting, builder string, allowsIncomplete bool) Action {
	if allowsIncomplete {
		builder += incompleteSuffix
	}
	return Action{Kind: PublishReplay, Meeting: meeting, Text: builder}
}

// NewReplayResult returns the RecordReplay or RecordReplayFailure that answers the meeting's request. result is the digest or the
// cause, which it truncates to the size of an entry.
func NewReplayResult(kind ActionKind, meeting MeetingState, result string) Action {
	text := fmt.Sprintf("%v %s", meeting.Replay.RequestID, result)
	return Action{Kind: kind, Meeting: meeting.Name, Text: strings.ToValidUTF8(text[:min(len(text), MaxBannerBytes)], "")}
}

func (kind ActionKind) isReplayCommand() bool { return kind >= PublishReplay && kind <= RemoveViewer }

// IsViewerRemoved reports whether a RemoveViewer names subject, which may be a pseudonym.
func (meeting MeetingState) IsViewerRemoved(subject string) bool {
	return meeting.removedViewers != nil && (*meeting.removedViewers)[GetPseudonym(subject)]
}

// applyReplayEntry ignores the result of a request that was withdrawn or replaced, so a slow build cannot publish.
func (meeting *MeetingState) applyReplayEntry(entry *Entry) {
	replay := &meeting.Replay
	result, isAnswer := strings.CutPrefix(entry.Text, replay.RequestID.String()+" ")
	switch {
	case entry.Kind == PublishReplay:
		*replay = ReplayState{RequestID: entry.ID}
		replay.Builder, replay.AllowsIncomplete = strings.CutSuffix(entry.Text, incompleteSuffix)
	case entry.Kind == WithdrawReplay:
		*replay = ReplayState{}
	case entry.Kind == RecordReplay && isAnswer && isPrefixedHex(result, "", 64):
		replay.Digest, replay.Failure = result, ""
	case entry.Kind == RecordReplayFailure && isAnswer && !replay.IsPublished():
		replay.Failure = result
	case entry.Kind == RemoveViewer:
		if meeting.removedViewers == nil {
			meeting.removedViewers = &map[string]bool{}
		}
		(*meeting.removedViewers)[entry.Text] = true
	}
}
