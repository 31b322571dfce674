package daemon

import (
	"context"
	"crypto/ed25519"
	"iter"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/eventtext"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livetext"
	"example.com/meshrelay/internal/recording/segment"
)

// minAbandonmentDelay is the least time after which a page gives a request up and can send a later one: probeDelayMs in submitter.js.
const minAbandonmentDelay = time.Second

// serverText is a server's captions, questions and polls.
type serverText struct {
	store   *textlog.Store
	service *eventtext.Service
	// branding keeps its logs in store.
	branding *branding.Service
	// feed serves the pages that play by WHEP, and so receive no manifests.
	feed web.TextFeed
}

func (process *Server) mountText() {
	loaded := process.mode.meeting
	var peers []string
	peerRegions := map[string]string{}
	for _, region := range loaded.Deployment.Regions {
		for _, other := range region.IterateServers() {
			if other.Name != loaded.Name {
				peers, peerRegions[other.Name] = append(peers, other.Name), region.Name
			}
		}
	}
	process.text.store = textlog.NewStore(textlog.Config{
		DataDirectory: loaded.DataDirectory, Meeting: loaded.Deployment.Meeting, Peers: peers, GetPolicies: process.getTextPolicies, Logger: process.Logger,
		Region: loaded.Deployment.Regions[loaded.ID.Region].Name, PeerRegions: peerRegions, Sealing: process.newTextSealing(), SiblingHoldings: process.mode.siblingText,
		SendPush: func(ctx context.Context, peer string, push textlog.Push) (textlog.PushReply, error) {
			return process.console.SendTextPush(ctx, peer, push)
		},
	})
	process.text.service = eventtext.New(eventtext.Config{
		Deployment: &loaded.Deployment.Deployment, Meeting: loaded.Deployment.Meeting, Store: process.text.store,
		IsResuming: cacheResult(consoleServer{process}.IsResuming), PublishItems: process.publishText,
		HasJustResumed: cacheResult(func() (hasResumed bool) {
			process.IngestHost.Call(func(now clock.Instant) {
				hasResumed = process.Machines.Ingest.GetRecentPause(now) >= minAbandonmentDelay
			})
			return hasResumed
		}),
		PublishSpeakerItems: func(items []livetext.Item) {
			process.IngestHost.Post(func(now clock.Instant) { process.Machines.Ingest.SetSpeakerText(now, items) })
		},
		GetQueuedDuration: process.getQueuedDuration, IsRewindEnabled: loaded.Deployment.Settings.Rewind.Enabled,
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
	process.text.branding = branding.NewService(process.text.store)
	process.text.branding.Mount(process.Mux)
}

// getQueuedDuration is eventtext.Config.GetQueuedDuration.
func (process *Server) getQueuedDuration(age time.Duration) (duration time.Duration) {
	process.IngestHost.Call(func(now clock.Instant) {
		duration = max(process.Machines.Ingest.GetRecentPause(now), process.Machines.Ingest.GetQueuedDuration(now, age))
	})
	return duration
}

// findGuestSigner and readGuestSigner can be bound before mountText.
func (process *Server) findGuestSigner(token string) ed25519.PublicKey {
	return process.text.service.FindGuestSigner(token)
}

func (process *Server) readGuestSigner(token string) ed25519.PublicKey {
	return process.text.service.ReadGuestSigner(token)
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
	return func(logName string) textlog.Policy {
		meeting, isBranding := textlog.ParseLogName(logName)
		state, _ := snapshot.Schedule.FindMeeting(meeting)
		if isBranding { // A meeting that is canceled before its start has no other data.
			isCanceled := state.IsDeleted && !state.HasRun() && meeting != snapshot.Meeting
			return textlog.Policy{IsDeleted: isCanceled || process.isMeetingDeleted(meeting), RedactRecord: func(payload []byte) []byte { return payload }}
		}
		hasEnded := state.HasEnded() || meeting == snapshot.Meeting && snapshot.Phase == control.Ended
		policy := textlog.Policy{
			IsDeleted: process.isMeetingDeleted(meeting), Version: len(snapshot.Erasures),
			RedactRecord: func(payload []byte) []byte { return board.RedactRecord(payload, snapshot.Erasures, hasEnded) },
		}
		if hasEnded {
			policy.Version++
			policy.NewMask = func(records iter.Seq2[[12]byte, []byte]) textlog.RecordMask {
				return board.NewVoterMask(records).MaskRecord
			}
		}
		return policy
	}
}

// newTextSealing closes a meeting's text when its recording is over, and in the generation of that recording's seal.
func (process *Server) newTextSealing() *textlog.SealConfig {
	if process.mode.rehearsal != nil {
		return nil // The server that follows the rehearsal seals.
	}
	files, current := os.DirFS(process.Config.DataDirectory), process.Config.Deployment.Meeting
	region := process.Config.Deployment.Regions[process.Config.ID.Region].Name
	listStoredMeetings := sync.OnceValue(func() []string { return archive.ListEarlierMeetings(files, current) })
	return &textlog.SealConfig{
		ListEarlierMeetings: func() []string {
			meetings := slices.Clone(listStoredMeetings())
			if snapshot := process.Machines.GetControl(); snapshot != nil {
				for _, state := range snapshot.Schedule.Meetings {
					if state.HasRun() && state.Name != current && !slices.Contains(meetings, state.Name) {
						meetings = append(meetings, state.Name)
					}
				}
			}
			return meetings
		},
		GetClosure: func(meeting string) textlog.Closure {
			snapshot := process.Machines.GetControl()
			if snapshot == nil || meeting == current && snapshot.Phase != control.Ended || process.isMeetingDeleted(meeting) {
				return textlog.Closure{}
			}
			closure := textlog.Closure{IsClosed: true, Generation: segment.EndedGeneration, IsStale: process.GetIngestStatus().Recording.IsStale}
			closure.IsStale = closure.IsStale || process.text.store.IsStale(meeting)
			if state, _ := snapshot.Schedule.FindMeeting(meeting); meeting != current && !state.HasEnded() {
				closure.Generation = archive.ReadSealGeneration(files, meeting)
			}
			closure.IsUnproved = archive.IsRestoredWithoutTextSeal(files, meeting, region)
			return closure
		},
	}
}
