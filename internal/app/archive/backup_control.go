package archive

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
)

// siblingTimeout bounds the delay that an unreachable sibling adds to a backup.
const siblingTimeout = 5 * time.Second

// SiblingLogs is what the other servers of a region know of the meetings. A data directory cannot show that its server has missed one.
type SiblingLogs struct {
	// files has the union of the siblings' control logs of each meeting, unless the data directory had the same entries.
	files map[segment.MeetingID]control.File
	// text has the union of the siblings' captions, questions and votes. No seal lists a decision from after a meeting's end.
	text textlog.Holdings
	// haveAllAnswered is true if files lacks no log of a sibling.
	haveAllAnswered bool
}

// FetchSiblingLogs asks the other servers of the region, and needs only the fields Deployment, ID, SigningKey, Client and Files.
// With an error, the result has the answers of the remaining servers.
func (refiller *Refiller) FetchSiblingLogs(ctx context.Context) (SiblingLogs, error) {
	ctx, cancel := context.WithTimeout(ctx, siblingTimeout)
	defer cancel()
	siblings, err := refiller.listOtherServers(int(refiller.ID.Region))
	if err != nil {
		return SiblingLogs{}, err
	}
	_, own := refiller.readEarlierLogs()
	answers := make([]map[string]control.File, len(siblings))
	submissions := make([]textlog.Holdings, len(siblings))
	err = callServers(siblings, func(index int, sibling ServerSource) error {
		var listing controlListing
		if err := sibling.sendRequest(ctx, controlTimeout, http.MethodGet, ControlRefillPath, nil, newJSONReader(&listing)); err != nil {
			return err
		}
		names := slices.DeleteFunc(slices.Collect(maps.Keys(listing.Digests)), func(name string) bool {
			digest, isWhole := own.Digests[name]
			return !control.IsFileName(name) || isWhole && digest == listing.Digests[name]
		})
		answers[index], submissions[index] = map[string]control.File{}, listing.TextSubmissions
		for _, name := range append([]string{control.GetFileName(listing.Meeting)}, names...) {
			file, err := sibling.fetchControlLog(ctx, name)
			if err != nil {
				return err
			}
			answers[index][name] = file
		}
		return nil
	})
	logs := SiblingLogs{files: map[segment.MeetingID]control.File{}, text: textlog.Holdings{}, haveAllAnswered: err == nil}
	for index, files := range answers {
		logs.text.AddHoldings(submissions[index])
		for name, file := range files {
			id := getControlMeetingID(name)
			logs.files[id] = control.MergeFiles(logs.files[id], file)
		}
	}
	waitForText(ctx, refiller.Files, logs.text)
	return logs, err
}

// getControlMeetingID takes a name for which control.IsFileName is true.
func getControlMeetingID(name string) (id segment.MeetingID) {
	_, _ = fmt.Sscanf(name, "control-%x", &id) // IsFileName admits only valid numbers.
	return id
}

func getControlFileName(id segment.MeetingID) string { return fmt.Sprintf("control-%016x", uint64(id)) }

// addKnownMeetings adds the meetings that the installation's log or a sibling names, of which the copy can have no file.
func (job *directoryCopy) addKnownMeetings() {
	for _, state := range job.installation.GetSchedule().Meetings {
		if id := segment.GetMeetingID(state.Name); !state.IsDeleted || job.meetings[id] != nil {
			job.getMeeting(id).state = state
		}
	}
	for id := range job.Siblings.files {
		job.getMeeting(id)
	}
}

// isSelected reports whether the server was running meeting, which has name, and that had not ended.
func (job *directoryCopy) isSelected(meeting *copiedMeeting, name string) bool {
	selected := job.installation.GetSelection().Meeting
	return meeting.control.File != nil && !meeting.control.hasEnded() && (selected == "" || selected == name)
}

// findControlProblem returns the evidence that file, the copy's control log of a meeting, is absent or outdated, or "".
func (job *directoryCopy) findControlProblem(id segment.MeetingID, file control.File, isSealed bool) string {
	meeting, isHeld := job.meetings[id], map[control.EntryID]bool{}
	for _, entry := range file.Entries {
		isHeld[entry.ID] = true
	}
	lacked := slices.DeleteFunc(slices.Clone(job.Siblings.files[id].Entries), func(entry control.Entry) bool { return isHeld[entry.ID] })
	// A server of version 1 wrote no clock notes, and no file for an empty log.
	hasRecording := meeting.collector.HasClockNotes() && hasMedia(meeting.chunks.GetDifference(meeting.tombstone.Chunks))
	switch {
	case len(lacked) > 0:
		return fmt.Sprintf("lacks %d commands that other servers have", len(lacked))
	case meeting.control.File == nil && (hasRecording || !isSealed && meeting.state.HasRun() && !job.Siblings.haveAllAnswered):
		return "lacks the control log, without which an export has no media"
	case hasRecording && meeting.ledger.Seal.Generation == segment.EndedGeneration && !meeting.control.hasEnded() && !meeting.state.HasEnded():
		return "has a control log from before the meeting's end"
	}
	return ""
}
