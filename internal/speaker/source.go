package speaker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

// replacedVideoTimeout is how long a replaced source's video stays selectable, since the new source may have none.
const replacedVideoTimeout = 2 * time.Second

// SetSourceConnected tells whether a page or an encoder is there to publish. A new source takes the speaker ID over from any
// other program. Without a source the video ends at once, where a silent source, such as a still screen, keeps it selectable.
func (speaker *Speaker) SetSourceConnected(now clock.Instant, isConnected bool) {
	speaker.isIdle, speaker.nextPingTime = !isConnected, now
	if isConnected {
		speaker.skipDelayedFrames()
	}
	for _, kind := range videoKinds {
		if stream := &speaker.streams[kind]; stream.frameTime != 0 {
			stream.frameTime = min(stream.frameTime, now.Add(replacedVideoTimeout-idleStreamTimeout))
		}
	}
	switch {
	case !isConnected:
		for kind := range speaker.streams {
			speaker.streams[kind].frameTime = 0
		}
	case speaker.isSuperseded:
		// Frames wait until a server has confirmed the new epoch, as at the start.
		speaker.isSuperseded, speaker.isAnnounced = false, false
		speaker.startEpoch(now)
	}
}

// SetEncoderConnected is SetSourceConnected for a source whose frames pass a gateway, which can hold even its first ones for long.
func (speaker *Speaker) SetEncoderConnected(now clock.Instant, isConnected bool) {
	speaker.streams[media.Audio].isFromEncoder = true
	speaker.SetSourceConnected(now, isConnected)
}

// SetUnconvertedTime tells since when an encoder has been sending media of which no frame has left its conversion, or clock.Never.
// Unlike a connected source it takes the speaker ID from no other program, since its stream can still be refused.
func (speaker *Speaker) SetUnconvertedTime(connectTime clock.Instant) {
	speaker.unconvertedTime = connectTime
}

// isStandingBy is true for a program that has had no source, and whose speaker ID another program has used. It takes no
// epoch, since that would end the other's.
func (speaker *Speaker) isStandingBy() bool {
	return speaker.isMonitor || speaker.isIdle && speaker.epoch == 0 && speaker.highestEpoch != 0
}
