package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"slices"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/recording/store"
)

// MovedDataPath serves a movedData to the servers of Refiller.ParkingRegion.
const MovedDataPath = RefillPath + "/moved"

// movedData lists what a server whose region is being parked has confirmed as stored.
type movedData struct {
	// Meeting is the current one.
	Meeting  string                                   `json:"meeting"`
	Meetings map[segment.MeetingID]store.MovedMeeting `json:"meetings"`
	// Logs and Text are those of holdings.
	Logs map[string]heldLog `json:"logs"`
	Text textlog.Holdings   `json:"text"`
}

// MoveResult is the outcome of one call of Refiller.MoveData.
type MoveResult struct {
	// LackedChunkCount is the number of the source's chunks that this server lacked at the call. If it is not 0, the move is unfinished.
	LackedChunkCount uint64
	// Text has the source's captions, questions and votes, which the text store replicates by itself.
	Text textlog.Holdings
}

func (refiller *Refiller) isFromParkingRegion(request *http.Request) bool {
	return slices.ContainsFunc(refiller.Deployment.Regions, func(region deployment.Region) bool {
		return region.Name == refiller.ParkingRegion && hasRefillToken(request, region.Servers)
	})
}

// ServeMovedData is the handler of MovedDataPath.
func (refiller *Refiller) ServeMovedData(writer http.ResponseWriter, request *http.Request) error {
	if !refiller.isFromParkingRegion(request) {
		return httpapi.NewProblem(http.StatusUnauthorized, "the request has no valid token, expected that of a server of the region into which this one is being parked")
	}
	moved := movedData{Meeting: refiller.Meeting}
	refusal, err := awaitTask(request.Context(), refiller.Mailbox, func(_ clock.Instant, results chan<- error) {
		var refusal error
		moved.Meetings, refusal = refiller.Store.ListMovedMeetings()
		results <- refusal
	})
	if err := errors.Join(err, refusal); err != nil {
		return httpapi.NewProblem(http.StatusServiceUnavailable, "%v", err)
	}
	moved.Logs, moved.Text = readHeldLogs(refiller.Files), refiller.GetTextSubmissions()
	httpapi.WriteJSON(writer, moved)
	return nil
}

// MoveData copies one batch of the segments that this server lacks from source, a server whose region is being parked. Once it lacks
// none, it copies the control logs, and fails unless this server's disk has those, the seals, the deletions and the replays.
func (refiller *Refiller) MoveData(ctx context.Context, source deployment.Server) (result MoveResult, err error) {
	token, err := refiller.issueToken()
	if err != nil {
		return result, err
	}
	server, moved := ServerSource{Name: source.Name, URL: source.URL, Token: token, Client: refiller.Client}, movedData{}
	if err := server.sendRequest(ctx, controlTimeout, http.MethodGet, MovedDataPath, nil, newJSONReader(&moved)); err != nil {
		return result, err
	}
	if moved.Meeting != refiller.Meeting {
		return result, fmt.Errorf("meeting is %q, expected %q", moved.Meeting, refiller.Meeting)
	}
	var task store.RefillTask
	var unwritten error
	for _, id := range slices.Sorted(maps.Keys(moved.Meetings)) {
		meeting := moved.Meetings[id]
		ledger, err := segment.ParseLedger(meeting.Ledger)
		if err != nil {
			return result, err
		}
		var lacked ranges.Set
		refusal, err := awaitTask(ctx, refiller.Mailbox, func(_ clock.Instant, results chan<- error) {
			var refusal error
			lacked, refusal = refiller.Store.MergeMovedMeeting(id, ledger, meeting.Tombstone)
			results <- refusal
		})
		if err := errors.Join(err, refusal); err != nil {
			return result, err
		}
		if len(lacked) > 0 {
			task, result.LackedChunkCount = store.RefillTask{Meeting: id, Chunks: lacked}, result.LackedChunkCount+lacked.GetCounterCount()
		}
		unwritten = errors.Join(unwritten, checkMovedMeeting(refiller.Files, id, ledger, meeting.Tombstone))
	}
	if result.Text = moved.Text; result.LackedChunkCount > 0 {
		return result, refiller.copySegments(ctx, source.URL, task)
	}
	err = errors.Join(unwritten, refiller.moveControlLogs(ctx, server, moved.Logs))
	if err == nil && lacksReplay(refiller.Files) {
		err = errors.New("a published replay has not arrived yet")
	}
	return result, err
}

// checkMovedMeeting returns an error unless the data directory files has the seal of ledger and tombstone, which are of the meeting id.
func checkMovedMeeting(files fs.FS, id segment.MeetingID, ledger segment.Ledger, tombstone segment.Tombstone) error {
	ledgerName := segment.FileName{Meeting: id, Type: segment.LedgerFile}.String()
	// An absent or damaged file has nothing.
	ledgerData, _ := fs.ReadFile(files, ledgerName)
	tombstoneData, _ := fs.ReadFile(files, segment.FileName{Meeting: id, Type: segment.TombstoneFile}.String())
	storedLedger, _ := segment.ParseLedger(ledgerData)
	storedTombstone, _ := segment.ParseTombstone(tombstoneData)
	if storedTombstone.Merge(tombstone) || storedTombstone.Scope != segment.WholeMeeting && storedLedger.Seal.MergeSeal(ledger.Seal) {
		return fmt.Errorf("the seal or the deletion of the meeting of %s is not on the disk yet", ledgerName)
	}
	return nil
}

// moveControlLogs adds the logs of the earlier meetings from source, which has logs. The replica copies the other two.
func (refiller *Refiller) moveControlLogs(ctx context.Context, source ServerSource, logs map[string]heldLog) error {
	for name := range logs {
		if !control.IsFileName(name) || name == control.GetFileName(refiller.Meeting) {
			continue
		}
		file, err := source.fetchControlLog(ctx, name)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if _, err := fs.Stat(refiller.Files, name); err == nil { // This region's value decides how the meeting would resume.
			file.StartsLive, file.HasStartedLive = false, file.HasStartedLive || file.StartsLive
		}
		if err := refiller.StoreControlLog(name, file); err != nil {
			return err
		}
	}
	expected, held := SiblingLogs{logs: logs}, readHeldLogs(refiller.Files)
	for name := range logs {
		if count := expected.countLackedCommands(name, held[name].IDs); count > 0 {
			return fmt.Errorf("%d commands of %s are not on the disk yet", count, name)
		}
	}
	return nil
}

// mergeTombstones applies the home region's deletions, which a resumed region has missed. A speaker could otherwise send it a deleted recording again.
func (refiller *Refiller) mergeTombstones(files map[segment.MeetingID][]byte) {
	for id, data := range files {
		if tombstone, err := segment.ParseTombstone(data); err == nil {
			refiller.Mailbox.Post(func(clock.Instant) {
				_, _ = refiller.Store.MergeMovedMeeting(id, segment.Ledger{}, tombstone) // The next pass repeats it.
			})
		}
	}
}
