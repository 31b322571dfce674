package daemon

import (
	"context"

	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livetext"
)

// serverText is a server's captions, questions and polls.
type serverText struct {
	store   *textlog.Store
	service *eventtext.Service
	// feed serves the pages that play by WHEP, and so receive no manifests.
	feed web.TextFeed
}

func (process *Server) mountText() {
	loaded := process.mode.meeting
	var peers []string
	for _, region := range loaded.Deployment.Regions {
		for _, other := range region.IterateServers() {
			if other.Name != loaded.Name {
				peers = append(peers, other.Name)
			}
		}
	}
	process.text.store = textlog.NewStore(textlog.Config{
		DataDirectory: loaded.DataDirectory, Meeting: loaded.Deployment.Meeting, Peers: peers, GetPolicies: process.getTextPolicies, Logger: process.Logger,
		SendPush: func(ctx context.Context, peer string, push textlog.Push) (textlog.PushReply, error) {
			return process.console.SendTextPush(ctx, peer, push)
		},
	})
	process.text.service = eventtext.New(eventtext.Config{
		Deployment: &loaded.Deployment.Deployment, Meeting: loaded.Deployment.Meeting, Store: process.text.store,
		IsResuming: cacheResult(consoleServer{process}.IsResuming), PublishItems: process.publishText,
		ID: loaded.ID, SigningKey: loaded.Secrets.SigningKey,
		ReserveResponse: func(byteCount int, isTLS bool) bool {
			return process.Machines.ReserveResponse(native.ReadClock(), byteCount, isTLS)
		},
		RunAction: func(ctx context.Context, actor string, action control.Action) error {
			return process.console.RunAction(ctx, actor, action)
		},
		// Unlike getControl, this lets a draining server go on publishing to the attendees that it still feeds.
		GetControl: func() *control.Snapshot {
			if process.mode.rehearsal != nil {
				return nil
			}
			return process.Machines.GetControl()
		},
	})
	process.text.service.Mount(process.Mux)
}

func (process *Server) startText(ctx context.Context) {
	process.AddCleanup(startTask(ctx, process.text.store.Run))
	process.AddCleanup(startTask(ctx, process.text.service.Run))
}

func (process *Server) publishText(items []livetext.Item) {
	process.IngestHost.Post(func(now clock.Instant) { process.Machines.Ingest.SetText(now, items) })
	process.text.feed.ReplaceItems(items, process.Config.Deployment.Settings.Playout.Delay)
}

// getTextPolicies is textlog.Config.GetPolicies.
func (process *Server) getTextPolicies() func(meeting string) textlog.Policy {
	snapshot := process.mode.meetingControl
	if snapshot == nil {
		snapshot = process.Machines.GetControl()
	}
	if snapshot == nil {
		return nil
	}
	return func(meeting string) textlog.Policy {
		state, _ := snapshot.Schedule.FindMeeting(meeting)
		hasEnded := state.HasEnded() || meeting == snapshot.Meeting && snapshot.Phase == control.Ended
		policy := textlog.Policy{
			IsDeleted: process.isMeetingDeleted(meeting), Version: len(snapshot.Erasures),
			RedactRecord: func(payload []byte) []byte { return board.RedactRecord(payload, snapshot.Erasures, hasEnded) },
		}
		if hasEnded {
			policy.Version++
		}
		return policy
	}
}
