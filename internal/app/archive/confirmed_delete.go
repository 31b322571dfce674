package archive

import (
	"context"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/store"
)

// DeleteConfirmedRecording is DeleteMeeting, except that it deletes nothing if that would exceed confirmed, an earlier result
// of PrepareDeletion. History notes and report files are compared only for a meeting that was replaced without an end,
// since an idle server writes them for its current meeting.
func DeleteConfirmedRecording(ctx context.Context, meeting string, confirmed store.Deletion, servers []ServerSource, excluded ...string) error {
	deletion, err := PrepareDeletion(ctx, meeting, servers, excluded...)
	if err != nil {
		return err
	}
	isReplaced := !deletion.IsWaiting && !deletion.IsSetAside && !deletion.HasEnded
	hasNewChunks := slices.ContainsFunc(deletion.Chunks.GetDifference(confirmed.Chunks), func(part ranges.Range) bool {
		return isReplaced || !history.IsHistoryStream(part.Stream)
	})
	hasNewReport := isReplaced && slices.ContainsFunc(deletion.ReportKeys, func(key string) bool { return !slices.Contains(confirmed.ReportKeys, key) })
	hasNewState := deletion.IsWaiting != confirmed.IsWaiting || deletion.IsSetAside != confirmed.IsSetAside || deletion.HasEnded != confirmed.HasEnded
	if hasNewChunks || hasNewReport || hasNewState {
		return fmt.Errorf("%w: the state, the media or the report of meeting %q has changed since the prompt; repeat the command", ErrNothingDeleted, meeting)
	}
	return sendDeletion(ctx, meeting, servers, deletion)
}
