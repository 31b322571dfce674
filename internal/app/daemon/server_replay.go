package daemon

import (
	"cmp"
	"net/http"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/ingest"
)

func (process *Server) mountReplays() {
	loaded := process.mode.meeting
	client := process.mode.credentials.peerTrust.NewClient()
	process.AddCleanup(client.CloseIdleConnections)
	getPeers := cacheResult(func() []ingest.PeerStatus { return process.GetIngestStatus().Peers })
	process.replays = replay.NewLibrary(replay.Config{
		Deployment: &loaded.Deployment.Deployment, ID: loaded.ID, SigningKey: loaded.Secrets.SigningKey, Client: client, Logger: process.Logger,
		Directory: filepath.Join(loaded.DataDirectory, archive.ReplayDirectoryName), IsRehearsing: process.mode.rehearsal != nil,
		GetControl: process.getMeetingControl, IsResuming: cacheResult(consoleServer{process}.IsResuming),
		SubmitAction: consoleServer{process}.SubmitAction, IsMeetingDeleted: process.isMeetingDeleted, ReadEarlierLog: process.readStoredEntries,
		GetLatestControl: func() *control.Snapshot {
			return cmp.Or(process.mode.meetingControl, process.GetIngestStatus().Control)
		},
		GetTitle:    func(meeting control.MeetingState) string { return process.console.GetTitle(meeting) },
		NoteViewing: func(claims auth.Claims, spans [][2]int64) { process.console.NoteReplayViewing(claims, spans) },
		IsReachable: func(id deployment.ServerID) bool {
			return slices.ContainsFunc(getPeers(), func(peer ingest.PeerStatus) bool { return peer.ID == id && peer.IsReachable })
		},
	})
	process.replays.Mount(process.Mux)
}

func (process *Server) authenticateReplayViewer(request *http.Request) (claims auth.Claims, title string, err error) {
	claims, meeting, err := process.replays.AuthenticateViewer(request)
	return claims, process.console.GetTitle(meeting), err
}

func (process *Server) collectReplays(sink metricSink) {
	viewerBytes, copyBytes := process.replays.GetSentBytes()
	sink.putCounters("replay_sent_bytes_total", "Replay files sent. They are no part of the live meeting's egress.", "receiver", map[string]uint64{
		"viewer": viewerBytes, "server": copyBytes,
	})
}
