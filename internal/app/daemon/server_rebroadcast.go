package daemon

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/app/rebroadcast"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
)

// rebroadcastSpoolName is the subdirectory of the data directory with the spools of a rebroadcast's speakers. It exists only
// while they run, since a deletion of the replay would not find that copy, and it is hidden, so no backup has it.
const rebroadcastSpoolName = ".rebroadcast"

func (process *Server) runRebroadcast(ctx context.Context) {
	if process.mode.rehearsal != nil {
		return
	}
	loaded, server := process.Config, consoleServer{process}
	spoolDirectory := filepath.Join(loaded.DataDirectory, rebroadcastSpoolName)
	removeSpools := func() {
		if err := os.RemoveAll(spoolDirectory); err != nil {
			process.Logger.Warn("the spool of a rebroadcast was not removed", "error", err)
		}
	}
	removeSpools() // They remain after a crash.
	client := process.mode.credentials.peerTrust.NewFixedClient()
	defer client.CloseIdleConnections()
	rebroadcast.Run(ctx, rebroadcast.Config{
		Deployment: &loaded.Deployment.Deployment, ID: loaded.ID, Settings: loaded.Deployment.Settings.Speaker, Logger: process.Logger,
		GetControl: process.getControl, GetStatus: process.GetIngestStatus, IsResuming: server.IsResuming, SubmitAction: server.SubmitAction,
		IsMeetingDeleted: process.isMeetingDeleted, FindFiles: process.replays.FindFiles, SaveCaption: process.text.service.SaveCaption,
		RemoveSpools: removeSpools,
		StartSpeaker: func(claims auth.Claims) (_ rebroadcast.Speaker, err error) {
			participant := &Participant{Deployment: loaded.Deployment, Region: int(loaded.ID.Region), HTTPClient: client, Claims: claims}
			if participant.Token, err = auth.IssueToken(suite.Standard{}, loaded.Secrets.SigningKey, claims); err != nil {
				return nil, err
			}
			return StartSpeaker(participant, SpeakerOptions{DataDirectory: spoolDirectory}, slog.New(slog.DiscardHandler))
		},
	})
}
