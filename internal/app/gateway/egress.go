package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway/rtpoutput"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

// maxAudioTrackCount is the number of speakers that a viewer can hear at once.
const maxAudioTrackCount = 3

// Subscription is a Viewer's connection to a source of frames.
type Subscription struct {
	// Start begins the calls to the Viewer, or returns false to end the session. The gateway calls it once
	// the client has connected, so a session that never connects costs only its handshake.
	Start func() bool
	// Cancel stops the calls. The gateway calls it once, when the session has ended, also without Start.
	Cancel func()
	// SetCongested reports whether the viewer's downlink loses too much of the main video. It may be nil.
	SetCongested func(isCongested bool)
	// SetMaxLevel reports the highest level at which a congested downlink carries the audio. It may be nil.
	SetMaxLevel func(level stripe.Level)
	// GetLevelRate returns the bytes per second of level. It may be nil, and otherwise requires SpendBudget.
	GetLevelRate func(level stripe.Level) int
	// SpendBudget pays for the packets of a repetition, or of padding, just before they leave. It may be nil.
	SpendBudget rtpoutput.SpendFunc
	// SetPathDelay reports the one-way delay to the viewer, and whether that may include a queue on its uplink. The goroutine that calls
	// Start and Cancel calls it, first before Start. It may be nil.
	SetPathDelay func(delay time.Duration, hasQueue bool)
	// SetSilent reports that nothing arrives from the viewer, or that something does again. The same goroutine calls it,
	// after Start. It may be nil.
	SetSilent func(isSilent bool)
	// AddAudioLoss reports audio packets that were sent and did not arrive. Any goroutine calls it, after Start. It may be nil.
	AddAudioLoss func(packetCount int)
}

// AddCleanup returns a copy of subscription whose Cancel also calls cleanup.
func (subscription Subscription) AddCleanup(cleanup func()) Subscription {
	cancel := subscription.Cancel
	subscription.Cancel = func() {
		cancel()
		cleanup()
	}
	return subscription
}

// SubscribeFunc admits viewer, or refuses with an *httpapi.Problem.
type SubscribeFunc func(viewer *Viewer) (Subscription, error)

// AuthorizeFunc checks a WHEP request before its body is read. It refuses with an *httpapi.Problem.
type AuthorizeFunc func(request *http.Request) (SubscribeFunc, error)

// MountEgress serves a WHEP endpoint at path and its sessions below it.
//
// The first video section of an offer receives the active speaker, and each further one a thumbnail.
// Each audio section receives one speaker at a time. So a standard player, which offers one of each,
// gets the active speaker and the loudest voice.
func (gateway *Gateway) MountEgress(mux *http.ServeMux, path string, authorize AuthorizeFunc) {
	createSession := func(writer http.ResponseWriter, request *http.Request) (*session, *sdp.SessionDescription, error) {
		subscribe, err := authorize(request)
		if err != nil {
			return nil, nil, err
		}
		offer, err := readOffer(writer, request, offerRules{maxAudioCount: maxAudioTrackCount, maxVideoCount: 1 + media.MaxThumbnailCount})
		if err != nil {
			return nil, nil, err
		}
		return gateway.startViewer(request, offer, subscribe)
	}
	(&endpoint{gateway: gateway, path: path, profile: "urn:ietf:params:whep", createSession: createSession}).mountHandlers(mux)
}

func (gateway *Gateway) startViewer(request *http.Request, offer *offer, subscribe SubscribeFunc) (*session, *sdp.SessionDescription, error) {
	// Admission comes first, so a refusal costs no peer connection.
	viewer := newViewer(gateway.config.ReadClock)
	if text := request.URL.Query().Get("outage_ms"); text != "" {
		milliseconds, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, nil, httpapi.NewProblem(http.StatusBadRequest, "outage_ms is %q, expected an unsigned 32-bit integer", text)
		}
		viewer.OutageStartTime = viewer.readClock().Add(-time.Duration(milliseconds) * time.Millisecond)
	}
	subscription, err := subscribe(viewer)
	if err != nil {
		return nil, nil, err
	}
	session, err := gateway.openSession(request, offer, false)
	if err != nil {
		subscription.Cancel()
		return nil, nil, err
	}
	var audioTracks, videoTracks []*outputTrack
	answer, err := session.createAnswer(request.Context(), offer, func() (err error) {
		// Separate streams keep late video from delaying audio. A standard player expects one stream.
		isStandardPlayer := offer.audioCount <= 1 && offer.videoCount <= 1
		if audioTracks, err = addTracks(session, opusCodec, "audio", offer.audioCount, isStandardPlayer); err == nil {
			videoTracks, err = addTracks(session, h264Codec, "video", offer.videoCount, isStandardPlayer)
		}
		return err
	})
	if err != nil {
		session.close()
		subscription.Cancel()
		return nil, nil, err
	}
	go viewer.sendFrames(session, subscription, audioTracks, videoTracks)
	return session, answer, nil
}

func addTracks(session *session, codec webrtc.RTPCodecCapability, prefix string, count int, isOneStream bool) ([]*outputTrack, error) {
	tracks := make([]*outputTrack, count)
	for index := range tracks {
		trackID := fmt.Sprintf("%s-%d", prefix, index)
		streamID := trackID
		if isOneStream {
			streamID = "meeting"
		}
		local, err := webrtc.NewTrackLocalStaticRTP(codec, trackID, streamID)
		if err != nil {
			return nil, err
		}
		sender, err := session.connection.AddTrack(local)
		if err != nil {
			return nil, err
		}
		tracks[index] = &outputTrack{local: local, sender: sender, ssrc: uint32(sender.GetParameters().Encodings[0].SSRC)}
	}
	return tracks, nil
}
