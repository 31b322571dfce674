package gateway

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/interceptor/pkg/report"
	"github.com/pion/sdp/v3"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/httpapi"
)

const (
	// senderReportInterval keeps the reports of a viewer's eight tracks under 400 bytes a second.
	senderReportInterval = 2 * time.Second

	playoutDelayURI = "http://www.webrtc.org/experiments/rtp-hdrext/playout-delay"
)

var (
	opusCodec = webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: 48_000, Channels: 2, SDPFmtpLine: "minptime=10;useinbandfec=1"}
	// h264Codec is Constrained Baseline. Feedback omits transport-cc, so a publisher follows REMB and
	// does not mistake a busy processor for a congested link.
	h264Codec = webrtc.RTPCodecCapability{
		MimeType: webrtc.MimeTypeH264, ClockRate: 90_000, SDPFmtpLine: "level-asymmetry-allowed=1;packetization-mode=1;profile-level-id=42e01f",
		RTCPFeedback: []webrtc.RTCPFeedback{{Type: webrtc.TypeRTCPFBNACK}, {Type: webrtc.TypeRTCPFBNACK, Parameter: "pli"}, {Type: webrtc.TypeRTCPFBGoogREMB}},
	}
)

func (session *session) buildAPI(settings webrtc.SettingEngine, isPublisher bool) (*webrtc.API, error) {
	const opusPayloadType, h264PayloadType = 111, 102
	engine, interceptors := &webrtc.MediaEngine{}, &interceptor.Registry{}
	if err := engine.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: opusCodec, PayloadType: opusPayloadType}, webrtc.RTPCodecTypeAudio); err != nil {
		return nil, err
	}
	if err := engine.RegisterCodec(webrtc.RTPCodecParameters{RTPCodecCapability: h264Codec, PayloadType: h264PayloadType}, webrtc.RTPCodecTypeVideo); err != nil {
		return nil, err
	}
	var reports interceptor.Factory
	var extensions map[string]webrtc.RTPCodecType
	var err error
	if isPublisher {
		reports, err = report.NewReceiverInterceptor(report.WithReceiverLoggerFactory(settings.LoggerFactory))
		extensions = map[string]webrtc.RTPCodecType{
			sdp.AudioLevelURI: webrtc.RTPCodecTypeAudio, sdp.SDESMidURI: webrtc.RTPCodecTypeVideo, sdp.SDESRTPStreamIDURI: webrtc.RTPCodecTypeVideo,
		}
	} else {
		reports, err = report.NewSenderInterceptor(report.SenderInterval(senderReportInterval), report.WithSenderLoggerFactory(settings.LoggerFactory))
		extensions = map[string]webrtc.RTPCodecType{sdp.AudioLevelURI: webrtc.RTPCodecTypeAudio, playoutDelayURI: webrtc.RTPCodecTypeVideo}
	}
	if err != nil {
		return nil, err
	}
	if !session.isNACKOnly {
		interceptors.Add(reports)
	}
	if !isPublisher {
		if err := registerTransportFeedback(engine); err != nil {
			return nil, err
		}
	}
	for uri, kind := range extensions {
		if err := engine.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: uri}, kind); err != nil {
			return nil, err
		}
	}
	network, err := stdnet.NewNet() // It lists the interfaces, so each session needs a new one.
	if err != nil {
		return nil, err
	}
	// The source address of a check can be forged, and an ICE lite agent would send media there. A full
	// agent first needs the answer to a check of its own. A publisher receives no media.
	settings.SetLite(isPublisher)
	session.watchCandidatePairs(&settings)
	if settings.SetNet(sessionNetwork{network, session}); !isPublisher {
		session.limitInboundState(&settings)
	}
	return webrtc.NewAPI(webrtc.WithMediaEngine(engine), webrtc.WithInterceptorRegistry(interceptors), webrtc.WithSettingEngine(settings)), nil
}

// registerTransportFeedback negotiates what a downlinkProbe needs, for the codecs that engine has.
func registerTransportFeedback(engine *webrtc.MediaEngine) error {
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo} {
		engine.RegisterFeedback(webrtc.RTCPFeedback{Type: webrtc.TypeRTCPFBTransportCC}, kind)
		if err := engine.RegisterHeaderExtension(webrtc.RTPHeaderExtensionCapability{URI: sdp.TransportCCURI}, kind); err != nil {
			return err
		}
	}
	return nil
}

// createAnswer applies offer, calls addTracks unless it is nil, and returns the answer with all
// candidates.
func (session *session) createAnswer(ctx context.Context, offer *offer, addTracks func() error) (*sdp.SessionDescription, error) {
	connection := session.connection
	if err := connection.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeOffer, SDP: offer.text}); err != nil {
		return nil, httpapi.NewProblem(http.StatusBadRequest, "the SDP offer is invalid: %v", err)
	}
	if addTracks != nil {
		if err := addTracks(); err != nil {
			return nil, fmt.Errorf("add tracks: %w", err)
		}
	}
	gathered := webrtc.GatheringCompletePromise(connection)
	answer, err := connection.CreateAnswer(nil)
	if err == nil {
		err = connection.SetLocalDescription(answer)
	}
	if err != nil {
		return nil, httpapi.NewProblem(http.StatusUnprocessableEntity, "the SDP offer cannot be answered: %v", err)
	}
	select {
	case <-gathered:
	case <-session.closed:
		return nil, httpapi.NewProblem(http.StatusConflict, "the session ended before its answer was ready")
	case <-ctx.Done():
		return nil, fmt.Errorf("gather ICE candidates: %w", ctx.Err())
	}
	var description sdp.SessionDescription
	if err := description.UnmarshalString(connection.LocalDescription().SDP); err != nil {
		return nil, fmt.Errorf("parse the SDP answer: %w", err)
	}
	session.gateway.addresses.addSession(session, findTransportAttribute(&description, "ice-ufrag"), offer.ufrag, offer.password)
	return &description, completeAnswer(&description, offer, session.isPublisher)
}

func findExtensionID(parameters webrtc.RTPParameters, uri string) uint8 {
	for _, extension := range parameters.HeaderExtensions {
		if extension.URI == uri {
			return uint8(extension.ID)
		}
	}
	return 0
}
