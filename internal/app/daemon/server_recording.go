package daemon

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/ranges"
)

// mountRecordingRoutes serves the recordings to operators and siblings, and starts the refill from the siblings.
func (process *Server) mountRecordingRoutes(ctx context.Context) {
	loaded := process.Config
	client := process.mode.credentials.peerTrust.NewClient()
	process.AddCleanup(client.CloseIdleConnections)
	files, recordingStore, identity := os.DirFS(loaded.DataDirectory), process.Machines.Ingest.GetRecordingStore(), process.mode.identity
	if process.mode.rehearsal == nil {
		recordingStore.AcceptHandover(process.mode.recordingHandover) // The host has not started yet.
	}
	if loaded.IsLeaving() {
		recordingStore.RefuseSpeakers()
	}
	process.Mux.Handle("GET "+archive.IdentityPath, archive.NewIdentityHandler(identity, func(meeting string) (chunks ranges.Set) {
		process.IngestHost.Call(func(clock.Instant) {
			chunks = recordingStore.GetDurableChunks(cmp.Or(meeting, loaded.Deployment.Meeting))
		})
		return chunks
	}))
	recordings := archive.NewHandler(archive.HandlerConfig{
		Deployment: &loaded.Deployment.Deployment, Identity: identity, Client: client, GetControl: process.getControl,
		Files: files, Store: recordingStore, Mailbox: process.IngestHost, Logger: process.Logger,
		GetControlFile: process.Machines.Ingest.GetControlFile, RecordEnd: process.recordEnd, IsRehearsing: process.mode.rehearsal != nil,
		ListReportKeys: func(meeting string) []string { return process.console.ListReportKeys(meeting) },
		IsTextStale:    func(meeting string) bool { return process.text.store.IsStale(meeting) },
		DeleteReports: func() error {
			return errors.Join(process.console.RemoveDeletedReports(), process.text.store.ApplyPolicies(), process.replays.RemoveDeleted())
		},
	})
	process.Mux.Handle(archive.PathPrefix, httpapi.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) error {
		err := httpapi.DelayRequest(request, consoleServer{process}.IsResuming)
		if err == nil {
			recordings.ServeHTTP(writer, request)
		}
		return err
	}))
	refiller := &archive.Refiller{
		Deployment: &loaded.Deployment.Deployment, ID: loaded.ID, SigningKey: loaded.Secrets.SigningKey, Client: client,
		Files: files, Store: recordingStore, Mailbox: process.IngestHost, Logger: process.Logger, Meeting: loaded.Deployment.Meeting,
		StoreControlLog: process.storeEarlierLog, DamagedLogCount: &process.damagedLogCount,
		GetTextSubmissions: func() textlog.Holdings { return process.text.store.GetSubmissions() },
		MeetingFiles:       os.DirFS(process.mode.meeting.DataDirectory), SaveReport: func() { process.console.SaveReport() },
		HomeRegion: loaded.Deployment.Parking.HomeRegion, ParkingRegion: loaded.Deployment.Parking.TargetRegion,
	}
	process.refiller = refiller
	process.Mux.Handle("GET "+archive.MovedDataPath, httpapi.HandlerFunc(refiller.ServeMovedData))
	process.Mux.Handle("GET "+archive.ControlRefillPath+"{name...}", httpapi.HandlerFunc(refiller.ServeControlLogs))
	process.AddCleanup(startTask(ctx, refiller.RefillControlLogs))
	process.Mux.Handle("POST "+archive.RefillPath, httpapi.HandlerFunc(refiller.ServeSegments))
	process.AddCleanup(startTask(ctx, refiller.Run))
}

// storeEarlierLog writes the log of a meeting that the server does not run. It redacts it, since a sibling may not have yet.
func (process *Server) storeEarlierLog(name string, file control.File) error {
	process.earlierLogMutex.Lock()
	defer process.earlierLogMutex.Unlock()
	snapshot := process.GetIngestStatus().Control
	if snapshot == nil {
		return control.ErrNotCaughtUp
	}
	data, _ := os.ReadFile(filepath.Join(process.Config.DataDirectory, name)) // An absent or damaged file is replaced.
	if stored, err := control.ParseFile(data); err == nil {
		file = control.MergeFiles(stored, file) // A refill and a parking can each have read it before the other's write.
	}
	snapshot.Erasures.RedactEntries(file.Entries)
	return process.replaceDataFile(name, control.EncodeFile(file))
}

func (process *Server) recordEnd(actor, meeting string) error {
	if process.mode.rehearsal != nil {
		return errors.New("a rehearsal is running")
	}
	_, err := consoleServer{process}.SubmitAction(actor, control.Action{Kind: control.RecordEnd, Meeting: meeting})
	return err
}

// isMeetingDeleted reports whether a meeting's report goes with its recording.
func (process *Server) isMeetingDeleted(meeting string) bool {
	if archive.IsMeetingDeleted(os.DirFS(process.mode.meeting.DataDirectory), meeting) {
		return true
	}
	snapshot := process.getMeetingControl()
	if snapshot == nil {
		return false
	}
	// A meeting without media has a report and no tombstone.
	state, _ := snapshot.Schedule.FindMeeting(meeting)
	return state.IsDeleted && state.HasRun() && (meeting != snapshot.Meeting || snapshot.Phase == control.Ended)
}
