package daemon

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/cell"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/console"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/httpapi"
	"example.com/meshrelay/internal/ingest"
	"example.com/meshrelay/internal/recording/archive"
)

// reportDirectoryName is the subdirectory of the data directory that holds the reports.
const reportDirectoryName = "reports"

func (process *Server) mountConsole() error {
	loaded := process.mode.meeting
	client, err := httpapi.NewClient(cmp.Or(loaded.TLS.CAFile, loaded.TLS.CertificateFile))
	if err != nil {
		return fmt.Errorf("tls.ca_file, or without it tls.certificate_file, is unusable: %w", err)
	}
	process.AddCleanup(client.CloseIdleConnections)
	process.console = console.New(console.Config{
		Deployment: loaded.Deployment, ID: loaded.ID, SigningKey: loaded.Secrets.SigningKey, Server: consoleServer{process}, StartLive: loaded.StartLive,
		Directory: filepath.Join(loaded.DataDirectory, reportDirectoryName), HTTPClient: client, Logger: process.Logger,
		Rehearsal: process.mode.rehearsal, MeetingControl: process.mode.meetingControl, SwitchRehearsal: process.requestSwitch,
		StopServer: process.requestStop, IsMeetingDeleted: func(meeting string) bool { return archive.IsMeetingDeleted(os.DirFS(loaded.DataDirectory), meeting) },
	})
	process.console.Mount(process.Mux)
	return nil
}

// startConsole runs the console until Close, so that it also counts the drain.
func (process *Server) startConsole(ctx context.Context) {
	process.AddCleanup(startTask(ctx, process.console.Run))
}

// consoleServer is the server as a console.Server.
type consoleServer struct{ *Server }

func (process consoleServer) GetAudience() (cells []cell.Statistics, attendees []cell.Attendee) {
	for shard, host := range process.CellHosts {
		host.Call(func(now clock.Instant) {
			machine := process.Machines.Cells[shard]
			cells, attendees = append(cells, machine.GetStatistics(now)), machine.AppendAttendees(attendees)
		})
	}
	return cells, attendees
}

func (process consoleServer) GetSpeakerClaims() (claims []auth.Claims) {
	process.IngestHost.Call(func(clock.Instant) { claims = process.Machines.Ingest.GetSpeakerClaims() })
	return claims
}

func (process consoleServer) GetAuditLog() (entries []control.Entry) {
	process.IngestHost.Call(func(clock.Instant) { entries = process.Machines.Ingest.GetAuditLog() })
	return entries
}

func (process consoleServer) ApplyAction(actor string, action control.Action) error {
	err := ingest.ErrNotReady
	process.IngestHost.Call(func(now clock.Instant) { err = process.Machines.Ingest.ApplyAction(now, actor, action) })
	return err
}
