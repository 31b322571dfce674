package browsertest

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/pagepeer/rewindcommand"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/speaker"
	"example.com/meshrelay/internal/testbed/demo/clip"
)

// directPlayoutDelay covers the time from capture to a directRelay, and the lead with which an agent sends audio.
const directPlayoutDelay = 200 * time.Millisecond

// clipColors are the mean colors of the demo clips.
var clipColors = [clip.Count]color{{52, 95, 180}, {160, 62, 50}, {26, 125, 82}, {125, 58, 172}}

// directPlayer passes on only the selected channel of the active speaker's picture, as a playout does.
type directPlayer struct {
	web.AgentPlayer
	isReduced atomic.Bool
}

func (player *directPlayer) SetReducedQuality(now clock.Instant, isReduced bool) {
	player.isReduced.Store(isReduced)
	player.AgentPlayer.SetReducedQuality(now, isReduced)
}

func (player *directPlayer) PlayFrame(now clock.Instant, frame *media.PlayedFrame) {
	unselected := media.FallbackChannel
	if player.isReduced.Load() {
		unselected = media.MainChannel
	}
	if frame.Channels != unselected {
		player.AgentPlayer.PlayFrame(now, frame)
	}
}

// directRelay stands between a real speaker site and a real attendee site in place of the relay, so a
// test can set every state that the pages show.
type directRelay struct {
	// sleepDuration advances the clock of the speaker's agent, as a sleep of its computer does.
	sleepDuration               atomic.Int64
	speakerURL, attendeeURL     string
	speakerToken, attendeeToken string
	speakerSite                 *web.SpeakerSite
	deployment                  *config.Deployment
	fanout                      directPlayer

	mutex         sync.Mutex
	attendeeState web.AttendeeState
	speakerStatus speaker.Status
	// observeAudio receives each audio frame unless it is nil.
	observeAudio func(frame media.Frame)
	counters     map[media.StreamID]uint32
}

func startDirectRelay(t *testing.T) *directRelay {
	t.Helper()
	cluster, err := config.NewCluster(config.ClusterSpec{Meeting: "all-hands", Regions: []config.RegionSpec{{Name: "europe", Servers: []config.ServerSpec{{
		URL: "http://127.0.0.1:1", IngestAddress: netip.MustParseAddrPort("127.0.0.1:1"), CellAddresses: []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:2")},
	}}}}})
	if err != nil {
		t.Fatal(err)
	}
	webRTC, err := gateway.Open(gateway.Config{
		IsLocalOnly: true, HasLoopbackTCP: true, ReadClock: native.ReadClock, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(webRTC.Close)
	relay := &directRelay{deployment: cluster.Deployment, counters: map[media.StreamID]uint32{}}
	relay.attendeeState.View = &control.View{Phase: control.Live, SpeakerNames: map[media.SpeakerID]string{1: "Speaker One"}}
	relay.speakerStatus = speaker.Status{State: speaker.Connected, ConnectedServerCount: 2, View: control.View{Phase: control.Live}, IsOnStage: true}
	issueToken := func(claims auth.Claims) string {
		claims.Meeting, claims.Expiry = cluster.Deployment.Meeting, time.Now().Add(time.Hour)
		token, err := auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
		if err != nil {
			t.Fatal(err)
		}
		return token
	}
	relay.speakerToken = issueToken(auth.Claims{Subject: "speaker", Name: "Speaker One", Role: auth.Speaker, Speaker: 1})
	relay.attendeeToken = issueToken(auth.Claims{Subject: "attendee", Role: auth.Attendee})
	relay.speakerSite = web.NewSpeakerSite(web.SpeakerSiteConfig{
		Deployment: cluster.Deployment, Speaker: 1, Gateway: webRTC, Monitor: &gateway.Fanout{},
		ReadClock:     func() clock.Instant { return native.ReadClock().Add(time.Duration(relay.sleepDuration.Load())) },
		GetServerTime: relay.GetServerTime,
		PublishFrame:  func(frame media.Frame) { relay.playFrame(1, frame) },
		GetStatus: func() (status speaker.Status) {
			relay.update(func() { status = relay.speakerStatus })
			return status
		},
	})
	speakerServer, attendeeServer := httptest.NewServer(relay.speakerSite), httptest.NewServer(web.NewAttendeeSite(relay, webRTC, &relay.fanout.AgentPlayer))
	relay.speakerURL, relay.attendeeURL = speakerServer.URL, attendeeServer.URL
	for _, server := range []*httptest.Server{speakerServer, attendeeServer} {
		t.Cleanup(server.Close)
		t.Cleanup(server.CloseClientConnections)
	}
	relay.repeat(t, 2*time.Second, func() {
		relay.speakerSite.Ingest.RequestKeyFrame(media.MainVideo)
		relay.speakerSite.Ingest.RequestKeyFrame(media.ThumbnailVideo)
	})
	return relay
}

func (relay *directRelay) getSpeakerLink() string {
	return config.FormatLink(relay.speakerURL, relay.speakerToken)
}

func (relay *directRelay) getAttendeeLink() string {
	return config.FormatLink(relay.attendeeURL, relay.attendeeToken)
}

func (relay *directRelay) repeat(t *testing.T, interval time.Duration, action func()) {
	go func() {
		for ticks := time.Tick(interval); ; {
			select {
			case <-ticks:
				action()
			case <-t.Context().Done():
				return
			}
		}
	}()
}

// playClips makes the demo clips speakers 1 to clip.Count. Only speaker 1 talks.
func (relay *directRelay) playClips(t *testing.T) {
	for index := range clip.Count {
		go clip.Play(t.Context(), index, native.ReadClock, func(frame media.Frame) {
			if index == 0 || frame.Kind == media.ThumbnailVideo {
				relay.playFrame(media.SpeakerID(index+1), frame)
			}
		})
	}
}

// playFrame shows speaker 1 as the active speaker, and every other as a thumbnail.
func (relay *directRelay) playFrame(id media.SpeakerID, frame media.Frame) {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	played := media.PlayedFrame{
		Stream: media.StreamID{Epoch: 1, Speaker: id, Kind: frame.Kind}, CaptureTime: frame.CaptureTime, Payloads: [][]byte{frame.Payload},
		Header: media.Header{Count: 1, Codec: frame.Codec, IsKey: frame.IsKey, Level: frame.Level}, PlayoutDelay: directPlayoutDelay,
	}
	switch {
	case frame.Kind == media.Audio && relay.observeAudio != nil:
		relay.observeAudio(frame)
	case frame.Kind == media.MainVideo:
		played.Channels = media.MainChannel
	case frame.Kind == media.ThumbnailVideo && id == 1:
		played.Channels = media.FallbackChannel
	case frame.Kind == media.ThumbnailVideo:
		played.Channels = media.GetThumbnailChannel(int(id) - 2)
	}
	played.FirstCounter = relay.counters[played.Stream]
	relay.counters[played.Stream]++
	relay.fanout.PlayFrame(native.ReadClock(), &played)
}

func (relay *directRelay) update(change func()) {
	relay.mutex.Lock()
	defer relay.mutex.Unlock()
	change()
}

func (relay *directRelay) setView(view control.View) {
	relay.update(func() { relay.attendeeState.View = &view })
}

func (relay *directRelay) GetDeployment(context.Context) (*config.Deployment, error) {
	return relay.deployment, nil
}

func (relay *directRelay) GetServerTime(context.Context) time.Time { return time.Now() }

func (relay *directRelay) Join(_ context.Context, token, _ string) error {
	relay.update(func() { relay.attendeeState.Token = token })
	return nil
}

func (relay *directRelay) StartSpeaker(context.Context, string, string) (string, error) {
	return relay.speakerURL, nil
}

func (relay *directRelay) HoldMeeting() func() { return func() {} }

func (relay *directRelay) GetState() (state web.AttendeeState) {
	relay.update(func() { state = relay.attendeeState })
	return state
}

func (*directRelay) ApplyRewindCommand(rewindcommand.Command) {}

func (relay *directRelay) SetLanguage(language media.Language) {
	relay.update(func() { relay.attendeeState.Language = language })
}

func (relay *directRelay) SetUploadLimit(limit config.UploadLimit) {
	relay.update(func() { relay.attendeeState.UploadLimit = limit })
}
