package daemon

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/ingest"
)

// reportDirectoryName is the subdirectory of the data directory that holds the reports.
const reportDirectoryName = archive.ReportDirectoryName

func (process *Server) mountConsole() {
	loaded := process.mode.meeting
	client := process.mode.credentials.peerTrust.NewClient()
	process.AddCleanup(client.CloseIdleConnections)
	process.console = console.New(console.Config{
		Deployment: loaded.Deployment, ID: loaded.ID, SigningKey: loaded.Secrets.SigningKey, Server: consoleServer{process},
		Directory: filepath.Join(loaded.DataDirectory, reportDirectoryName), HTTPClient: client, Logger: process.Logger,
		Rehearsal: process.mode.rehearsal, MeetingControl: process.mode.meetingControl, ProcessState: process.mode.processState,
		StopServer: process.requestStop, IsMeetingDeleted: process.isMeetingDeleted, HasControlLog: process.hasControlLog,
		TextStore:         process.text.store,
		Branding:          process.text.branding,
		ListOtherSubjects: process.text.service.ListOtherSubjects,
		Choices:           process.getServerOnlyDirectory(),
		GetReplayCopy:     process.replays.GetStatus,
		FindReplayFiles:   process.replays.FindFiles,
		MoveData:          process.refiller.MoveData, HasNotedParkedRegions: process.hasNotedParkedRegions,
	})
	process.console.Mount(process.Mux)
}

// startConsole runs the console until Close, so that it also counts the drain.
func (process *Server) startConsole(ctx context.Context) {
	process.AddCleanup(startTask(ctx, process.console.Run))
	process.AddCleanup(startTask(ctx, process.console.RunSchedule))
	process.AddCleanup(startTask(ctx, process.endAbandonedMeetings))
}

// consoleServer is the server as a console.Server.
type consoleServer struct{ *Server }

func (process consoleServer) GetAudience(region int) (cells []cell.Statistics, attendees []cell.Attendee) {
	for shard, endShard := process.Config.Deployment.GetShardRange(process.Config.ID, region); shard < endShard; shard++ {
		process.CellHosts[shard].Call(func(now clock.Instant) {
			machine := process.Machines.Cells[shard]
			cells, attendees = append(cells, machine.GetStatistics(now)), machine.AppendAttendees(now, attendees)
		})
	}
	return cells, attendees
}

func (process consoleServer) GetHoldings() (holdings store.Holdings) {
	process.IngestHost.Call(func(clock.Instant) { holdings = process.Machines.Ingest.GetRecordingStore().GetHoldings() })
	return holdings
}

func (process consoleServer) IsReopening() bool {
	return process.claimsLock.Load() || process.isDraining.Load()
}

func (process consoleServer) GetProblems() []monitor.Problem { return process.monitor.GetProblems() }

func (process consoleServer) ListDevices(subjects []string) [][]cell.Device {
	devices := make([][]cell.Device, len(subjects))
	for shard, host := range process.CellHosts {
		host.Call(func(now clock.Instant) {
			for index, subject := range subjects {
				devices[index] = append(devices[index], process.Machines.Cells[shard].ListDevices(now, subject)...)
			}
		})
	}
	return devices
}

func (process consoleServer) GetSpeakerClaims() (claims []auth.Claims) {
	process.IngestHost.Call(func(clock.Instant) { claims = process.Machines.Ingest.GetSpeakerClaims() })
	return claims
}

func (process consoleServer) DeliverCue(subject string, cue speakerwire.Cue) bool {
	receipt, isConnected := make(chan struct{}), false
	process.IngestHost.Call(func(now clock.Instant) {
		isConnected = process.Machines.Ingest.SendCue(now, subject, cue, sync.OnceFunc(func() { close(receipt) }))
	})
	if !isConnected {
		return false
	}
	select {
	case <-receipt:
		return true
	case <-time.After(ingest.CueTimeout):
		return false
	}
}

// GetEarlierLogDigests returns nil for a frozen disk, which must not prevent a drain.
func (process consoleServer) GetEarlierLogDigests() map[string]control.EntryID {
	const readTimeout = 2 * time.Second
	loaded, results := process.mode.meeting, make(chan map[string]control.EntryID, 1)
	go func() {
		results <- archive.GetEarlierLogDigests(os.DirFS(loaded.DataDirectory), loaded.Deployment.Meeting)
	}()
	select {
	case digests := <-results:
		return digests
	case <-time.After(readTimeout):
		return nil
	}
}

func (process consoleServer) GetAuditLog() (entries []control.Entry) {
	process.IngestHost.Call(func(clock.Instant) { entries = process.Machines.Ingest.GetAuditLog() })
	return entries
}

func (process consoleServer) SubmitAction(actor string, action control.Action) (id control.EntryID, err error) {
	if err := process.console.CheckParking(action); err != nil {
		return id, err
	}
	err = control.ErrNotCaughtUp
	process.IngestHost.Call(func(now clock.Instant) { id, err = process.Machines.Ingest.SubmitAction(now, actor, action) })
	return id, err
}

func (process consoleServer) SubmitRequest(actor string, request control.Request, arrivalTime time.Time) (id control.EntryID, err error) {
	err = control.ErrNotCaughtUp
	process.IngestHost.Call(func(now clock.Instant) {
		id, err = process.Machines.Ingest.SubmitRequest(now, actor, request, time.Since(arrivalTime))
	})
	return id, err
}

func (process consoleServer) GetQueuedDuration(arrivalTime time.Time) (duration time.Duration) {
	process.IngestHost.Call(func(now clock.Instant) {
		duration = process.Machines.Ingest.GetQueuedDuration(now, time.Since(arrivalTime))
	})
	return duration
}

func (process consoleServer) IsResuming() (isResuming bool) {
	process.IngestHost.Call(func(now clock.Instant) { isResuming = process.Machines.Ingest.IsResuming(now) })
	return isResuming
}

func (process consoleServer) GetOutcomes(ids ...control.EntryID) (outcomes []control.Outcome) {
	process.IngestHost.Call(func(now clock.Instant) { outcomes = process.Machines.Ingest.ConfirmOutcomes(now, ids) })
	return outcomes
}
