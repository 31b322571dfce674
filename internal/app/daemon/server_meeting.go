package daemon

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
)

// readSelection returns the meeting that the stored installation's log selects. If the file is old or damaged, the server opens
// an earlier meeting, in which it cannot catch up, and learns the selection from the others.
func readSelection(dataDirectory string) control.Selection {
	return readInstallationLog(dataDirectory).GetSelection()
}

func readInstallationLog(dataDirectory string) *control.File {
	data, _ := os.ReadFile(filepath.Join(dataDirectory, control.InstallationFileName)) // The replica reports a failure.
	file, _ := control.ParseFile(data)
	return &file
}

// readStoredTitle returns the title in the stored schedule, for a server that has not caught up. A page keeps its first answer.
func (process *Server) readStoredTitle() string {
	schedule := readInstallationLog(process.mode.meeting.DataDirectory).GetSchedule()
	meeting, _ := schedule.FindMeeting(process.mode.meeting.Deployment.Meeting)
	return meeting.Title
}

// selectMeeting returns loaded with the meeting of selection instead of that of the deployment file.
func selectMeeting(loaded *config.LoadedServer, selection control.Selection) *config.LoadedServer {
	if selection.Meeting == "" || selection.Meeting == loaded.Deployment.Meeting {
		return loaded
	}
	derived, selected := *loaded, *loaded.Deployment
	selected.Meeting, selected.Title, derived.Deployment = selection.Meeting, "", &selected
	return &derived
}

func (process *Server) getSelection() (selection control.Selection) {
	process.IngestHost.Call(func(clock.Instant) { selection = process.Machines.Ingest.GetSelection() })
	return selection
}

// endSupersededMeeting ends a meeting that is live although another was started, as after a partition. So it cannot come back live.
func (process *Server) endSupersededMeeting(selection control.Selection) {
	snapshot := process.GetIngestStatus().Control
	if process.mode.rehearsal != nil || snapshot == nil || snapshot.Phase != control.Live {
		return
	}
	process.Logger.Warn("the live meeting ends, since another was started", "meeting", snapshot.Meeting, "next_meeting", selection.Meeting)
	for _, kind := range []control.ActionKind{control.EndMeeting, control.RecordEnd} {
		if _, err := (consoleServer{process}).SubmitAction(control.GetStartActor(selection.Meeting), control.Action{Kind: kind, Meeting: snapshot.Meeting}); err != nil {
			process.Logger.Error("the end was not recorded", "error", err)
		}
	}
}

// endAbandonedMeetings is endSupersededMeeting for a server that was down at the start of the next meeting. That left its
// meeting without a catch-up, so it could issue no entry. It returns after one pass over the stored logs, or when ctx ends.
func (process *Server) endAbandonedMeetings(ctx context.Context) {
	status := process.GetIngestStatus()
	for ; !status.IsReady; status = process.GetIngestStatus() {
		if !timeutil.SleepUnlessDone(ctx, selectionPollInterval) {
			return
		}
	}
	selected := process.getSelection().Meeting
	if process.mode.rehearsal == nil && status.Control.LacksEndEntry() {
		if _, err := (consoleServer{process}).SubmitAction(control.GetStartActor(status.Control.Meeting), control.Action{Kind: control.EndMeeting}); err != nil {
			process.Logger.Error("the end was not recorded", "error", err)
		}
	}
	for _, meeting := range status.Control.Schedule.Meetings {
		if meeting.Name == status.Control.Meeting || meeting.Name == selected || !meeting.CanResume() || !process.hasLeftWaiting(meeting.Name) {
			continue
		}
		process.Logger.Warn("the live meeting ends, since another was started", "meeting", meeting.Name, "next_meeting", selected)
		if _, err := (consoleServer{process}).SubmitAction(control.GetStartActor(selected), control.Action{Kind: control.RecordEnd, Meeting: meeting.Name}); err != nil {
			process.Logger.Error("the end was not recorded", "error", err)
		}
	}
}

// hasLeftWaiting reports whether the intact entries of the stored log of meeting include GoLive or EndMeeting.
func (process *Server) hasLeftWaiting(meeting string) bool {
	return slices.ContainsFunc(process.readStoredEntries(meeting), func(entry control.Entry) bool {
		return entry.Kind == control.GoLive || entry.Kind == control.EndMeeting
	})
}

func (process *Server) readStoredEntries(meeting string) []control.Entry {
	data, _ := os.ReadFile(filepath.Join(process.mode.meeting.DataDirectory, control.GetFileName(meeting))) // The siblings read their own copies.
	file, _ := control.ParseFile(data)
	return file.Entries
}

// getMeetingControl returns the meeting's state, also during a rehearsal, or nil while the server starts or drains.
func (process *Server) getMeetingControl() *control.Snapshot {
	return cmp.Or(process.mode.meetingControl, process.getControl())
}

// getTitle returns the meeting's title in the schedule, or else that of the deployment file, which may be empty.
func (process *Server) getTitle() string {
	current := process.mode.meeting.Deployment
	if snapshot := cmp.Or(process.mode.meetingControl, process.Machines.GetControl()); snapshot != nil {
		meeting, _ := snapshot.Schedule.FindMeeting(current.Meeting)
		return cmp.Or(meeting.Title, current.Title)
	}
	return cmp.Or(process.getStoredTitle(), current.Title)
}

func (process *Server) hasControlLog(meeting string) bool {
	_, err := os.Stat(filepath.Join(process.mode.meeting.DataDirectory, control.GetFileName(meeting)))
	return err == nil
}

// getControl returns the state of the machines' meeting, or nil while they start or drain. It does not block.
func (process *Server) getControl() *control.Snapshot {
	if process.isDraining.Load() {
		return nil
	}
	return process.Machines.GetControl()
}
