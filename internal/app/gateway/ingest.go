package gateway

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/sdp/v3"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// feedbackQueueLength bounds the RTCP packets that wait for the publisher's socket.
const feedbackQueueLength = 64

// repairPollInterval bounds a read of a track with a repair stream (RFC 4588), such as ffmpeg's. pion returns a retransmission only
// at the start of a read, so that of a paused video's last picture would wait for the next one.
const repairPollInterval = 20 * time.Millisecond

// IngestConfig is the input of NewIngest.
type IngestConfig struct {
	// Authorize returns an *httpapi.Problem unless the request may publish.
	Authorize func(request *http.Request) error
	// PublishFrame receives each frame, from one goroutine at a time. The payload is immutable.
	PublishFrame func(frame media.Frame)
	// SetSourceConnected, unless it is nil, gets true before each session's first frame, and false after the last session's last.
	SetSourceConnected func(isConnected bool)
	// GetOnAirStart and MainBitsPerSecond are those of rtpinput.Config.
	GetOnAirStart     func() clock.Instant
	MainBitsPerSecond int
}

// IngestStatus describes the current publisher.
type IngestStatus struct {
	// SessionID is the last element of the newest session's URL, or "" if that session has ended.
	SessionID   string
	IsConnected bool
	// IsPage is true if the speaker page has created that session.
	IsPage bool
	// Refusal tells why the newest publisher was refused, and Warnings what degrades its media.
	Refusal  string
	Warnings []string
	// WarningSet is the same for producers.
	WarningSet media.Warnings
	// IsDrained is true if every frame that has arrived is published.
	IsDrained bool
	// OldestHeldTime is the earliest capture time of a frame that is delayed and not published yet, or clock.Never.
	OldestHeldTime clock.Instant
	Statistics     rtpinput.Statistics
}

// Ingest is the WHIP endpoint of one speaker. A new session replaces the previous one, so a restarted
// encoder does not wait for a timeout. It replaces a connected one only when it has connected itself.
type Ingest struct {
	gateway *Gateway
	config  IngestConfig
	// The requests are separate from mutex, because their caller may run inside PublishFrame.
	keyFrameRequests, restartRequests [media.KindCount]atomic.Bool
	publisherCount                    atomic.Uint64

	mutex    sync.Mutex
	receiver *rtpinput.Receiver
	session  *session
	// startedNumber is the publisherNumber of the last session that became the current one.
	startedNumber uint64
	// pending is the newest WHIP session until it replaces session.
	pending  *session
	feedback chan rtcp.Packet
	refusal  string
	// refusalTime is when refusal was set.
	refusalTime clock.Instant
}

// NewIngest returns an endpoint without a publisher.
func (gateway *Gateway) NewIngest(config IngestConfig) *Ingest {
	ingest := &Ingest{gateway: gateway, config: config}
	ingest.receiver = rtpinput.NewReceiver(rtpinput.Config{
		PublishFrame:  config.PublishFrame,
		GetOnAirStart: config.GetOnAirStart,
		StartTime:     gateway.config.ReadClock(),
		SendFeedback: func(packet rtcp.Packet) {
			select {
			case ingest.feedback <- packet:
			default: // Every kind of feedback is repeated or expires.
			}
		},
		MainBitsPerSecond: config.MainBitsPerSecond,
	})
	return ingest
}

// Mount serves the endpoint at path and its sessions below it.
func (ingest *Ingest) Mount(mux *http.ServeMux, path string) {
	(&endpoint{gateway: ingest.gateway, path: path, createSession: ingest.createSession}).mountHandlers(mux)
}

// RequestKeyFrame asks the publisher for a key frame of kind. It never blocks.
func (ingest *Ingest) RequestKeyFrame(kind media.Kind) { ingest.keyFrameRequests[kind].Store(true) }

// RestartRepetition returns a running repetition of kind to its key frame. It never blocks.
func (ingest *Ingest) RestartRepetition(kind media.Kind) { ingest.restartRequests[kind].Store(true) }

// GetStatus returns the current state.
func (ingest *Ingest) GetStatus() IngestStatus {
	ingest.mutex.Lock()
	defer ingest.mutex.Unlock()
	now := ingest.gateway.config.ReadClock()
	status := IngestStatus{Refusal: ingest.refusal, Statistics: ingest.receiver.GetStatistics(), IsDrained: !ingest.receiver.HasHeldFrames()}
	status.OldestHeldTime = ingest.receiver.GetOldestHeldTime()
	if session := ingest.session; session != nil && !isChannelClosed(session.closed) {
		status.SessionID, status.IsPage = session.id, session.isSameOrigin
		// After a pause, the ICE state remains disconnected until its next check, although packets are published.
		isReceiving := isChannelClosed(session.connected) && now.Sub(ingest.receiver.GetLastPacketTime()) < disconnectedTimeout
		status.IsConnected = session.isConnected() || isReceiving
		for _, warning := range ingest.receiver.ListWarnings(now) {
			status.Warnings, status.WarningSet = append(status.Warnings, warning.GetText(status.IsPage)), status.WarningSet|warning.Kind
		}
	} else if ingest.receiver.GetLastPacketTime() > ingest.refusalTime {
		status.Refusal = "" // Another publisher went on, so the refusal does not explain its end.
	} else if ingest.refusal != "" {
		status.WarningSet = media.RefusalWarning
	}
	return status
}

func (ingest *Ingest) createSession(writer http.ResponseWriter, request *http.Request) (*session, *sdp.SessionDescription, error) {
	if err := ingest.config.Authorize(request); err != nil {
		return nil, nil, err
	}
	isFile, err := ParseSourceParameter(request.URL.Query())
	if err != nil {
		ingest.NoteRefusal(err)
		return nil, nil, err
	}
	offer, err := readOffer(writer, request, offerRules{maxAudioCount: 1, maxVideoCount: 1, isPublisher: true})
	if err != nil {
		ingest.NoteRefusal(err)
		return nil, nil, err
	}
	session, err := ingest.gateway.openSession(request, offer, true)
	if err != nil {
		return nil, nil, err
	}
	publisher := rtpinput.Publisher{ParameterSets: offer.parameterSets, IsFile: isFile, HasAudio: offer.audioCount > 0, IsPage: session.isSameOrigin}
	session.connection.OnTrack(func(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
		ingest.replaceSession(session, publisher) // A track can overtake the report of the connection.
		ingest.readTrack(session, track, receiver)
	})
	answer, err := session.createAnswer(request.Context(), offer, nil)
	if err != nil {
		session.close()
		ingest.NoteRefusal(err)
		return nil, nil, err
	}
	ingest.drainPageSession()
	ingest.addSession(session, publisher)
	return session, answer, nil
}

// ParseSourceParameter reports whether the query of a publisher's URL declares a file.
func ParseSourceParameter(query url.Values) (isFile bool, err error) {
	switch source := query.Get("source"); strings.ToLower(source) {
	case "", "live":
		return false, nil
	case "file":
		return true, nil
	default:
		return false, httpapi.NewProblem(http.StatusBadRequest, `the URL parameter source is %.40q, expected "live" or "file"`, source)
	}
}

// drainPageSession gives the session that a page has left during a stall of this process the time to read its backlog.
func (ingest *Ingest) drainPageSession() {
	ingest.mutex.Lock()
	previous := ingest.session
	ingest.mutex.Unlock()
	if previous != nil && previous.isSameOrigin {
		select {
		case <-previous.closed:
		case <-time.After(drainDuration):
		}
	}
}

func (ingest *Ingest) addSession(session *session, publisher rtpinput.Publisher) {
	ingest.mutex.Lock()
	session.publisherNumber = ingest.publisherCount.Add(1)
	abandoned := ingest.pending
	ingest.pending = session
	isOccupied := ingest.session != nil && ingest.session.isConnected()
	ingest.mutex.Unlock()
	if abandoned != nil {
		abandoned.close()
	}
	if !isOccupied {
		ingest.replaceSession(session, publisher)
		return
	}
	go func() {
		select {
		case <-session.connected:
			ingest.replaceSession(session, publisher)
		case <-session.closed:
		}
	}()
}

// replaceSession makes session the current one if it is pending or local. It ends session if a later publisher has started.
func (ingest *Ingest) replaceSession(session *session, publisher rtpinput.Publisher) {
	feedback := make(chan rtcp.Packet, feedbackQueueLength)
	ingest.mutex.Lock()
	if ingest.pending == session {
		ingest.pending = nil
	} else if session.connection != nil {
		ingest.mutex.Unlock()
		return
	}
	if session.publisherNumber < ingest.startedNumber {
		ingest.mutex.Unlock()
		session.close()
		return
	}
	ingest.startedNumber = session.publisherNumber
	previous := ingest.session
	publisher.IsReplacement = previous != nil && !isChannelClosed(previous.closed)
	ingest.session, ingest.feedback, ingest.refusal = session, feedback, ""
	ingest.receiver.StartSession(ingest.gateway.config.ReadClock(), publisher)
	ingest.setSourceConnected(true)
	ingest.mutex.Unlock()
	if previous != nil {
		previous.close()
	}
	ingest.gateway.config.Logger.Info("publisher session started")
	go ingest.runTimers(session, feedback)
	if session.connection != nil && !session.isSameOrigin {
		go ingest.closeSessionAtEncoderExit(session)
	}
}

// NoteRefusal shows err to the speaker and the producers. It also logs it, because encoders such as ffmpeg do not show a response's body.
func (ingest *Ingest) NoteRefusal(err error) {
	ingest.gateway.config.Logger.Error("publisher refused", "reason", err)
	ingest.mutex.Lock()
	defer ingest.mutex.Unlock()
	ingest.refusal, ingest.refusalTime = err.Error(), ingest.gateway.config.ReadClock()
}

// callReceiver runs operation if session is the current one, and ends the session if it fails.
func (ingest *Ingest) callReceiver(session *session, operation func(now clock.Instant) error) {
	var err error
	ingest.mutex.Lock()
	if ingest.session == session {
		if err = operation(ingest.gateway.config.ReadClock()); err != nil {
			ingest.session = nil
		}
	}
	ingest.mutex.Unlock()
	if err != nil {
		ingest.NoteRefusal(err)
		session.close()
	}
}

func (ingest *Ingest) runTimers(session *session, feedback <-chan rtcp.Packet) {
	ticker := time.NewTicker(rtpinput.TimeoutInterval)
	defer ticker.Stop()
	logger := ingest.gateway.config.Logger
	var loggedWarnings []media.Warnings
	for {
		select {
		case <-session.closed:
			logger.Info("publisher session ended")
			for !ingest.publishHeldFrames() {
				<-ticker.C
			}
			return
		case packet := <-feedback:
			session.sendFeedback(packet)
		case <-ticker.C:
			if !session.isSameOrigin && session.acknowledger.takeDueReport() {
				_ = session.connection.WriteRTCP([]rtcp.Packet{&rtcp.ReceiverReport{}}) // It fails only once the session has ended.
			}
			ingest.callReceiver(session, func(now clock.Instant) error {
				for kind := range ingest.keyFrameRequests {
					if ingest.keyFrameRequests[kind].Swap(false) {
						ingest.receiver.RequestKeyFrame(now, media.Kind(kind))
					}
					if ingest.restartRequests[kind].Swap(false) {
						ingest.receiver.RestartRepetition(media.Kind(kind))
					}
				}
				loggedWarnings = logNewWarnings(logger, ingest.receiver.ListWarnings(now), loggedWarnings, session.isSameOrigin)
				return ingest.receiver.HandleTimeout(now)
			})
		}
	}
}

// logNewWarnings logs the warnings whose kind is not in previous, and returns the kinds of all.
func logNewWarnings(logger *slog.Logger, warnings []rtpinput.Warning, previous []media.Warnings, isPage bool) (current []media.Warnings) {
	for _, warning := range warnings {
		if !slices.Contains(previous, warning.Kind) {
			logger.Warn("the encoder's settings degrade the meeting", "reason", warning.GetText(isPage))
		}
		current = append(current, warning.Kind)
	}
	return current
}

// publishHeldFrames serves the frames of an ended session until none is left or a new session does that.
func (ingest *Ingest) publishHeldFrames() (isDone bool) {
	ingest.mutex.Lock()
	defer ingest.mutex.Unlock()
	ingest.receiver.PublishHeldFrames(ingest.gateway.config.ReadClock())
	if ingest.session != nil && !isChannelClosed(ingest.session.closed) {
		return true
	}
	if isDone = !ingest.receiver.HasHeldFrames(); isDone {
		ingest.setSourceConnected(false)
	}
	return isDone
}

// FlushHeldFrames is rtpinput.Receiver.FlushHeldFrames. All sessions must have ended.
func (ingest *Ingest) FlushHeldFrames() (isWhole bool) {
	ingest.mutex.Lock()
	defer ingest.mutex.Unlock()
	return ingest.receiver.FlushHeldFrames(ingest.gateway.config.ReadClock())
}

func (ingest *Ingest) setSourceConnected(isConnected bool) {
	if ingest.config.SetSourceConnected != nil {
		ingest.config.SetSourceConnected(isConnected)
	}
}

func (ingest *Ingest) readTrack(session *session, track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
	ingest.callReceiver(session, func(clock.Instant) error {
		if track.Kind() == webrtc.RTPCodecTypeVideo {
			return ingest.receiver.AddVideoTrack(uint32(track.SSRC()))
		}
		ingest.receiver.AddAudioTrack(uint32(track.SSRC()), findExtensionID(receiver.GetParameters(), sdp.AudioLevelURI))
		return nil
	})
	go ingest.readReports(session, track, receiver)
	for {
		if track.HasRTX() && !session.isSameOrigin {
			_ = track.SetReadDeadline(time.Now().Add(repairPollInterval)) // It fails only once the session has ended.
		}
		packet, _, err := track.ReadRTP()
		if err == nil {
			if packet.Marker || track.Kind() == webrtc.RTPCodecTypeAudio {
				session.acknowledger.noteFrameEnd()
			}
			ingest.callReceiver(session, func(now clock.Instant) error {
				if session.frameSocket.Load() != nil {
					return nil
				}
				return ingest.receiver.HandleQueuedPacket(now, packet, session.receiveTimes.takeSocketDelay(now, &packet.Header))
			})
		} else if isEndOfStream(session, err) {
			return
		}
	}
}

func (ingest *Ingest) readReports(session *session, track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
	for {
		var packets []rtcp.Packet
		var err error
		if track.RID() == "" {
			packets, _, err = receiver.ReadRTCP()
		} else {
			packets, _, err = receiver.ReadSimulcastRTCP(track.RID())
		}
		if isEndOfStream(session, err) {
			return
		}
		for _, packet := range packets {
			if report, isReport := packet.(*rtcp.SenderReport); isReport {
				ingest.callReceiver(session, func(now clock.Instant) error {
					ingest.receiver.HandleSenderReport(now, report)
					return nil
				})
			}
		}
	}
}

// isEndOfStream tells a closed stream from a malformed packet, after which reading goes on.
func isEndOfStream(session *session, err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) || isChannelClosed(session.closed)
}
