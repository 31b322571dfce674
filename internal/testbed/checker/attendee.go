package checker

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/plan"
)

// maxClockError is how far the clocks of two workers may differ before a frame counts as played
// before its capture.
const maxClockError = 100 * time.Millisecond

// finalDuration is long enough for an attendee to send more to its primary server than to its backup.
const finalDuration = 5 * time.Second

// attendeeRecord is what a Summary keeps of one stay.
type attendeeRecord struct {
	Host Host
	Site int
	// Language is the last one selected.
	Language     media.Language
	Stay         Period
	Misbehaviors []Period
	// FirstAudio and FirstPicture are the times of the first playout, or plan.Never.
	FirstAudio, FirstPicture time.Duration
	// LastCapture is the latest capture time of a played frame, or 0.
	LastCapture time.Duration
	// The counts cover the measured time. Those of video leave out the startup slots.
	MainOwed, PictureOnTime                                   int64
	AudioOwed, AudioOnTime, QualityChangeCount, ReceivedBytes int64
	// AudioLoss covers the measured time. EventAudioLosses is indexed by event, and may be shorter.
	AudioLoss        audioLoss
	EventAudioLosses []audioLoss
	// StartupMain and StartupThumbnails hold the video slots from 2 s after the start until every stream
	// has had a key frame. Only the speakers' logs tell from which slot video is owed.
	StartupMain       []mainOutcome
	StartupThumbnails []thumbnailOutcome
	// FinalPacketCounts has the packets sent to each server in the last finalDuration of the measured time.
	FinalPacketCounts [deployment.MaxServersPerRegion]int32
	// The evaluation counts the measured slots of StartupMain here.
	startupMainOwed, startupPictureOnTime int64
}

func (record *attendeeRecord) getGroupKey() groupKey {
	return groupKey{Region: record.Host.Region, Class: record.Host.Class, Language: record.Language}
}

// playoutPosition is the player's state for one speaker and kind.
type playoutPosition struct {
	epoch media.Epoch
	// nextCounter follows the last chunk played or skipped.
	nextCounter uint32
	hasPlayed   bool
	channels    media.ChannelSet
}

// Attendee is the media.Player of one attendee.
type Attendee struct {
	// TakeLinkStalls, if not nil, returns the stalls of the attendee's link that have started by now and that it has not returned before.
	TakeLinkStalls func(now time.Duration) []Period

	shard  *Shard
	sums   *group
	record attendeeRecord
	// positions is indexed by speaker ID - 1 and kind.
	positions [][media.KindCount]playoutPosition
	window    slotWindow
	screen    screen
	listening listening
	ownStalls ownStalls
	// rewind is nil without Config.HasRewinds.
	rewind *rewindState
	// primary and lastContact are known only from decoded packets.
	primary     primaryHistory
	lastContact serverContact
	// owedFrom is the earliest capture time that is owed, and plan.Never during an exemption.
	owedFrom time.Duration
	// audioGap is the length of the current run of slots with missed audio, and audioGapStart the capture time of its first.
	audioGap, audioGapStart time.Duration
	exemptionCount          int
	isMisbehaving           bool
	hasLeft                 bool
	// layout and nextStarvingSecond are known only from decoded packets.
	layout             stripe.Layout
	nextStarvingSecond int
}

// AddAttendee starts a stay now. site is plan.NoSite or identifies a site within the whole run.
func (shard *Shard) AddAttendee(host Host, site int) *Attendee {
	now := shard.getTime()
	attendee := &Attendee{
		shard: shard, sums: shard.getGroup(host), owedFrom: now + startDelay, lastContact: serverContact{now, homeRegion},
		record:    attendeeRecord{Host: host, Site: site, Stay: Period{now, plan.Never}, FirstAudio: plan.Never, FirstPicture: plan.Never},
		positions: make([][media.KindCount]playoutPosition, len(shard.meeting.phases)),
		window:    newSlotWindow(shard.meeting, host.Region, now),
	}
	if shard.meeting.config.HasRewinds {
		attendee.rewind = &rewindState{}
	}
	if previous := shard.attendees[host.Index]; previous != nil {
		previous.endStay(now)
	}
	shard.attendees[host.Index] = attendee
	return attendee
}

// ExcludeFromAudience is for an office relay, before its first frame. Nothing is owed or delivered to it, and its traffic still counts.
func (attendee *Attendee) ExcludeFromAudience() {
	attendee.BeginExemption()
	attendee.hasLeft = true
}

// NoteLeave ends the stay now. Later playout is still checked for violations.
func (attendee *Attendee) NoteLeave() { attendee.endStay(attendee.shard.getTime()) }

func (attendee *Attendee) endStay(now time.Duration) {
	if attendee.hasLeft {
		return
	}
	attendee.settleSlots(now)
	if attendee.rewind != nil {
		attendee.finishRewindRequest(now)
	}
	attendee.confirmServedFrames(!attendee.primary.isOverdue(now))
	attendee.hasLeft, attendee.record.Stay.End = true, now
	record := attendee.record
	attendee.shard.summary.Attendees = append(attendee.shard.summary.Attendees, &record)
}

// BeginExemption reports that the attendee is paused: nothing is owed until 2 s after the matching
// EndExemption. Exemptions may overlap.
func (attendee *Attendee) BeginExemption() {
	attendee.settleSlots(attendee.shard.getTime())
	if decoder := attendee.shard.decoder; decoder != nil && decoder.leases[attendee.record.Host.Index] != nil {
		decoder.leases[attendee.record.Host.Index].closeAllStripes()
	}
	attendee.exemptionCount++
	attendee.owedFrom = plan.Never
}

// EndExemption ends what one BeginExemption began.
func (attendee *Attendee) EndExemption() {
	now := attendee.shard.getTime()
	attendee.settleSlots(now)
	if attendee.exemptionCount--; attendee.exemptionCount == 0 {
		attendee.owedFrom = now + startDelay
	}
}

// SetMisbehaving begins or ends the exemption of a misbehaving attendee.
func (attendee *Attendee) SetMisbehaving(isMisbehaving bool) {
	if isMisbehaving == attendee.isMisbehaving {
		return
	}
	record, now := &attendee.record, attendee.shard.getTime()
	if attendee.isMisbehaving = isMisbehaving; isMisbehaving {
		record.Misbehaviors = append(record.Misbehaviors, Period{now, plan.Never})
		attendee.BeginExemption()
	} else {
		record.Misbehaviors[len(record.Misbehaviors)-1].End = now
		attendee.EndExemption()
	}
}

// NoteUplinkQueueDelay records how long one packet waited in the attendee's uplink.
func (attendee *Attendee) NoteUplinkQueueDelay(delay time.Duration) {
	if attendee.shard.meeting.measured.containsTime(attendee.shard.getTime()) {
		attendee.sums.Histograms[uplinkQueueDelay].addSample(delay)
	}
}

// NotePacketToServer counts a packet that the attendee sends to the server at index of its region.
func (attendee *Attendee) NotePacketToServer(index int) {
	if end := attendee.shard.meeting.measured.End; (Period{end - finalDuration, end}).containsTime(attendee.shard.getTime()) {
		attendee.record.FinalPacketCounts[index]++
	}
}

// NoteBytesReceived counts a packet that crossed the attendee's downlink.
func (attendee *Attendee) NoteBytesReceived(wireBytes int) {
	if attendee.record.Site != plan.NoSite && attendee.shard.meeting.measured.containsTime(attendee.shard.getTime()) {
		attendee.record.ReceivedBytes += int64(wireBytes)
	}
}

// PlayFrame implements media.Player.
func (attendee *Attendee) PlayFrame(_ clock.Instant, frame *media.PlayedFrame) {
	shard := attendee.shard
	now := shard.getTime()
	if !shard.meeting.isKnownStream(frame.Stream) || len(frame.Payloads) == 0 {
		attendee.addViolation(WrongChunk, now, "played %d chunks of %v, expected at least 1 of a speaker of the meeting", len(frame.Payloads), frame.Stream)
		return
	}
	if frame.Skip != (media.Skip{}) {
		attendee.SkipChunks(0, frame.Skip)
	}
	position := &attendee.positions[frame.Stream.Speaker-1][frame.Stream.Kind]
	isInOrder := attendee.advancePosition(now, position, frame)
	verified := shard.verifyFrame(frame)
	if verified == nil || verified.captureTime > now+maxClockError {
		attendee.addViolation(WrongChunk, now, "played %v from counter %d with a payload that the speaker did not send", frame.Stream, frame.FirstCounter)
		return
	}
	attendee.checkLanguage(now, frame)
	if frame.RewindRate != 0 {
		attendee.noteRewoundFrame(now, verified, frame, isInOrder)
		return
	}
	attendee.noteLiveFrame(now, verified, frame.Channels)
	if delay := now - verified.captureTime; frame.Stream.Kind == media.Audio && delay > PlayDeadline {
		attendee.addViolation(LateAudio, now, "played %v counter %d %v after capture, expected at most %v", frame.Stream, frame.FirstCounter, delay, PlayDeadline)
	}
	attendee.noteAiredFrame(verified, frame.Channels)
	if !isInOrder || attendee.hasLeft {
		return
	}
	var isShown, isQualityChange bool
	if frame.Stream.Kind != media.Audio {
		isShown, isQualityChange = attendee.screen.showFrame(verified, frame.Channels, shard.meeting.scenario.Media.ThumbnailCount)
	}
	if isQualityChange && shard.meeting.measured.containsTime(now) {
		attendee.record.QualityChangeCount++
	}
	attendee.countFrame(now, verified, isShown)
}

func (attendee *Attendee) advancePosition(now time.Duration, position *playoutPosition, frame *media.PlayedFrame) (isInOrder bool) {
	switch {
	case !position.hasPlayed || frame.Stream.Epoch > position.epoch:
		*position = playoutPosition{epoch: frame.Stream.Epoch, hasPlayed: true}
	case frame.Stream.Epoch < position.epoch || frame.FirstCounter < position.nextCounter:
		attendee.addViolation(Order, now, "played %v counter %d, expected at least epoch %016x counter %d", frame.Stream, frame.FirstCounter, uint64(position.epoch), position.nextCounter)
		return false
	case frame.FirstCounter > position.nextCounter:
		attendee.addViolation(UnreportedGap, now, "played %v counter %d, expected counter %d or a skip", frame.Stream, frame.FirstCounter, position.nextCounter)
	}
	position.nextCounter, position.channels = frame.FirstCounter+uint32(len(frame.Payloads)), frame.Channels
	return true
}

// SkipChunks checks the gap before a frame. A skip before the first played frame of an epoch has no effect.
func (attendee *Attendee) SkipChunks(_ clock.Instant, skip media.Skip) {
	if !attendee.shard.meeting.isKnownStream(skip.Stream) {
		return
	}
	position := &attendee.positions[skip.Stream.Speaker-1][skip.Stream.Kind]
	if !position.hasPlayed || skip.Stream.Epoch != position.epoch {
		return
	}
	if skip.FirstCounter != position.nextCounter || skip.EndCounter < skip.FirstCounter {
		violation := Order
		if skip.FirstCounter > position.nextCounter {
			violation = UnreportedGap
		}
		attendee.addViolation(violation, attendee.shard.getTime(), "skipped %v from counter %d to %d, expected a skip from counter %d", skip.Stream, skip.FirstCounter, skip.EndCounter, position.nextCounter)
	}
	if skip.Stream.Kind == media.Audio {
		attendee.shard.getCurrentSecond(attendee.record.Host)[audioSkips]++
	}
	position.nextCounter = max(position.nextCounter, skip.EndCounter)
}

// NoteAudioArrival implements media.Player.
func (attendee *Attendee) NoteAudioArrival(_ clock.Instant, stream media.StreamID, counter uint32) {
	now := attendee.shard.getTime()
	if now >= attendee.owedFrom && !attendee.hasLeft && stream.Kind == media.Audio && attendee.shard.meeting.isKnownStream(stream) {
		attendee.shard.addArrival(now, attendee.record.getGroupKey(), stream, counter)
	}
}

// SetReducedQuality implements media.Player.
func (attendee *Attendee) SetReducedQuality(_ clock.Instant, isReduced bool) {
	attendee.screen.prefersFallback = isReduced
}

func (attendee *Attendee) addViolation(violation Violation, now time.Duration, format string, arguments ...any) {
	attendee.shard.summary.Violations.addViolation(violation, now, attendee.record.Host, format, arguments...)
}
