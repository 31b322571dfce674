package control_test

import (
	"flag"
	"fmt"
	"reflect"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
)

var meetingSeedCount = flag.Int("control.seeds", 100, "number of random trials with changes of the meeting")

func newStart(meeting, previous string) control.Action {
	return control.Action{Kind: control.StartMeeting, Meeting: meeting, Text: previous}
}

func (cluster *cluster) checkMeeting(expected string) {
	cluster.t.Helper()
	cluster.checkSnapshots("the meeting "+expected, func(snapshot *control.Snapshot) bool { return snapshot.Meeting == expected })
}

func TestScheduleSurvivesTheChangeOfMeetingAndARestart(t *testing.T) {
	cluster := startMeeting(t, 3, 2)
	cluster.servers[0].submit(
		control.Action{Kind: control.ScheduleMeeting, Meeting: "q2", Text: "Draft"},
		control.Action{Kind: control.ScheduleMeeting, Meeting: "q2", Text: "Q2", StartTime: 2e9},
		control.Action{Kind: control.ScheduleMeeting, Meeting: "q3"}, control.Action{Kind: control.DeleteMeeting, Meeting: "q3"},
		control.Action{Kind: control.SetRetention, Text: "2"}, control.Action{Kind: control.RecordEnd, Meeting: meetingName}, newStart("q2", meetingName))
	switchTime := time.UnixMilli(time.Unix(1e9, int64(cluster.now)).UnixMilli()).UTC()
	expected := control.Schedule{RetentionDays: 2, Meetings: []control.MeetingState{
		{Name: "q2", Title: "Q2", StartTime: time.Unix(2e9, 0).UTC(), OpenTime: switchTime, SwitchTime: switchTime},
		{Name: "q3", IsDeleted: true}, {Name: meetingName, SwitchTime: switchTime, EndTime: switchTime},
	}}
	cluster.runFor(settleDuration)
	for range 2 {
		cluster.checkSnapshots(fmt.Sprintf("a new meeting q2 and %+v", expected), func(snapshot *control.Snapshot) bool {
			return snapshot.Meeting == "q2" && snapshot.Phase == control.Waiting && reflect.DeepEqual(snapshot.Schedule, expected)
		})
		cluster.stop(cluster.servers...)
		cluster.start(cluster.servers...)
	}
	for age, isExpected := range map[time.Duration]bool{48*time.Hour - time.Second: false, 48 * time.Hour: true} {
		if actual := expected.IsExpired(switchTime.Add(age), switchTime); actual != isExpected {
			t.Errorf("IsExpired after %v is %t, expected %t", age, actual, isExpected)
		}
	}
}

func TestOnlyANewStartTimeReschedulesAMeetingThatWasSetAside(t *testing.T) {
	cluster := startMeeting(t, 1)
	for index, step := range []struct {
		action   control.Action
		expected bool
	}{
		{action: control.Action{Kind: control.ScheduleMeeting, Meeting: "q2", StartTime: 2e9}},
		{action: newStart("q2", meetingName)},
		{action: newStart("q3", "q2")},
		{action: control.Action{Kind: control.ScheduleMeeting, Meeting: "q2", StartTime: 2e9, Text: "New title"}},
		{action: control.Action{Kind: control.ScheduleMeeting, Meeting: "q2", StartTime: 3e9}, expected: true},
		{action: newStart("q2", "q3")},
	} {
		cluster.servers[0].submit(step.action)
		cluster.runFor(settleDuration)
		if meeting, _ := cluster.servers[0].replica.GetSnapshot().Schedule.FindMeeting("q2"); meeting.IsRescheduled != step.expected {
			t.Errorf("after step %d, IsRescheduled is %t, expected %t", index, meeting.IsRescheduled, step.expected)
		}
	}
}

func TestNextMeetingStartsWhileOneServerIsDown(t *testing.T) {
	cluster := startMeeting(t, 3)
	cluster.stop(cluster.servers[2])
	cluster.servers[0].submit(newStart("q2", meetingName))
	cluster.runFor(settleDuration)
	cluster.checkMeeting("q2")
	cluster.servers[0].submit(control.Action{Kind: control.RevokeSubject, Text: "eve"})

	cluster.isolate(cluster.servers[2])
	cluster.start(cluster.servers[2])
	cluster.servers[2].checkWaiting()
	cluster.heal()
	cluster.checkSnapshots("q2 without eve", func(snapshot *control.Snapshot) bool { return snapshot.Meeting == "q2" && snapshot.IsRevoked("eve") })
}

func TestEarlierMeetingWaitsForTheWholeRegion(t *testing.T) {
	cluster := startMeeting(t, 3)
	cluster.servers[0].submit(newStart("q2", meetingName))
	cluster.runFor(settleDuration)
	cluster.stop(cluster.servers[2])
	cluster.servers[0].submit(newStart(meetingName, "q2"))
	cluster.servers[0].checkWaiting()
	cluster.start(cluster.servers[2])
	cluster.checkMeeting(meetingName)
}

func TestStartTakesEffectOnlyOnceARegionHasStoredIt(t *testing.T) {
	cluster := startMeeting(t, 3)
	cluster.servers[1].isFrozen, cluster.servers[2].isFrozen = true, true
	cluster.servers[0].submit(newStart("q2", meetingName))
	cluster.runFor(settleDuration)
	cluster.checkMeeting(meetingName)
}

func TestConcurrentStartsEndInOneMeeting(t *testing.T) {
	cluster := startMeeting(t, 2, 2)
	cluster.isolate(cluster.servers[:2]...)
	cluster.servers[0].submit(newStart("q2", meetingName))
	cluster.servers[2].submit(newStart("q3", meetingName))
	cluster.runFor(settleDuration)
	if first, second := cluster.servers[1].runningMeeting, cluster.servers[3].runningMeeting; first != "q2" || second != "q3" {
		t.Fatalf("the regions run %q and %q, expected q2 and q3", first, second)
	}
	cluster.heal()
	cluster.checkMeeting(cluster.servers[0].runningMeeting)
}

func TestDeletionLosesAgainstAConcurrentStart(t *testing.T) {
	for name, test := range map[string]struct {
		text   string
		starts []control.Action
	}{
		"the meeting runs":                   {control.RecordingDeleted, []control.Action{newStart("q2", meetingName)}},
		"the canceled meeting has been held": {"", []control.Action{newStart("q2", meetingName), newStart("q3", "q2")}},
	} {
		cluster := startMeeting(t, 2, 2)
		cluster.isolate(cluster.servers[:2]...)
		cluster.servers[0].submit(test.starts...)
		schedule := control.Action{Kind: control.ScheduleMeeting, Meeting: "q2"}
		// The earlier entries put the deletion last in the order.
		cluster.servers[2].submit(schedule, schedule, control.Action{Kind: control.DeleteMeeting, Meeting: "q2", Text: test.text})
		cluster.runFor(settleDuration)
		cluster.heal()
		cluster.checkSnapshots("that q2 is not deleted if "+name, func(snapshot *control.Snapshot) bool {
			meeting, _ := snapshot.Schedule.FindMeeting("q2")
			return meeting.HasRun() && !meeting.IsDeleted
		})
	}
}

// meetingTrial is a faultTrial in which the servers also switch among three meetings, back and forth.
type meetingTrial struct {
	faultTrial
	// removals has the durable removals of each meeting, and requiredCounts their number when each replica was first seen.
	removals       map[string][]string
	requiredCounts map[*control.Replica]int
}

func TestDurableCommandsSurviveChangesOfMeetingUnderRandomFaults(t *testing.T) {
	shapes, names := [][]int{{2}, {3}, {4}, {3, 3}, {1, 2, 3}}, []string{meetingName, "q2", "q3"}
	durableCount, startCount := 0, 0
	for seed := range uint64(*meetingSeedCount) {
		cluster := newCluster(t, seed, shapes[seed%uint64(len(shapes))]...)
		cluster.lossRate = 0.05
		cluster.start(cluster.servers...)
		trial := &meetingTrial{
			faultTrial: faultTrial{cluster: cluster, seed: seed, pending: map[control.EntryID]string{}, required: map[*control.Replica]int{}},
			removals:   map[string][]string{}, requiredCounts: map[*control.Replica]int{},
		}
		for range 150 {
			trial.injectFault()
			if server := cluster.servers[cluster.random.IntN(len(cluster.servers))]; server.replica != nil && cluster.random.IntN(8) == 0 {
				if _, err := server.replica.SubmitAction(cluster.now, "olga", newStart(names[cluster.random.IntN(len(names))], server.runningMeeting)); err == nil {
					startCount++
				}
			}
			trial.runAndCheckRemovals(time.Duration(cluster.random.IntN(30)) * stepDuration)
		}
		clear(cluster.cutLinks)
		for _, server := range cluster.servers {
			server.disk.IsFull = false
			if server.replica == nil {
				trial.restart(server)
			}
		}
		trial.runAndCheckRemovals(4 * time.Second)
		cluster.checkSnapshots(fmt.Sprintf("agreement with seed %d", seed), func(snapshot *control.Snapshot) bool {
			first := cluster.servers[0].replica.GetSnapshot()
			return snapshot.Meeting == first.Meeting && snapshot.Version == first.Version
		})
		for _, removals := range trial.removals {
			durableCount += len(removals)
		}
	}
	if durableCount < 500 || startCount < 200 {
		t.Errorf("%d commands became durable and %d meetings were started, expected at least 500 and 200", durableCount, startCount)
	}
}

func (trial *meetingTrial) runAndCheckRemovals(duration time.Duration) {
	cluster := trial.cluster
	for range duration/stepDuration + 1 {
		cluster.runFor(stepDuration)
		for _, server := range cluster.servers {
			replica, meeting := server.replica, server.runningMeeting
			if _, isSeen := trial.requiredCounts[replica]; !isSeen {
				trial.requiredCounts[replica] = len(trial.removals[meeting])
			}
			if replica == nil || !replica.IsCaughtUp() {
				continue
			}
			for _, subject := range trial.removals[meeting][:trial.requiredCounts[replica]] {
				if !replica.GetSnapshot().IsRevoked(subject) {
					cluster.t.Fatalf("seed %d: server %v has caught up in %s without the durable removal of %s", trial.seed, server.id, meeting, subject)
				}
			}
			for id, subject := range trial.pending {
				if outcome, isKnown := replica.GetOutcome(id); isKnown && outcome.IsDurable() {
					trial.removals[meeting] = append(trial.removals[meeting], subject)
					delete(trial.pending, id)
				}
			}
		}
	}
}

func FuzzParseSelection(f *testing.F) {
	f.Add([]byte("\x01entry id" + meetingName))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		selection, err := control.ParseSelection(encoded)
		if err != nil {
			return
		}
		if parsed, err := control.ParseSelection(control.EncodeSelection(selection)); err != nil || parsed != selection {
			t.Fatalf("selection is %+v with error %v after a round trip, expected %+v", parsed, err, selection)
		}
	})
}

func TestWithdrawalWinsAgainstAConcurrentPublication(t *testing.T) {
	publication, withdrawal := control.NewReplayRequest("q0", "lab-1", false), control.Action{Kind: control.WithdrawReplay, Meeting: "q0"}
	cluster := startMeeting(t, 2, 2)
	checkRequested := func(expected bool) {
		t.Helper()
		cluster.runFor(settleDuration)
		cluster.checkSnapshots(fmt.Sprint("IsRequested ", expected), func(snapshot *control.Snapshot) bool {
			meeting, _ := snapshot.Schedule.FindMeeting("q0")
			return meeting.Replay.IsRequested() == expected
		})
	}
	cluster.servers[0].submit(publication)
	checkRequested(true)
	cluster.isolate(cluster.servers[2:]...)
	cluster.servers[0].submit(withdrawal, publication)
	cluster.servers[2].submit(withdrawal)
	cluster.runFor(settleDuration)
	cluster.heal()
	checkRequested(false)
	cluster.servers[0].submit(publication)
	checkRequested(true)
	if !publication.Overrides(withdrawal) || withdrawal.Overrides(publication) {
		t.Error("Overrides is wrong, expected only a publication that waited at a paused server to be refused")
	}
}
