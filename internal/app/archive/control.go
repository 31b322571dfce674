package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
)

// ListedControl is the meeting's control log in a Listing.
type ListedControl struct {
	// File is a control.File. It is nil if the server has none, and if ReadError says why it could not be read.
	File      []byte `json:"file"`
	ReadError string `json:"read_error,omitempty"`
}

// getEntries returns the intact entries. ReadControlLogs reports damage.
func (listed ListedControl) getEntries() []control.Entry {
	file, _ := control.ParseFile(listed.File)
	return file.Entries
}

func (listed ListedControl) hasEnded() bool {
	return slices.ContainsFunc(listed.getEntries(), func(entry control.Entry) bool { return entry.Kind == control.EndMeeting })
}

// predatesText reports whether the log names no meeting, as in version 1. Only a release without text has run that meeting.
func (listed ListedControl) predatesText() bool {
	file, err := control.ParseFile(listed.File)
	return listed.File != nil && err == nil && file.Meeting == ""
}

// listEntries returns the entries of the meeting's control log on each source.
func (archive *Archive) listEntries() (entries []control.Entry) {
	for _, state := range archive.sources {
		entries = append(entries, state.listing.Control.getEntries()...)
	}
	return entries
}

// ControlLog is one source's copy of the meeting's control log.
type ControlLog struct {
	control.File
	// Region and Server are the indexes of the server that wrote it.
	Region, Server int
	// IsPresent is false if the server has no log of the meeting.
	IsPresent bool
	// Err means that the log is unreadable or damaged. File has the intact entries.
	Err error
}

func readControlFile(files fs.FS, meeting string) ListedControl {
	data, err := fs.ReadFile(files, control.GetFileName(meeting))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return ListedControl{}
	case err != nil:
		return ListedControl{ReadError: err.Error()}
	}
	return ListedControl{File: append([]byte{}, data...)}
}

// addControlInMemory replaces the stored log of the meeting that the server runs. A failing disk lacks its latest entries.
func (api handler) addControlInMemory(ctx context.Context, meeting string, listing *Listing) error {
	if snapshot := api.GetControl(); snapshot == nil || snapshot.Meeting != meeting || api.GetControlFile == nil {
		return nil
	}
	file, err := awaitTask(ctx, api.Mailbox, func(_ clock.Instant, results chan<- control.File) { results <- api.GetControlFile() })
	if err == nil {
		listing.Control = ListedControl{File: control.EncodeFile(file)}
	}
	return err
}

// ReadControlLogs returns the control log of each source that could be listed. Call it after ReadChunks: a segment of a
// running meeting grows after Open, so it reads each log again, to get the commands that concern those chunks.
func (archive *Archive) ReadControlLogs(ctx context.Context) (logs []ControlLog) {
	var group sync.WaitGroup
	for _, state := range archive.sources {
		if state.listError == nil {
			group.Go(func() {
				if listing, err := state.source.ListFiles(ctx, archive.meeting); err == nil && listing.Control.File != nil {
					state.listing.Control = listing.Control
				}
			})
		}
	}
	group.Wait()
	for _, state := range archive.sources {
		if state.listError != nil {
			continue
		}
		listed, identity := state.listing.Control, state.listing.Identity
		log := ControlLog{Region: identity.Region, Server: identity.Server, IsPresent: listed.File != nil}
		if listed.ReadError != "" {
			log.Err = fmt.Errorf("read control log: %s", listed.ReadError)
		} else if log.IsPresent {
			log.File, log.Err = control.ParseFile(listed.File)
		}
		if log.Err != nil {
			log.Err = fmt.Errorf("%v: %w", state.source, log.Err)
		}
		logs = append(logs, log)
	}
	return logs
}

// readMeetingEntries returns the entries of meeting in the installation's log that an export needs.
func readMeetingEntries(files fs.FS, meeting string) (recordedEnds, acceptedLosses ListedControl) {
	data, _ := fs.ReadFile(files, control.InstallationFileName) // Without these entries, an export withholds what they would date, or is unverified.
	entries := ListedControl{File: data}.getEntries()
	listKind := func(kind control.ActionKind) ListedControl {
		return ListedControl{File: control.EncodeFile(control.File{Entries: selectMeetingEntries(entries, kind, meeting)})}
	}
	return listKind(control.RecordEnd), listKind(control.AcceptLoss)
}

// ReadTitle returns the title of meeting in the installation's log of the data directory files, or "".
func ReadTitle(files fs.FS, meeting string) string {
	data, _ := fs.ReadFile(files, control.InstallationFileName) // Another directory can have the title.
	file, _ := control.ParseFile(data)
	schedule := file.GetSchedule()
	state, _ := schedule.FindMeeting(meeting)
	return state.Title
}

func selectMeetingEntries(entries []control.Entry, kind control.ActionKind, meeting string) []control.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry control.Entry) bool { return entry.Kind != kind || entry.Meeting != meeting })
}

// GetRecordedEnds returns the meeting's name, and its distinct RecordEnd entries on all sources.
func (archive *Archive) GetRecordedEnds() (meeting string, entries []control.Entry) {
	for _, state := range archive.sources {
		entries = append(entries, state.listing.RecordedEnds.getEntries()...)
	}
	return archive.meeting, control.NewLog(entries...).GetEntries()
}
