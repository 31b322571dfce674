package control

import (
	"fmt"
	"slices"
	"strings"
)

const (
	// incompleteSuffix ends the Text of a PublishReplay that accepts an incomplete export, and of a RecordReplay whose builder lacked servers.
	incompleteSuffix = " incomplete"
	// builderPrefix precedes the server's name in a RecordReplayFailure that concerns only that server.
	builderPrefix = "@"
)

// ReplayState is what the installation's log says about the publication of one meeting's recording.
type ReplayState struct {
	// RequestID is the PublishReplay entry in effect, or 0.
	RequestID EntryID
	// Builder is the server that exports the recording while it is reachable.
	Builder          string
	AllowsIncomplete bool
	// Digest identifies the files. It is empty until a server has built them.
	Digest string
	// LacksSources is true if the builder of Digest could not read enough servers to find every saved chunk.
	LacksSources bool
	// Failure is why no server can build the files. It is empty if Digest is set.
	Failure string
	// BuilderFailure is the cause of the last failure that concerned only its server. failedBuilders has the names of those
	// servers, each followed by a space, which keeps ReplayState comparable.
	BuilderFailure, failedBuilders string
}

// HasBuilderFailed reports whether the server with name has recorded that it cannot build the files.
func (replay ReplayState) HasBuilderFailed(name string) bool {
	return slices.Contains(strings.Fields(replay.failedBuilders), name)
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

// NewPartialReplayResult returns the RecordReplay of files for which ReplayState.LacksSources is true.
func NewPartialReplayResult(meeting MeetingState, digest string) Action {
	return NewReplayResult(RecordReplay, meeting, digest+incompleteSuffix)
}

// NewBuilderFailure returns the RecordReplayFailure that passes the meeting's request from the server with name to the next one.
func NewBuilderFailure(meeting MeetingState, name, cause string) Action {
	return NewReplayResult(RecordReplayFailure, meeting, builderPrefix+name+" "+cause)
}

// dropWithdrawnPublications removes from entries each PublishReplay whose issuer lacked a withdrawal of that replay.
func (log *Log) dropWithdrawnPublications(entries []*Entry) []*Entry {
	withdrawals := slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool { return entry.Kind != WithdrawReplay })
	return slices.DeleteFunc(slices.Clone(entries), func(entry *Entry) bool {
		if entry.Kind != PublishReplay || len(withdrawals) == 0 {
			return false
		}
		wasSeen := log.newAncestry([]*Entry{entry})
		return slices.ContainsFunc(withdrawals, func(withdrawal *Entry) bool { return withdrawal.Meeting == entry.Meeting && !wasSeen(withdrawal) })
	})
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
	case entry.Kind == RecordReplay && isAnswer:
		digest, lacksSources := strings.CutSuffix(result, incompleteSuffix)
		if isPrefixedHex(digest, "", 64) && (!lacksSources || !replay.IsPublished()) {
			*replay = ReplayState{RequestID: replay.RequestID, Builder: replay.Builder, AllowsIncomplete: replay.AllowsIncomplete, Digest: digest, LacksSources: lacksSources}
		}
	case entry.Kind == RecordReplayFailure && isAnswer && strings.HasPrefix(result, builderPrefix):
		name, cause, _ := strings.Cut(strings.TrimPrefix(result, builderPrefix), " ")
		if !replay.IsPublished() {
			replay.failedBuilders, replay.BuilderFailure = replay.failedBuilders+name+" ", cause
		}
	case entry.Kind == RecordReplayFailure && isAnswer && !replay.IsPublished():
		replay.Failure = result
	case entry.Kind == RemoveViewer:
		if meeting.removedViewers == nil {
			meeting.removedViewers = &map[string]bool{}
		}
		(*meeting.removedViewers)[entry.Text] = true
	}
}
