package mesh_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

// Each attendee omits some chunks from its packets. The packets arrive, so no Nack repairs the chunks.
func TestSiteMemberRequestsAChunkOnlyFromASupplierThatHoldsIt(t *testing.T) {
	meeting := servertest.StartMeeting(t, 21)
	attendees := meeting.StartSiteAttendees(40)
	meeting.WaitForMainVideo(attendees)
	droppedCount := 0
	for index, attendee := range attendees {
		attendee.RewriteMessage = func(plaintext []byte) []byte {
			return removeMessages(plaintext, func(messageType wire.Type, body []byte) bool {
				chunk, _ := wire.ParseChunk(body)
				isDropped := messageType == wire.ChunkType && chunk.Cause == wire.StandingCause && chunk.Key.GetKind() == media.MainVideo && int(chunk.Key%97) == index
				if isDropped {
					droppedCount++
				}
				return isDropped
			})
		}
	}
	counts := map[wire.Type]int{}
	meeting.CheckPlayout(attendees, func() {
		for _, message := range meeting.RecordMessages(3 * time.Second) {
			if isFromPeer(message) && !message.To.IsCell() {
				counts[message.Type]++
			}
		}
	})
	if requestCount := counts[wire.ChunkRequestType]; droppedCount == 0 || requestCount > droppedCount || counts[wire.RefusalType] > 0 {
		t.Errorf("%d dropped chunks caused %d requests and %d refusals, expected at most one request each and no refusal", droppedCount, requestCount, counts[wire.RefusalType])
	}
}
