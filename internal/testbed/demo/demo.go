// Package demo runs a whole meeting on this machine: three regions of three server processes, four
// speakers and an interpreter that play clips, and attendee agents. It audits the promises.
//
// The caller calls Start, then Meeting.Run, and always Meeting.Close.
package demo

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/signin/roster"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/settings"
	"example.com/meshrelay/internal/testbed/demo/audit"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

const (
	serversPerRegion   = 3
	attendeesPerRegion = 6
	// backboneDelay is about that of a transatlantic link.
	backboneDelay = 40 * time.Millisecond
	checkInterval = 500 * time.Millisecond
	// playTimeout allows for a busy machine. Attendees normally play within 2 s.
	playTimeout = time.Minute
	// The user speaks in one region and watches through an agent in another. The pages have a region without agents, so
	// that they feed each other.
	watchRegion, speakRegion, pageRegion = 0, 1, 2
)

var regionNames = []string{"europe", "america", "asia"}

// Config is the input of Start.
type Config struct {
	// Executable is the path of the meshrelay program, which runs the servers.
	Executable string
	// Directory is empty, and receives the configuration, the recording and the servers' logs.
	Directory string
	Settings  settings.Settings
	Logger    *slog.Logger
}

// Links are the pages that the user opens.
type Links struct {
	// Watch is a meeting link, and WatchWithAgent the page of an agent that other attendees feed.
	Watch, WatchWithAgent     string
	Speak, Caption, Interpret string
	// Produce is a producer's link to the console.
	Produce string
	// Encode has the URLs for an encoder, or why there are none.
	Encode string
}

// Meeting is a running demo.
type Meeting struct {
	Links Links
	// AutomaticCaptions is a sentence that says whether the user's voice gets them.
	AutomaticCaptions string

	config            Config
	startTime         time.Time
	audit             *audit.Audit
	cluster           *localcluster.Cluster
	speakers          []*daemon.SpeakerAgent
	clipIDs           map[media.SpeakerID]bool
	clipLanguage      media.Language
	pageInterpreterID media.SpeakerID
	// studio is the one of speakers that takes an encoder, or nil.
	studio *daemon.SpeakerAgent
	// attendees is indexed by region. viewer is the one behind Links.WatchWithAgent.
	attendees [][]*daemon.AttendeeAgent
	viewer    *daemon.AttendeeAgent
	// endedServers names the servers that were stopped or killed during Run.
	endedServers []string

	stopClips context.CancelFunc
	clips     sync.WaitGroup
	closeOnce sync.Once
}

// Start returns once every attendee plays.
func Start(ctx context.Context, demoConfig Config) (*Meeting, error) {
	meeting := &Meeting{config: demoConfig, startTime: time.Now(), audit: audit.New(), attendees: make([][]*daemon.AttendeeAgent, len(regionNames))}
	var err error
	meeting.cluster, err = localcluster.Start(ctx, localcluster.Config{
		Executable: demoConfig.Executable, Directory: demoConfig.Directory, Meeting: "demo",
		RegionNames: regionNames, ServersPerRegion: serversPerRegion, BackboneDelay: backboneDelay,
		EditCluster: func(cluster *config.Cluster) { cluster.Deployment.Settings = demoConfig.Settings },
	})
	if err != nil {
		return nil, err
	}
	clipCtx, stopClips := context.WithCancel(context.WithoutCancel(ctx))
	meeting.stopClips = stopClips
	for _, step := range []func() error{
		func() error { return meeting.startStudio(ctx) },
		func() error { return meeting.startSpeakers(clipCtx) },
		func() error { return meeting.startInterpreters(clipCtx) },
		func() error { return meeting.startAttendees(ctx, clipCtx) },
		meeting.reserveSpeakerIDs,
		meeting.issueServerLinks,
		func() error { return meeting.startText(clipCtx) },
		func() error { return meeting.waitUntilPlaying(ctx) },
	} {
		if err := step(); err != nil {
			meeting.Close()
			return nil, err
		}
	}
	return meeting, nil
}

func (meeting *Meeting) startSpeakers(ctx context.Context) error {
	user := meeting.cluster.AddSpeaker("Presenter", speakRegion)
	token, err := meeting.cluster.IssueToken(user)
	if err != nil {
		return err
	}
	meeting.Links.Speak = config.FormatLink(meeting.cluster.Deployment.Regions[speakRegion].Servers[0].URL, token)
	meeting.audit.SetPageSpeaker(user.Speaker, speakRegion)
	meeting.clipIDs = map[media.SpeakerID]bool{}
	for index := range clip.Count {
		region := index % pageRegion
		agent, _, err := meeting.cluster.StartSpeaker(ctx, fmt.Sprintf("Speaker %c", 'A'+index), region, meeting.audit.NewSpeaker(region), meeting.config.Logger)
		if err != nil {
			return err
		}
		meeting.speakers, meeting.clipIDs[media.SpeakerID(len(meeting.cluster.Speakers))] = append(meeting.speakers, agent), true
		meeting.clips.Go(func() { meeting.playClip(ctx, index, agent) })
	}
	return nil
}

// reserveSpeakerIDs makes `meshrelay token` give other IDs to further speakers.
func (meeting *Meeting) reserveSpeakerIDs() error {
	return roster.RecordSpeakers(meeting.getSpeakersPath(), meeting.cluster.Speakers)
}

func (meeting *Meeting) getSpeakersPath() string {
	return filepath.Join(meeting.config.Directory, roster.SpeakersFileName)
}

// readLaterSpeakers tells the audit of the speakers that `meshrelay token` has added.
func (meeting *Meeting) readLaterSpeakers() error {
	ids, err := roster.LoadSpeakerIDs(meeting.getSpeakersPath())
	meeting.audit.SetLaterSpeakers(slices.DeleteFunc(slices.Collect(maps.Values(ids)), func(id media.SpeakerID) bool {
		return int(id) <= len(meeting.cluster.Speakers) && id != meeting.pageInterpreterID
	}))
	return err
}

// startAttendees gives the first attendee automatic captions, which run until captionCtx ends.
func (meeting *Meeting) startAttendees(ctx, captionCtx context.Context) (err error) {
	for region, regionName := range regionNames[:pageRegion] {
		for index := range attendeesPerRegion {
			name := fmt.Sprintf("%s-attendee-%d", regionName, index+1)
			var player media.Player = meeting.audit.NewAttendee(name)
			if region == watchRegion && index == 0 {
				if player, err = meeting.addCaptioner(captionCtx, player); err != nil {
					return err
				}
			}
			agent, link, err := meeting.cluster.StartAttendee(ctx, name, region, daemon.AttendeeOptions{Player: player}, meeting.config.Logger)
			if err != nil {
				return err
			}
			if index == 1 {
				agent.SetLanguage(meeting.clipLanguage)
			}
			meeting.attendees[region] = append(meeting.attendees[region], agent)
			if region == watchRegion {
				meeting.viewer, meeting.Links.WatchWithAgent = agent, link
			}
		}
	}
	// An attendee that shares nothing is never a seed, so its media crosses at least one other attendee.
	meeting.viewer.SetUploadLimit(-1)
	return nil
}

func (meeting *Meeting) issueServerLinks() error {
	serverURL := meeting.cluster.Deployment.Regions[watchRegion].Servers[0].URL
	for role, link := range map[auth.Role]*string{auth.Attendee: &meeting.Links.Watch, auth.Producer: &meeting.Links.Produce, auth.Captioner: &meeting.Links.Caption} {
		token, err := meeting.cluster.IssueToken(auth.Claims{Subject: role.String(), Role: role, Region: regionNames[pageRegion]})
		if err != nil {
			return err
		}
		*link = config.FormatLink(serverURL, token)
	}
	meeting.Links.Produce = strings.Replace(meeting.Links.Produce, "/#", "/console#", 1)
	return nil
}

func (meeting *Meeting) waitUntilPlaying(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, playTimeout)
	defer cancel()
	for ; ; time.Sleep(checkInterval / 5) {
		report := meeting.audit.GetReport()
		if report.StarvedAttendeeCount == 0 && report.SavedChunkCount > 0 {
			return nil
		}
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("%d attendees have played no audio or no picture and %d chunks are saved, expected 0 and more than 0: %w", report.StarvedAttendeeCount, report.SavedChunkCount, err)
		}
	}
}

// Run holds the meeting until ctx ends, stops it, and returns what the audit found. It fails early if a
// server crashes, and goes on without one that is stopped or killed.
func (meeting *Meeting) Run(ctx context.Context) (*Result, error) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return meeting.finishMeeting(context.WithoutCancel(ctx))
		case <-ticker.C:
		}
		if err := meeting.readLaterSpeakers(); err != nil {
			return nil, err
		}
		for index, process := range meeting.cluster.Processes {
			// Outside Linux an interrupt also reaches the servers.
			switch name, err := meeting.cluster.Servers[index].Name, process.GetExitError(); {
			case err == nil || ctx.Err() != nil || slices.Contains(meeting.endedServers, name):
			case process.HasCrashed():
				return nil, fmt.Errorf("%s: %w", name, err)
			default:
				meeting.endedServers = append(meeting.endedServers, name)
			}
		}
		for region, agents := range meeting.attendees {
			meeting.audit.CheckEgress(native.ReadClock(), region, sumTraffic(agents...).ServerBytes)
		}
	}
}

// Close stops every node. It is idempotent.
func (meeting *Meeting) Close() {
	meeting.closeOnce.Do(func() {
		meeting.stopClips()
		meeting.clips.Wait()
		var agents sync.WaitGroup
		for _, agent := range meeting.speakers {
			agents.Go(agent.Stop)
		}
		for _, agent := range slices.Concat(meeting.attendees...) {
			agents.Go(agent.Stop)
		}
		agents.Wait()
		meeting.cluster.Stop()
	})
}
