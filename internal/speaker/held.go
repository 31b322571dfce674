package speaker

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/spool"
)

// An epoch's generation comes from a server, so the first frames are held in memory until one answers. If none does, they go
// to the spool in an offline epoch. That has generation 0, so it supersedes no program, and it is never sent live. It ends
// once a server has a reading of its clock, with which an export places it like any other.
// Held frames are also written ahead in a provisional offline epoch, which only the start after a crash sends.

// maxHoldDuration covers a start over the TCP fallback.
const maxHoldDuration = 2500 * time.Millisecond

// provisionalEpoch numbers the first frameCount held frames on the disk. epoch is 0 before the first write.
type provisionalEpoch struct {
	epoch        media.Epoch
	nextCounters [media.KindCount]uint32
	frameCount   int
	// writeTime is when the other held frames are written.
	writeTime clock.Instant
}

// writeHeldFrames writes the held frames ahead once they are due.
func (speaker *Speaker) writeHeldFrames(now clock.Instant) {
	state := &speaker.provisional
	if state.frameCount == len(speaker.heldFrames) || now < state.writeTime {
		return
	}
	if state.epoch == 0 {
		state.epoch = speaker.spool.GetProvisionalEpoch()
	}
	var chunks []media.Chunk
	for _, frame := range speaker.heldFrames[state.frameCount:] {
		id, counter := media.StreamID{Epoch: state.epoch, Speaker: speaker.id, Kind: frame.Kind}, &state.nextCounters[frame.Kind]
		chunks = append(chunks, frame.buildChunks(id, *counter, speaker.limitGuestMark(speaker.stage.getFrameMark(&frame.Frame)))...)
		if observer, isObserved := speaker.config.Observer.(ProvisionalObserver); isObserved {
			observer.NoteProvisionalFrame(now, id, *counter, &frame.Frame, frame.bodies)
		}
		*counter += uint32(len(frame.bodies))
	}
	state.frameCount = len(speaker.heldFrames)
	speaker.spool.WriteProvisionalChunks(chunks)
}

// limitGuestMark keeps a guest backstage until a server has had an epoch of theirs, in this start or an earlier one. A guest whom the control
// log does not name then has no on-air media, so an export need not wait for them.
func (speaker *Speaker) limitGuestMark(mark media.Mark) media.Mark {
	if speaker.isGuest && speaker.highestEpoch == 0 && !speaker.epochLinks.log.HadOnlineEpoch() {
		return max(mark, media.Backstage)
	}
	return mark
}

func (speaker *Speaker) holdFrame(now clock.Instant, frame splitFrame) {
	if state := &speaker.provisional; state.frameCount == len(speaker.heldFrames) {
		state.writeTime = now.Add(spool.WriteInterval)
	}
	frame.Payload = slices.Clone(frame.Payload)
	speaker.heldFrames = append(speaker.heldFrames, frame)
	speaker.heldBytes += len(frame.Payload)
	speaker.limitHeldFrames(now)
}

func (speaker *Speaker) limitHeldFrames(now clock.Instant) {
	if len(speaker.heldFrames) > 0 && speaker.getState() != Refused &&
		(speaker.heldBytes > spool.MaxProvisionalBytes || now.Sub(speaker.heldFrames[0].GetLiveTime()) > maxHoldDuration) {
		speaker.spoolHeldFrames(now)
	}
}

func (speaker *Speaker) createOfflineEpoch() media.Epoch {
	return media.NewEpoch(0, max(speaker.env.Random.Uint32(), 1))
}

// spoolHeldFrames numbers the held frames although no server has confirmed an epoch.
func (speaker *Speaker) spoolHeldFrames(now clock.Instant) {
	if speaker.epoch == 0 {
		speaker.offlineEpoch = speaker.createOfflineEpoch()
		speaker.env.Logger.Warn("no server has admitted the speaker; its media goes to the spool", "epoch", uint64(speaker.offlineEpoch))
		for kind := range speaker.streams {
			speaker.streams[kind].nextCounter = 0
		}
	}
	speaker.releaseHeldFrames(now)
}

// releaseHeldFrames numbers the held frames. They wait for a server to confirm the epoch, since that server has the
// clock reading without which an export could place no command among them.
func (speaker *Speaker) releaseHeldFrames(now clock.Instant) {
	speaker.isAnnounced = speaker.epoch != 0
	withdrawnEpoch := speaker.provisional.epoch
	speaker.spool.ReplaceProvisionalChunks(now, func() {
		for _, frame := range speaker.heldFrames {
			speaker.numberFrame(now, frame, speaker.isAnnounced && now.Sub(frame.GetLiveTime()) <= maxLiveAge)
		}
	}, func() {
		if observer, isObserved := speaker.config.Observer.(ProvisionalObserver); isObserved && withdrawnEpoch != 0 {
			observer.NoteEpochWithdrawn(withdrawnEpoch)
		}
	})
	speaker.heldFrames, speaker.heldBytes, speaker.provisional = nil, 0, provisionalEpoch{}
}

// canStartFirstEpoch reports whether the generation is known, and the forwarder has a clock reading of any offline epoch.
func (speaker *Speaker) canStartFirstEpoch(now clock.Instant) bool {
	forwarder := speaker.forwarder
	if speaker.epoch != 0 || forwarder == nil || now < speaker.epochTime || speaker.isStandingBy() || speaker.isSuperseded {
		return false
	}
	return speaker.offlineEpoch == 0 || forwarder.offlinePingTime != 0 && forwarder.acknowledgedTime.Sub(forwarder.offlinePingTime) >= epochDelay
}

// awaitsKeyFrame reports whether the offline epoch lasts until the next key frame, so that the recorded picture has no gap.
func (speaker *Speaker) awaitsKeyFrame(now clock.Instant) bool {
	return speaker.offlineEpoch != 0 && speaker.streams[media.MainVideo].isActive(now) &&
		now.Sub(speaker.forwarder.offlinePingTime) < keyFrameInterval+responseTimeout
}

// selectPingEpoch returns the epoch of a ping to link. A server tells the generation only in answer to a ping without an epoch.
func (speaker *Speaker) selectPingEpoch(now clock.Instant, link *serverLink) media.Epoch {
	if _, isKnown := link.clock.GetOffset(now); !isKnown {
		return speaker.epoch
	}
	if speaker.offlineEpoch == 0 {
		return cmp.Or(speaker.epoch, speaker.epochLinks.standbyEpoch)
	}
	if link.offlinePingTime == 0 {
		link.offlinePingTime = now
	}
	return speaker.offlineEpoch
}
