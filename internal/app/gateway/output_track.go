package gateway

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"example.com/meshrelay/internal/base/clock"
)

const (
	// historyLength is a power of two that holds a 300 kB frame.
	historyLength = 256
	// Retransmissions are limited to 1/repairDivisor of the payload sent, which a server has charged to
	// its egress budget in advance. packetOverheadBytes is RTP, SRTP, UDP and IPv6.
	repairDivisor       = 16
	maxRepairBytes      = 64 << 10
	packetOverheadBytes = 88
	// pictureLossWindow is below libwebrtc's timeout for a frame, which is 3 s.
	pictureLossWindow = 2 * time.Second
)

// A playout-delay extension bounds a browser's video buffer with two 12-bit values in units of 10 ms. A
// browser does not align separate streams, so the range matches the least delay of its audio buffer, and
// over a network also what jitter adds to that (journal/decisions/webrtc-gateway.md).
var (
	localPlayoutDelay  = []byte{0x00, 0x20, 0x02} // 20 ms.
	remotePlayoutDelay = []byte{0x00, 0x30, 0x08} // 30 to 80 ms.
)

type sentPacket struct {
	*rtp.Packet
	pacingLevel uint8
}

// outputTrack sends one track's packets and answers its NACK messages.
type outputTrack struct {
	local               *webrtc.TrackLocalStaticRTP
	sender              *webrtc.RTPSender
	ssrc                uint32
	path                *viewerPath
	playoutDelayID      uint8
	audioLevelID        uint8
	transportSequenceID uint8
	playoutDelay        []byte
	audioLoss           audioLossMeter
	// requestKeyFrame tells the writer that the viewer's decoder has lost its picture.
	requestKeyFrame func()
	// deadline is the clock.Instant at which the audio packet that is being written expires, or 0.
	deadline atomic.Int64

	mutex sync.Mutex
	// history is nil for audio, which is never retransmitted.
	history     []sentPacket
	repairBytes int
	// frameTime is when the last frame was sent, and lossReportTime when the last PLI message arrived.
	frameTime, lossReportTime time.Time
}

func (track *outputTrack) enableVideoFeatures(isViewerLocal bool, requestKeyFrame func()) {
	track.requestKeyFrame = requestKeyFrame
	if track.playoutDelay = remotePlayoutDelay; isViewerLocal {
		track.playoutDelay = localPlayoutDelay
	}
	track.history = make([]sentPacket, historyLength)
	track.playoutDelayID = findExtensionID(track.sender.GetParameters().RTPParameters, playoutDelayURI)
}

func (track *outputTrack) sendAudio(packet *rtp.Packet, level uint8, deadline clock.Instant) {
	if track.audioLevelID != 0 {
		_ = packet.SetExtension(track.audioLevelID, []byte{level}) // Without it a page marks the speaker as talking.
	}
	track.audioLoss.notePacket(packet.SequenceNumber)
	track.deadline.Store(int64(deadline))
	defer track.deadline.Store(0)
	track.writePacket(packet)
}

func (track *outputTrack) sendVideo(packet *rtp.Packet, pacingLevel uint8) {
	if track.playoutDelayID != 0 && packet.Marker {
		_ = packet.SetExtension(track.playoutDelayID, track.playoutDelay) // Without it the browser selects the delay.
	}
	track.mutex.Lock()
	track.history[packet.SequenceNumber%historyLength] = sentPacket{packet, pacingLevel}
	track.repairBytes = min(track.repairBytes+len(packet.Payload)/repairDivisor, maxRepairBytes)
	if packet.Marker {
		track.frameTime = time.Now()
	}
	track.mutex.Unlock()
	track.writePacket(packet)
}

func (track *outputTrack) writePacket(packet *rtp.Packet) {
	if track.transportSequenceID != 0 {
		packet = track.path.probe.numberPacket(track.path.readClock(), packet, track.transportSequenceID)
	}
	_ = track.local.WriteRTP(packet) // A failed connection closes the session.
}

func (track *outputTrack) resendPackets(now clock.Instant, pairs []rtcp.NackPair) {
	for _, pair := range pairs {
		for _, sequence := range pair.PacketList() {
			track.resendPacket(now, sequence)
		}
	}
}

func (track *outputTrack) resendPacket(now clock.Instant, sequence uint16) {
	track.mutex.Lock()
	packet := track.history[sequence%historyLength]
	isKnown := packet.Packet != nil && packet.SequenceNumber == sequence
	isAllowed := isKnown && track.repairBytes >= len(packet.Payload)+packetOverheadBytes
	if isAllowed {
		track.repairBytes -= len(packet.Payload) + packetOverheadBytes
	}
	track.mutex.Unlock()
	if isAllowed {
		_ = track.local.WriteRTP(packet.Packet) // A failed connection closes the session.
		return
	}
	track.requestKeyFrame()
	if isKnown {
		track.path.noteUnrepairedLoss(now, packet.pacingLevel)
	}
}

// handlePictureLoss ignores the PLI message that libwebrtc sends after every 3 s without a frame. A decoder
// that has lost its picture reports that soon after a frame, or repeats its report.
func (track *outputTrack) handlePictureLoss() {
	track.mutex.Lock()
	defer track.mutex.Unlock()
	if min(time.Since(track.frameTime), time.Since(track.lossReportTime)) < pictureLossWindow {
		track.requestKeyFrame()
	}
	track.lossReportTime = time.Now()
}

func (track *outputTrack) countAudioLoss(report *rtcp.ReceiverReport) {
	for _, block := range report.Reports {
		if block.SSRC == track.ssrc && track.history == nil {
			track.audioLoss.handleReport(block)
		}
	}
}

// readFeedback handles RTCP until the session ends. Key frame requests stop here: speakers send a key
// frame every 2 s, whatever the size of the audience. detector may be nil.
func (track *outputTrack) readFeedback(session *session, detector *congestionDetector) {
	ssrc := track.ssrc
	for {
		packets, _, err := track.sender.ReadRTCP()
		if isEndOfStream(session, err) {
			return
		}
		for _, packet := range packets {
			switch feedback := packet.(type) {
			case *rtcp.TransportLayerNack:
				if feedback.MediaSSRC == ssrc && track.history != nil {
					track.resendPackets(session.gateway.config.ReadClock(), feedback.Nacks)
				}
			case *rtcp.PictureLossIndication:
				if feedback.MediaSSRC == ssrc && track.history != nil {
					track.handlePictureLoss()
				}
			case *rtcp.TransportLayerCC:
				track.path.probe.handleFeedback(feedback)
			case *rtcp.ReceiverReport:
				track.countAudioLoss(feedback)
				if detector != nil {
					detector.handleReport(feedback, ssrc)
				}
			}
		}
	}
}
