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
// of PrepareDeletion. History notes are not compared, since an idle server writes them too.
func DeleteConfirmedRecording(ctx context.Context, meeting string, confirmed store.Deletion, servers []ServerSource, excluded ...string) error {
	deletion, err := PrepareDeletion(ctx, meeting, servers, excluded...)
	if err != nil {
		return err
	}
	hasNewMedia := slices.ContainsFunc(deletion.Chunks.GetDifference(confirmed.Chunks), func(part ranges.Range) bool { return !history.IsHistoryStream(part.Stream) })
	if hasNewMedia || deletion.IsWaiting != confirmed.IsWaiting || deletion.IsSetAside != confirmed.IsSetAside {
		return fmt.Errorf("%w: the state or the media of meeting %q has changed since the prompt; repeat the command", ErrNothingDeleted, meeting)
	}
	return sendDeletion(ctx, meeting, servers, deletion)
}
