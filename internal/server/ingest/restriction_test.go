package ingest_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestMuteWhoseDatagramsAreLostTakesOneCrossing(t *testing.T) {
	const lossDuration, margin = 100 * time.Millisecond, 60 * time.Millisecond
	mute := control.Action{Kind: control.MuteSpeaker, Speaker: 1}
	for name, submitMute := range map[string]func(cluster *cluster){
		"on the whole backbone": func(cluster *cluster) {
			cluster.setPartitioned(true)
			cluster.command(1, mute, lossDuration)
			cluster.setPartitioned(false)
		},
		"on the issuer's links": func(cluster *cluster) {
			for _, remote := range cluster.servers[:3] {
				cluster.getServer(1, 1).link.BlockPeer(int(remote.link.GetInfo().Index))
			}
			cluster.command(1, mute, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startMeeting(t, getSingleSpeakerConfig())
			submitMute(cluster)
			cluster.RunFor(longDelay + margin)
			for _, server := range cluster.servers {
				if !server.getStatus().Control.GetSpeaker(1).IsMuted {
					t.Errorf("server %v lacks the mute after %v, expected one crossing of %v", server.id, longDelay+margin, longDelay)
				}
			}
		})
	}
}

func TestOtherSpeakersHearNothingThatWasCapturedBeforeAnUnmute(t *testing.T) {
	cluster := startMeeting(t, getDefaultConfig())
	muteTime := cluster.command(1, control.Action{Kind: control.MuteSpeaker, Speaker: 1}, time.Second)
	unmuteTime := cluster.command(1, control.Action{Kind: control.UnmuteSpeaker, Speaker: 1}, 2*time.Second)
	laterCount := 0
	for _, frame := range cluster.speakers[2].played {
		switch {
		case frame.stream.Speaker != 1 || frame.stream.Kind != media.Audio || frame.captureTime < muteTime:
		case frame.captureTime < unmuteTime:
			t.Fatalf("speaker 2 heard audio captured at %v, expected none from %v to %v", frame.captureTime, muteTime, unmuteTime)
		default:
			laterCount++
		}
	}
	if laterCount == 0 {
		t.Error("speaker 2 heard nothing after the unmute, expected audio")
	}
}

func TestSpeakerWhoseForwarderIsCutOffIsNeverAiredWhileShownBackstage(t *testing.T) {
	config := getSingleRegionConfig(1)
	config.startLive = false
	cluster := startMeeting(t, config)
	cluster.command(0, goLive, time.Second)
	// One of the three is the forwarder.
	for index, cutOff := range cluster.servers {
		cutOff.link.SetCutFromServers(true)
		issuer, stageTime := cluster.servers[(index+1)%len(cluster.servers)], cluster.Now
		cluster.applyActions(issuer, moveOnStage)
		for !cluster.speakers[1].getStatus().IsLive {
			if cluster.RunFor(time.Millisecond); cluster.Now > stageTime+time.Second {
				t.Fatalf("with server %v cut off, the speaker's status is not live after 1s, expected live", cutOff.id)
			}
		}
		shownTime := cluster.Now
		cluster.RunFor(time.Second)
		cluster.checkNothingAnnounced(1, stageTime, shownTime-time.Millisecond, everyKind...)
		cutOff.link.SetCutFromServers(false)
		cluster.applyActions(issuer, moveBackstage)
		cluster.RunFor(startupTime)
	}
}

func (cluster *cluster) restartServer(server *testServer, startLive bool) {
	server.cutPower()
	cluster.config.startLive = startLive
	cluster.startServer(server)
}

func (cluster *cluster) checkStartLive(expected bool) {
	cluster.t.Helper()
	for _, server := range cluster.servers {
		file, err := control.ParseFile(server.disk.TakeSnapshot()[control.GetFileName(meetingName)])
		testutil.CheckNoError(cluster.t, err)
		if snapshot := server.getStatus().Control; (snapshot.Phase == control.Live) != expected || snapshot.GetSpeaker(1).IsOnStage != expected || file.StartsLive != expected {
			cluster.t.Errorf("server %v is %v with %+v and stores start_live %t, expected the state of start_live %t",
				server.id, snapshot.Phase, snapshot.GetSpeaker(1), file.StartsLive, expected)
		}
	}
}

func TestStartLiveOnSomeServersAirsNobody(t *testing.T) {
	for _, indexes := range [][]int{{1}, {0, 1, 2}} {
		t.Run(fmt.Sprint(indexes), func(t *testing.T) {
			cluster := newCluster(t, getSingleSpeakerConfig())
			for index, server := range cluster.servers {
				cluster.restartServer(server, slices.Contains(indexes, index))
			}
			cluster.startSpeakers()
			cluster.checkStartLive(false)
			cluster.checkNothingAnnounced(1, 0, cluster.Now, everyKind...)
		})
	}
}

func TestRestartedServerTakesStartLiveFromTheRunningOnes(t *testing.T) {
	for _, startLive := range []bool{false, true} {
		t.Run(fmt.Sprint(startLive), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.startLive = startLive
			cluster := startMeeting(t, config)
			cluster.restartServer(cluster.servers[1], !startLive)
			cluster.RunFor(startupTime)
			cluster.checkStartLive(startLive)
		})
	}
}

func TestRegionsThatStartedApartAgreeOnWaiting(t *testing.T) {
	cluster := newCluster(t, getControlConfig())
	cluster.setPartitioned(true)
	for _, server := range cluster.servers {
		cluster.restartServer(server, server.id.Region == 0)
	}
	cluster.RunFor(startupTime)
	cluster.setPartitioned(false)
	cluster.RunFor(startupTime)
	cluster.checkStartLive(false)
}

func TestMeetingKeepsStartLiveThroughARestartOfAllServers(t *testing.T) {
	for _, startLive := range []bool{false, true} {
		for _, changedCount := range []int{1, 3, 6} {
			t.Run(fmt.Sprintf("%t, changed on %d servers", startLive, changedCount), func(t *testing.T) {
				config := getSingleSpeakerConfig()
				config.startLive = startLive
				cluster := startMeeting(t, config)
				cluster.RunFor(time.Second)
				for _, server := range cluster.servers {
					server.setPaused(true)
				}
				for index, server := range cluster.servers {
					if index == 3 { // The first region catches up alone.
						cluster.RunFor(startupTime)
					}
					server.setPaused(false)
					cluster.restartServer(server, startLive != (index < changedCount))
				}
				cluster.RunFor(startupTime)
				cluster.checkStartLive(startLive)
			})
		}
	}
}

// setBanner is a command that commits a region to its value of start_live, and concerns no speaker.
var setBanner = control.Action{Kind: control.SetBanner, Text: "Welcome"}

func TestExportKeepsWhatARegionAiredBeforeTheRegionsAgreedOnWaiting(t *testing.T) {
	cluster := newCluster(t, getSingleSpeakerConfig())
	cluster.setPartitioned(true)
	for _, server := range cluster.servers {
		cluster.restartServer(server, server.id.Region == 0)
	}
	cluster.startSpeakers()
	start := cluster.command(1, setBanner, 5*time.Second)
	cluster.setPartitioned(false)
	cluster.RunFor(10 * time.Second)
	cluster.checkStartLive(false)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkFrames(result.speakers, "the speaker's file", start+time.Second, start+3*time.Second, media.Audio)
}

func TestMeetingStaysLiveAfterAWaitingRegionMissedIt(t *testing.T) { checkMissedMeeting(t, false) }

func TestExportKeepsAMeetingThatAWaitingRegionMissed(t *testing.T) { checkMissedMeeting(t, true) }

// checkMissedMeeting restarts all servers without start_live, first those that missed the meeting. With hasCommand, those accept one.
func checkMissedMeeting(t *testing.T, hasCommand bool) {
	cluster := newCluster(t, getSingleSpeakerConfig())
	for _, server := range cluster.servers[3:] {
		server.setPaused(true)
	}
	cluster.RunFor(startupTime)
	cluster.startSpeakers()
	start := cluster.Now
	cluster.RunFor(10 * time.Second)
	for range 2 { // The second restart reads what the first stored.
		for _, server := range cluster.servers {
			server.setPaused(true)
		}
		for _, region := range [][]*testServer{cluster.servers[3:], cluster.servers[:3]} {
			for _, server := range region {
				server.setPaused(false)
				cluster.restartServer(server, false)
			}
			cluster.RunFor(2 * startupTime)
			if hasCommand {
				cluster.applyActions(region[0], setBanner)
			}
		}
		cluster.RunFor(10 * time.Second)
		cluster.checkStartLive(!hasCommand)
		cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkWhole(start+time.Second, start+3*time.Second)
	}
	for _, server := range cluster.servers {
		file, err := control.ParseFile(server.disk.TakeSnapshot()[control.GetFileName(meetingName)])
		if err != nil || control.MergeFiles(file, control.File{}).HasStartedLive != hasCommand {
			t.Errorf("the merged log of server %v has HasStartedLive %t or the error %v, expected %t and none", server.id, !hasCommand, err, hasCommand)
		}
	}
}

func TestExportOmitsWaitingSpeakersOfRegionsThatStartedApart(t *testing.T) {
	for liveRegion := range uint8(2) {
		t.Run(fmt.Sprint("live region ", liveRegion), func(t *testing.T) {
			config := getSingleSpeakerConfig()
			config.speakerRegions = []int{0, 1}
			cluster := newCluster(t, config)
			cluster.setPartitioned(true)
			for _, server := range cluster.servers {
				cluster.restartServer(server, server.id.Region == liveRegion)
			}
			cluster.startSpeakers()
			cluster.RunFor(5 * time.Second)
			cluster.setPartitioned(false)
			cluster.RunFor(startupTime)
			var waitingTime time.Duration
			if liveRegion == 0 {
				waitingTime = cluster.Now
			}
			cluster.command(0, goLive, 10*time.Second)
			cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkAbsent(waitingTime, cluster.Now, everyKind...)
		})
	}
}

func TestExportOmitsACutOffSpeakerAfterTheRegionsAgreedOnWaiting(t *testing.T) {
	cluster := newCluster(t, getSingleSpeakerConfig())
	cluster.setPartitioned(true)
	for _, server := range cluster.servers {
		cluster.restartServer(server, server.id.Region == 0)
	}
	cluster.startSpeakers()
	cluster.command(1, setBanner, 5*time.Second)
	cluster.speakers[1].setOffline(true)
	healTime := cluster.Now
	cluster.setPartitioned(false)
	cluster.RunFor(startupTime)
	cluster.checkStartLive(false)
	waitingTime := cluster.Now
	cluster.RunFor(2 * time.Second)
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(resendTime)
	cluster.command(1, goLive, time.Second)
	stageTime := cluster.command(1, moveOnStage, 5*time.Second)
	result := cluster.exportAll()
	result.checkAbsent(waitingTime, stageTime, everyKind...)
	result.checkFrames(result.speakers, "the speaker's file", 0, healTime, media.Audio)
	result.checkWhole(stageTime+time.Second, cluster.Now-time.Second)
}

func TestExportOmitsAWaitingSpeakerOfRegionsThatNeverConnected(t *testing.T) {
	cluster := newCluster(t, getSingleSpeakerConfig())
	cluster.setPartitioned(true)
	for _, server := range cluster.servers {
		cluster.restartServer(server, server.id.Region == 1)
	}
	cluster.speakers[1].setOffline(true)
	cluster.startSpeakers()
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(resendTime)
	cluster.selectFrames(export.SelectionOptions{}, cluster.servers...).checkAbsent(0, cluster.Now, everyKind...)
}
