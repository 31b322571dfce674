package checker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/plan"
)

// The speaker and the attendee are of east, whose fallback region is west. Only one of the two regions has the move backstage.
func TestOffAirFrameIsJudgedByTheServersThatServeEachParticipant(t *testing.T) {
	const backstageTime = offAirTime + time.Second
	type testCase struct {
		informed, speakerServer, attendeeServer                checker.Host
		isSpeakerConnectedHome, isSpeakerTold, isPrimarySilent bool
		isLeak                                                 bool
		feedback                                               speakerwire.Feedback
		// sentHeaders has the session and the counter of each packet to east before the feedback.
		sentHeaders [][2]byte
	}
	east, west := eastServer, westServer
	for name, test := range map[string]testCase{
		"both use the region that lacks it":           {informed: east, speakerServer: west, attendeeServer: west},
		"both are at home, which lacks it":            {informed: west, speakerServer: east, attendeeServer: east},
		"the attendee has lost its server":            {informed: east, speakerServer: west, attendeeServer: east, isPrimarySilent: true},
		"a neighbor passes it to an attendee at home": {informed: east, speakerServer: west, attendeeServer: east, isLeak: true},
		"the speaker's server at home has it":         {informed: east, speakerServer: east, attendeeServer: west, isLeak: true},
		"the speaker has left a working region":       {informed: east, speakerServer: west, attendeeServer: west, isSpeakerConnectedHome: true, isLeak: true},
		"the speaker has been told":                   {informed: east, speakerServer: west, attendeeServer: west, isSpeakerTold: true, isLeak: true},
		"the attendee's fallback server has it":       {informed: west, speakerServer: east, attendeeServer: west, isLeak: true},
		"the speaker's fallback server has it":        {informed: west, speakerServer: west, attendeeServer: east, isLeak: true},
		"another program of the speaker has been told": {
			informed: east, speakerServer: west, attendeeServer: west, isSpeakerTold: true, feedback: speakerwire.Feedback{MinGeneration: 1},
		},
		"a closed session of the speaker has been told": {
			informed: east, speakerServer: west, attendeeServer: west, isSpeakerTold: true, feedback: speakerwire.Feedback{Receipts: speakerwire.Receipts{LargestCounter: 9}},
			sentHeaders: [][2]byte{{1, 9}, {2, 0}},
		},
		"the speaker has been told beside a second program": {
			informed: east, speakerServer: west, attendeeServer: west, isSpeakerTold: true, feedback: speakerwire.Feedback{Receipts: speakerwire.Receipts{LargestCounter: 9}},
			sentHeaders: [][2]byte{{1, 8}, {2, 0}, {1, 9}, {2, 1}}, isLeak: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := newPlan()
			run.Scenario.Regions[0].FallbackRegion = new(1)
			h := newCommandHistoryOfPlan(t, run, true)
			h.isPlayed = isOnAirOrAt(backstageTime)
			h.commands[offAirIndex].AppliedTimes[1-test.informed.Region] = plan.Never
			speaker, always := getSpeakerHost(0), checker.Period{End: run.End}
			h.shard.NoteAccessOutages(checker.AccessOutage{Period: always, Role: checker.RoleAttendee})
			if !test.isSpeakerConnectedHome {
				h.shard.NoteAccessOutages(checker.AccessOutage{Period: always, Role: checker.RoleSpeaker})
			}
			h.repeatTask(time.Second, run.End, time.Second/2, func() {
				h.sendMessages(h.viewer.host, test.attendeeServer, wire.Ping{IsToPrimary: true})
				if !test.isPrimarySilent || h.now < offAirTime {
					h.sendMessages(test.attendeeServer, h.viewer.host, wire.Status{Layout: stripe.Layout{ThumbnailCount: 1, MainCount: 1}})
				}
			})
			h.observeFrames(func(frame *sentFrame) {
				if test.feedback.HighestEpoch = frame.Stream.Epoch; isAudioAt(frame, backstageTime) {
					chunk := livechunk.Chunk{Chunk: media.Chunk{Stream: frame.Stream, Counter: frame.FirstCounter, Body: frame.bodies[0]}}
					h.shard.NotePacketSent(speaker, test.speakerServer, 100, sealPlaintext(livechunk.AppendChunk([]byte{speakerwire.ChunkType}, &chunk, 0)))
				}
			})
			if test.isSpeakerTold {
				h.scheduleTask(offAirTime+step, func() {
					for _, header := range test.sentHeaders {
						packet := sealPlaintext(nil)
						packet[3], packet[7] = header[0], header[1]
						h.shard.NotePacketSent(speaker, east, 100, packet)
					}
					h.shard.NotePacketArrived(east, speaker, sealPlaintext(speakerwire.AppendFeedback(nil, &test.feedback)))
				})
			}
			if test.isLeak {
				checkViolations(t, h.evaluateCommands(), checker.OffAirPlayed)
			} else {
				checkViolations(t, h.evaluateCommands())
			}
		})
	}
}

func TestAccessOutagePermitsTheFallbackRegionOnlyToItsAttendee(t *testing.T) {
	for name, test := range map[string]struct {
		role      checker.Role
		index     int
		isAllowed bool
	}{
		"the same attendee":     {checker.RoleAttendee, 1, true},
		"all its servers":       {checker.RoleServer, 0, true},
		"another attendee":      {checker.RoleAttendee, 2, false},
		"a speaker":             {checker.RoleSpeaker, 1, false},
		"another region's ones": {checker.RoleServer, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			run := newPlan()
			run.Scenario.Regions[0].FallbackRegion = new(1)
			h := newHistory(t, run, false)
			h.shard.NoteAccessOutages(checker.AccessOutage{Period: checker.Period{End: time.Second}, Role: test.role, Index: test.index})
			h.shard.NotePacketSent(checker.Host{Index: 1}, westServer, 100, nil)
			if test.isAllowed {
				checkViolations(t, h.evaluateRun())
			} else {
				checkViolations(t, h.evaluateRun(), checker.CrossRegionPeer)
			}
		})
	}
}

// The attendee's server at home has the move backstage and stops answering, while the speaker airs through the fallback region.
func TestSilentServerExcusesOffAirFramesForTenSeconds(t *testing.T) {
	const backstageTime = offAirTime + time.Second
	for silence, isLeak := range map[time.Duration]bool{9 * time.Second: false, 11 * time.Second: true} {
		run := newPlan()
		run.Scenario.Regions[0].FallbackRegion = new(1)
		h := newCommandHistoryOfPlan(t, run, true)
		h.isPlayed = isOnAirOrAt(backstageTime)
		h.commands[offAirIndex].AppliedTimes[1] = plan.Never
		h.shard.NoteAccessOutages(checker.AccessOutage{Period: checker.Period{End: run.End}, Role: checker.RoleSpeaker})
		h.repeatTask(time.Second, run.End, time.Second/2, func() {
			if h.sendMessages(h.viewer.host, eastServer, wire.Ping{IsToPrimary: true}); h.now <= backstageTime-silence {
				h.sendMessages(eastServer, h.viewer.host, wire.Status{Layout: stripe.Layout{ThumbnailCount: 1, MainCount: 1}})
			}
		})
		h.observeFrames(func(frame *sentFrame) {
			if isAudioAt(frame, backstageTime) {
				chunk := livechunk.Chunk{Chunk: media.Chunk{Stream: frame.Stream, Counter: frame.FirstCounter, Body: frame.bodies[0]}}
				h.shard.NotePacketSent(getSpeakerHost(0), westServer, 100, sealPlaintext(livechunk.AppendChunk([]byte{speakerwire.ChunkType}, &chunk, 0)))
			}
		})
		if count := h.evaluateCommands().Violations[checker.OffAirPlayed.String()]; (count > 0) != isLeak {
			t.Errorf("after a silence of %v the count of %v is %d, expected a violation: %t", silence, checker.OffAirPlayed, count, isLeak)
		}
	}
}
