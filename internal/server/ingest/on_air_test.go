package ingest_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

const (
	// maxErrorBound is the most on-air media beside a command that an export may leave out.
	maxErrorBound = 250 * time.Millisecond
	// maxKeyFrameDelay is how long a picture that is not requested anew takes to resume.
	maxKeyFrameDelay = 2200 * time.Millisecond
	// sealTime is enough for servers that are not stale to store a seal.
	sealTime = 1500 * time.Millisecond
	// resendTime lets a speaker save the backlog of an outage.
	resendTime = 20 * time.Second
)

var (
	endMeeting    = control.Action{Kind: control.EndMeeting}
	moveBackstage = control.Action{Kind: control.MoveBackstage, Speaker: 1}
	moveOnStage   = control.Action{Kind: control.MoveOnStage, Speaker: 1}
	everyKind     = []media.Kind{media.Audio, media.MainVideo, media.ThumbnailVideo}
)

// exported is the selection of an export from the cluster's disks.
type exported struct {
	*export.Selection
	cluster *cluster
	// programme and speakers have the time of each frame in the programme, and in any speaker's file.
	programme, speakers map[*sentFrame]time.Duration
}

func (cluster *cluster) selectFrames(options export.SelectionOptions, servers ...*testServer) *exported {
	cluster.t.Helper()
	var sources []archive.Source
	for _, server := range servers {
		sources = append(sources, archive.DirectorySource{Name: fmt.Sprint(server.id), Files: server.disk.TakeSnapshot().GetFS()})
	}
	recording, err := archive.Open(cluster.t.Context(), meetingName, sources)
	testutil.CheckNoError(cluster.t, err)
	return cluster.selectFromArchive(recording, options)
}

func (cluster *cluster) selectFromArchive(recording *archive.Archive, options export.SelectionOptions) *exported {
	cluster.t.Helper()
	var err error
	result := &exported{cluster: cluster, programme: map[*sentFrame]time.Duration{}, speakers: map[*sentFrame]time.Duration{}}
	result.Selection, err = export.SelectFrames(cluster.t.Context(), recording, options, nil)
	testutil.CheckNoError(cluster.t, err)
	for _, file := range result.Files {
		times := result.speakers
		if file.Name == export.ProgrammeName {
			times = result.programme
		}
		for _, track := range []export.Track{file.Audio, file.Video} {
			var lastTime time.Duration
			for stream, frame := range track.IterateFrames() {
				if frame.GetTime() < lastTime {
					cluster.t.Fatalf("%s has a frame of %v at %v, expected none before %v", file.Name, stream, frame.GetTime(), lastTime)
				}
				times[cluster.sent[chunkID{stream, frame.FirstCounter}]], lastTime = frame.GetTime(), frame.GetTime()
			}
		}
	}
	return result
}

// exportAll expects the export from every server to lack nothing, and to be sealed if the meeting has ended.
func (cluster *cluster) exportAll() *exported {
	cluster.t.Helper()
	result, expected := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...), archive.Unverified
	if snapshot := cluster.servers[0].getStatus().Control; snapshot != nil && snapshot.Phase == control.Ended {
		expected = archive.Complete
	}
	result.checkStatus(expected, "")
	return result
}

// checkStatus also expects fragment in the problems.
func (result *exported) checkStatus(expected archive.Status, fragment string) {
	result.cluster.t.Helper()
	if result.Status != expected || !strings.Contains(strings.Join(result.Problems, "\n"), fragment) {
		result.cluster.t.Errorf("the export is %s with the problems %q, expected %s with %q", result.Status, result.Problems, expected, fragment)
	}
}

// getSentFrames returns speaker 1's frames of kinds that were captured from start to end. There must be some.
func (cluster *cluster) getSentFrames(start, end time.Duration, kinds ...media.Kind) []*sentFrame {
	cluster.t.Helper()
	frames := slices.DeleteFunc(slices.Clone(cluster.frames), func(frame *sentFrame) bool {
		return frame.stream.Speaker != 1 || !slices.Contains(kinds, frame.stream.Kind) || frame.captureTime < start || frame.captureTime >= end
	})
	if len(frames) == 0 {
		cluster.t.Fatalf("speaker 1 numbered no frame of %v from %v to %v, expected some", kinds, start, end)
	}
	return frames
}

func (result *exported) checkAbsent(start, end time.Duration, kinds ...media.Kind) {
	result.cluster.t.Helper()
	for _, frame := range result.cluster.getSentFrames(start, end, kinds...) {
		_, isInProgramme := result.programme[frame]
		if _, isInSpeakerFile := result.speakers[frame]; isInSpeakerFile || isInProgramme {
			result.cluster.t.Fatalf("%v, captured at %v, is in a file, expected nothing from %v to %v", frame.chunkID, frame.captureTime, start, end)
		}
	}
}

func (result *exported) checkFrames(times map[*sentFrame]time.Duration, name string, start, end time.Duration, kinds ...media.Kind) {
	result.cluster.t.Helper()
	for _, frame := range result.cluster.getSentFrames(start, end, kinds...) {
		if _, isPresent := times[frame]; !isPresent {
			result.cluster.t.Fatalf("%s lacks %v, captured at %v, expected everything from %v to %v", name, frame.chunkID, frame.captureTime, start, end)
		}
	}
}

// checkWhole expects speaker 1, who talks, in their files and in the programme.
func (result *exported) checkWhole(start, end time.Duration) {
	result.cluster.t.Helper()
	result.checkFrames(result.speakers, "the speaker's file", start, end, everyKind...)
	result.checkFrames(result.programme, "the programme", start, end, media.Audio, media.MainVideo)
}

// startShow returns a meeting that a producer in the far region has started with speaker 1, and the time of go_live.
func startShow(t *testing.T, regionCount int) (*cluster, time.Duration) {
	config := getDefaultConfig()
	config.startLive, config.speakerRegions, config.regionCount = false, []int{0}, regionCount
	cluster := startMeeting(t, config)
	cluster.command(regionCount-1, moveOnStage, time.Second)
	return cluster, cluster.command(regionCount-1, goLive, 3*time.Second)
}

// command submits action in region, runs for duration, and returns the time of the submission.
func (cluster *cluster) command(region int, action control.Action, duration time.Duration) time.Duration {
	cluster.t.Helper()
	issueTime := cluster.Now
	cluster.applyActions(cluster.getServer(region, 1), action)
	cluster.RunFor(duration)
	return issueTime
}

func (publisher *testSpeaker) setOffline(isOffline bool) {
	publisher.link.SetBlocked(isOffline, isOffline)
}

func TestExportFollowsCommandsWithinTheErrorBound(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	muteTime := cluster.command(1, control.Action{Kind: control.MuteSpeaker, Speaker: 1}, 2*time.Second)
	unmuteTime := cluster.command(1, control.Action{Kind: control.UnmuteSpeaker, Speaker: 1}, 2*time.Second)
	backstageTime := cluster.command(1, moveBackstage, 2*time.Second)
	stageTime := cluster.command(1, moveOnStage, 2*time.Second)
	removalTime := cluster.command(1, control.Action{Kind: control.RevokeSubject, Text: "speaker-1"}, 2*time.Second)
	result := cluster.exportAll()
	result.checkAbsent(0, liveTime, everyKind...)
	result.checkAbsent(muteTime, unmuteTime, media.Audio)
	result.checkAbsent(backstageTime, stageTime, everyKind...)
	result.checkAbsent(removalTime, cluster.Now, everyKind...)
	// The picture starts with the first key frame that is captured after the request for it.
	const pictureDelay = maxErrorBound + 70*time.Millisecond
	result.checkWhole(liveTime+pictureDelay, muteTime-maxErrorBound)
	result.checkFrames(result.programme, "the programme", muteTime-maxErrorBound, backstageTime-maxErrorBound, media.MainVideo)
	result.checkWhole(unmuteTime+maxErrorBound, backstageTime-maxErrorBound)
	result.checkWhole(stageTime+pictureDelay, removalTime-maxErrorBound)
	for _, start := range []time.Duration{liveTime, stageTime} {
		result.checkFrames(result.speakers, "the speaker's file", start+maxErrorBound, start+time.Second, media.Audio)
	}
}

// The speaker's region learns of the removal late, so only the other region's log keeps these frames off air.
func TestRemovalOfAnErasedSpeakerAppliesToTheExport(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	cluster.setPartitioned(true)
	removalTime := cluster.command(1, control.Action{Kind: control.RevokeSubject, Text: "speaker-1"}, 3*time.Second)
	cluster.command(1, control.Action{Kind: control.ErasePerson, Text: control.GetPseudonym("speaker-1")}, time.Second)
	cluster.setPartitioned(false)
	cluster.RunFor(3 * time.Second)
	result := cluster.exportAll()
	result.checkAbsent(removalTime, cluster.Now, everyKind...)
	result.checkWhole(liveTime+time.Second, removalTime-maxErrorBound)
}

func TestBackstageSpeechThatIsResentIsNotExported(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	cluster.speakers[1].setOffline(true)
	cluster.RunFor(2 * time.Second)
	backstageTime := cluster.command(1, moveBackstage, 8*time.Second)
	stageTime := cluster.command(1, moveOnStage, time.Second)
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(resendTime)
	cluster.checkSaved()
	result := cluster.exportAll()
	result.checkAbsent(backstageTime, stageTime, everyKind...)
	result.checkWhole(liveTime+time.Second, backstageTime-maxErrorBound)
	result.checkFrames(result.speakers, "the speaker's file", stageTime+maxErrorBound, cluster.Now-time.Second, media.Audio)
	result.checkWhole(stageTime+maxErrorBound+maxKeyFrameDelay, cluster.Now-time.Second)
}

func TestCommandAcrossAPartitionAppliesFromItsIssue(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	for _, server := range cluster.servers[cluster.config.serverCount:] {
		server.wallStep = 20 * time.Second
	}
	cluster.setPartitioned(true)
	cluster.RunFor(2 * time.Second)
	backstageTime := cluster.command(1, moveBackstage, 4*time.Second)
	stageTime := cluster.command(1, moveOnStage, time.Second)
	cluster.setPartitioned(false)
	cluster.RunFor(5 * time.Second)
	result := cluster.exportAll()
	result.checkAbsent(backstageTime, stageTime, everyKind...)
	result.checkWhole(liveTime+time.Second, backstageTime-maxErrorBound)
	result.checkFrames(result.speakers, "the speaker's file", stageTime+maxErrorBound, stageTime+time.Second, media.Audio)
}

func TestBackstageSpeechIsNotAiredWhenAPartitionHeals(t *testing.T) {
	for _, hearsServers := range []bool{true, false} {
		t.Run(fmt.Sprint("the speaker hears its servers: ", hearsServers), func(t *testing.T) {
			cluster, _ := startShow(t, 2)
			for range 4 {
				cluster.setPartitioned(true)
				cluster.RunFor(100 * time.Millisecond)
				cluster.speakers[1].link.SetBlocked(false, !hearsServers)
				backstageTime := cluster.command(0, moveBackstage, 200*time.Millisecond)
				cluster.setPartitioned(false)
				cluster.RunFor(2 * time.Second)
				cluster.speakers[1].setOffline(false)
				stageTime := cluster.command(0, moveOnStage, 3*time.Second)
				cluster.checkNothingAnnounced(1, backstageTime, stageTime, everyKind...)
				cluster.checkDelivery(cluster.servers, expectation{speaker: 1, channels: audioChannel, start: stageTime + 1500*time.Millisecond})
			}
		})
	}
}

func TestRegionDoesNotAirAnUnknownSpeakerWhoCanBeTheOneItMovedBackstage(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0}
	cluster := newCluster(t, config)
	cluster.RunFor(startupTime)
	cluster.setPartitioned(true)
	cluster.startSpeakers()
	backstageTime := cluster.command(1, control.Action{Kind: control.MoveBackstage, Subject: "speaker-1"}, time.Second)
	cluster.setPartitioned(false)
	cluster.RunFor(3 * time.Second)
	for _, server := range cluster.servers[config.serverCount:] {
		if frames := server.cells.getFrames(audioChannel); len(frames) > 0 {
			t.Errorf("server %v aired %d audio frames after the command at %v, expected none", server.id, len(frames), backstageTime)
		}
	}
}

func TestSpeakerStaysOffAirWhileOnlyAServerWithoutTheCommandAnswers(t *testing.T) {
	banner := control.Action{Kind: control.SetBanner, Text: "a"}
	for name, testCase := range map[string]struct {
		restriction, laterAction control.Action
		// Banners in this region make its log the longer one.
		bannerRegion int
	}{
		"a shorter log": {moveBackstage, banner, 0},
		"a longer log":  {moveBackstage, banner, 1},
		"an unmute":     {moveBackstage, control.Action{Kind: control.UnmuteSpeaker, Speaker: 1}, 0},
		"a removal":     {control.Action{Kind: control.RevokeSubject, Text: "speaker-1"}, banner, 0},
		"the end":       {endMeeting, banner, 0},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, _ := startShow(t, 2)
			cluster.setPartitioned(true)
			offAirTime := cluster.command(0, testCase.restriction, time.Second)
			for range 3 {
				cluster.command(testCase.bannerRegion, banner, 300*time.Millisecond)
			}
			for _, server := range cluster.servers[:cluster.config.serverCount] {
				server.cutPower()
			}
			cluster.setPartitioned(false)
			replaced := cluster.getServer(0, 0)
			replaced.disk.RestoreSnapshot(nil)
			cluster.startServer(replaced)
			cluster.RunFor(8 * time.Second)
			cluster.command(1, testCase.laterAction, 2*time.Second)
			cluster.checkNothingAnnounced(1, offAirTime+maxErrorBound, cluster.Now, everyKind...)
			if testCase.restriction.Kind == control.MoveBackstage {
				stageTime := cluster.command(1, moveOnStage, 3*time.Second)
				cluster.checkDelivery([]*testServer{replaced}, expectation{speaker: 1, channels: audioChannel, start: stageTime + 1500*time.Millisecond})
			}
		})
	}
}

func TestLostCommandStillKeepsMarkedSpeechOutOfTheExport(t *testing.T) {
	cluster, liveTime := startShow(t, 1)
	logName := control.GetFileName(meetingName)
	oldLog := cluster.servers[0].disk.TakeSnapshot()[logName]
	cluster.speakers[1].link.SetBlocked(false, true)
	backstageTime := cluster.command(0, moveBackstage, 300*time.Millisecond)
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(3 * time.Second)
	for _, server := range cluster.servers {
		files := server.disk.TakeSnapshot()
		files[logName] = oldLog
		server.disk.RestoreSnapshot(files)
	}
	result := cluster.exportAll()
	result.checkAbsent(backstageTime+2*time.Millisecond, cluster.Now, everyKind...)
	result.checkWhole(liveTime+time.Second, backstageTime-maxErrorBound)
}

func TestMediaThatIsSavedLateIsExported(t *testing.T) {
	// Each outage returns the time up to which the speaker was on air and its frames must be saved.
	outages := map[string]func(cluster *cluster) time.Duration{
		"the network drops until after the end": func(cluster *cluster) time.Duration {
			cluster.speakers[1].setOffline(true)
			cluster.RunFor(10 * time.Second)
			endTime := cluster.command(0, endMeeting, time.Second)
			cluster.speakers[1].setOffline(false)
			return endTime - maxErrorBound
		},
		"the program is killed and resends its spool": func(cluster *cluster) time.Duration {
			cluster.speakers[1].setOffline(true)
			cluster.RunFor(10 * time.Second)
			cluster.speakers[1].cutPower()
			cluster.speakers[1].setOffline(false)
			cluster.speakers[1].startProgram()
			return cluster.Now - 200*time.Millisecond
		},
		"every server is down": func(cluster *cluster) time.Duration {
			for _, server := range cluster.servers {
				server.cutPower()
			}
			cluster.RunFor(60 * time.Second)
			for _, server := range cluster.servers {
				cluster.startServer(server)
			}
			cluster.RunFor(5 * time.Second)
			return cluster.Now
		},
		"every disk is full": func(cluster *cluster) time.Duration {
			for _, isFull := range []bool{true, false} {
				for _, server := range cluster.servers {
					server.disk.IsFull = isFull
				}
				cluster.RunFor(16 * time.Second)
			}
			return cluster.Now
		},
	}
	for name, causeOutage := range outages {
		t.Run(name, func(t *testing.T) {
			cluster, liveTime := startShow(t, 1)
			endTime := causeOutage(cluster)
			cluster.RunFor(resendTime)
			cluster.exportAll().checkWhole(liveTime+time.Second, endTime)
		})
	}
}

func TestEpochIsDatedHoweverEarlyTheNetworkDrops(t *testing.T) {
	for dropTime := 40 * time.Millisecond; dropTime < 250*time.Millisecond; dropTime += 50 * time.Millisecond {
		t.Run(dropTime.String(), func(t *testing.T) {
			cluster, _ := startShow(t, 1)
			publisher := cluster.speakers[1]
			publisher.cutPower()
			publisher.startProgram()
			cluster.RunFor(dropTime)
			publisher.setOffline(true)
			cluster.RunFor(2 * time.Second)
			publisher.cutPower()
			publisher.setOffline(false)
			publisher.startProgram()
			cluster.RunFor(startupTime)
			cluster.exportAll()
		})
	}
}

func TestCrashBeforeAnyServerAnswersKeepsTheHeldFrames(t *testing.T) {
	cluster, _ := startShow(t, 1)
	publisher := cluster.speakers[1]
	publisher.cutPower()
	publisher.setOffline(true)
	publisher.startProgram()
	startTime := cluster.Now
	cluster.RunFor(2 * time.Second)
	crashTime := cluster.Now
	publisher.cutPower()
	publisher.setOffline(false)
	publisher.startProgram()
	cluster.RunFor(resendTime)
	const expectedCount = (2000 - 150) / 20
	audioCount := 0
	for _, sent := range cluster.frames {
		if sent.stream.Kind == media.Audio && sent.captureTime >= startTime && sent.captureTime < crashTime {
			audioCount++
		}
	}
	if audioCount < expectedCount {
		t.Errorf("the next start sent %d audio frames of the 2 s before the crash, expected at least %d", audioCount, expectedCount)
	}
	cluster.exportAll().checkWhole(startTime, crashTime)
}

func TestProgrammeFollowsTheVoiceThroughAnOutage(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions, config.regionCount = []int{0, 0}, 1
	cluster := startMeeting(t, config)
	cluster.switchTurn(1, 2, 0)
	cluster.RunFor(2 * time.Second)
	for _, publisher := range cluster.speakers[1:] {
		publisher.setOffline(true)
	}
	cluster.RunFor(4 * time.Second)
	turnTime := cluster.switchTurn(2, 1, 0)
	cluster.RunFor(8 * time.Second)
	endTime := cluster.command(0, endMeeting, 0)
	for _, publisher := range cluster.speakers[1:] {
		publisher.setOffline(false)
	}
	cluster.RunFor(resendTime)
	cluster.exportAll().checkWhole(turnTime+maxKeyFrameDelay, endTime-maxErrorBound)
}

func TestProgrammeLeavesAPictureThatAnotherRegionTookOffAir(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0, 0}
	cluster := startMeeting(t, config)
	cluster.switchTurn(1, 2, 0)
	cluster.RunFor(2 * time.Second)
	cluster.setPartitioned(true)
	backstageTime := cluster.command(1, control.Action{Kind: control.MoveBackstage, Speaker: 2}, 8*time.Second)
	cluster.setPartitioned(false)
	cluster.RunFor(2 * time.Second)
	result := cluster.exportAll()
	result.checkFrames(result.programme, "the programme", backstageTime+maxKeyFrameDelay, cluster.Now-time.Second, media.MainVideo)
}

func TestEpochsAreOrderedByCaptureTime(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0, 1}
	cluster := newCluster(t, config)
	for _, server := range cluster.servers[:config.serverCount] {
		server.wallStep = 25 * time.Second
	}
	first, second := cluster.speakers[1], cluster.speakers[2]
	second.id, second.token, first.isTalking, second.isTalking = first.id, first.token, true, true
	cluster.RunFor(startupTime)
	first.startProgram()
	cluster.RunFor(startupTime)
	cluster.setPartitioned(true)
	for _, next := range []*testSpeaker{first, second} {
		first.cutPower()
		next.startProgram()
		cluster.RunFor(4 * time.Second)
	}
	cluster.setPartitioned(false)
	cluster.RunFor(4 * time.Second)
	result := cluster.exportAll()
	var offsets []time.Duration
	for _, frame := range cluster.getSentFrames(0, cluster.Now-time.Second, media.Audio) {
		if frameTime, isPresent := result.programme[frame]; isPresent {
			offsets = append(offsets, frame.captureTime-frameTime)
		} else if frame.savedCount > 0 {
			t.Fatalf("the programme lacks %v, captured at %v, expected all saved audio", frame.chunkID, frame.captureTime)
		}
	}
	if spread := slices.Max(offsets) - slices.Min(offsets); spread > 25*time.Millisecond || len(result.Files) != 3 {
		t.Errorf("audio is up to %v from its capture time in %d files, expected 25ms in the programme and the speaker's two", spread, len(result.Files))
	}
}

func TestBothUsesOfOneLinkInAPartitionAreExported(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions = []int{0, 1}
	cluster := newCluster(t, config)
	first, second := cluster.speakers[1], cluster.speakers[2]
	second.id, second.token, first.isTalking, second.isTalking = first.id, first.token, true, true
	first.startProgram()
	cluster.RunFor(2 * startupTime)
	cluster.setPartitioned(true)
	second.startProgram()
	cluster.RunFor(6 * time.Second)
	healTime := cluster.Now
	cluster.setPartitioned(false)
	cluster.RunFor(5 * time.Second)
	result := cluster.exportAll()
	result.checkFrames(result.speakers, "the speaker's files", startupTime, healTime, everyKind...)
	if !slices.ContainsFunc(result.Files, func(file export.FileSelection) bool { return file.Name == "speakers/Name_1-overlap-1" }) {
		t.Errorf("the export has %d files, expected speakers/Name_1-overlap-1 among them", len(result.Files))
	}
}

func TestExportWithoutARegionsLogWithholdsWhatThatCanHaveTouched(t *testing.T) {
	cluster, liveTime := startShow(t, 2)
	cluster.RunFor(20 * time.Second)
	partitionTime := cluster.Now
	cluster.setPartitioned(true)
	cluster.RunFor(time.Second)
	backstageTime := cluster.command(1, moveBackstage, 5*time.Second)
	ownRegion := cluster.servers[:cluster.config.serverCount]
	result := cluster.selectFrames(export.SelectionOptions{}, ownRegion...)
	result.checkAbsent(backstageTime, cluster.Now, everyKind...)
	result.checkWhole(liveTime+time.Second, partitionTime-11*time.Second)
	if result.Status != archive.Incomplete || len(result.Withheld) != 1 || !strings.Contains(result.Withheld[0].Reason, "control log") {
		t.Errorf("the export withholds %+v with the problems %q, expected one part, for a missing control log", result.Withheld, result.Problems)
	}
	cluster.selectFrames(export.SelectionOptions{IncludesWithheld: true}, ownRegion...).checkWhole(liveTime+time.Second, cluster.Now-time.Second)

	// The region's chunks alone do not make the export complete.
	for _, server := range cluster.servers[len(ownRegion)+1:] {
		files := server.disk.TakeSnapshot()
		files[control.GetFileName(meetingName)] = []byte{}
		server.disk.RestoreSnapshot(files)
	}
	if result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...); result.Status != archive.Incomplete {
		t.Errorf("an export with two damaged logs of three has the problems %q, expected it to be incomplete", result.Problems)
	}
}

func TestCommandDuringAnExportAppliesToTheChunksThatItReads(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.speakers[1].setOffline(true)
	directories := make([]fstest.MapFS, len(cluster.servers))
	var sources []archive.Source
	copyDisks := func() {
		for index, server := range cluster.servers {
			for name, data := range server.disk.TakeSnapshot() {
				directories[index][name] = &fstest.MapFile{Data: data}
			}
		}
	}
	for index := range directories {
		directories[index] = fstest.MapFS{}
		sources = append(sources, archive.DirectorySource{Files: directories[index]})
	}
	copyDisks()
	recording, err := archive.Open(t.Context(), meetingName, sources)
	testutil.CheckNoError(t, err)
	backstageTime := cluster.command(0, moveBackstage, 2*time.Second)
	cluster.speakers[1].setOffline(false)
	cluster.RunFor(3 * time.Second)
	copyDisks()
	cluster.selectFromArchive(recording, export.SelectionOptions{}).checkAbsent(backstageTime, cluster.Now, everyKind...)
}

func TestEarlierRunOfAllNodesIsExportedAfterALaterEnd(t *testing.T) {
	cluster, liveTime := startShow(t, 1)
	stopTime := cluster.Now
	cluster.RunFor(2 * time.Second)
	cluster.speakers[1].cutPower()
	for _, server := range cluster.servers {
		server.cutPower()
		server.wallStep = -time.Hour
		cluster.startServer(server)
	}
	cluster.RunFor(startupTime)
	cluster.command(0, endMeeting, sealTime)
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkStatus(archive.Unverified, "speaker 1 in epoch")
	result.checkWhole(liveTime+time.Second, stopTime)
}

func TestRunWhoseHistoryIsGoneKeepsItsCommandsAndHasItsEpochWithheld(t *testing.T) {
	cluster, _ := startShow(t, 1)
	cluster.speakers[1].cutPower()
	for _, server := range cluster.servers {
		server.cutPower()
		files := server.disk.TakeSnapshot()
		maps.DeleteFunc(files, func(name string, _ []byte) bool { return strings.HasPrefix(name, "rec-") })
		server.disk.RestoreSnapshot(files)
		cluster.startServer(server)
	}
	restartTime := cluster.Now
	cluster.RunFor(startupTime)
	cluster.startSpeakers()
	result := cluster.selectFrames(export.SelectionOptions{}, cluster.servers...)
	result.checkWhole(restartTime, cluster.Now-time.Second)
	// The speaker has resent the last file of its spool.
	result.checkAbsent(0, restartTime, everyKind...)
	if result.Status != archive.Incomplete || len(result.Withheld) != 1 || result.Withheld[0].Epoch != cluster.frames[0].stream.Epoch {
		t.Errorf("the export withholds %+v with the problems %q, expected the first epoch", result.Withheld, result.Problems)
	}
}

func TestFramesAboveTheRateLimitOrInBurstsAreRecordedWhole(t *testing.T) {
	config := getDefaultConfig()
	config.speakerRegions, config.regionCount = []int{0}, 1
	config.settings.Speaker.MaxBitrate = 500_000
	cluster := newCluster(t, config)
	publisher, capturedCount := cluster.speakers[1], 0
	publisher.ignoresKeyRequests = true
	var burst []media.Frame
	publisher.filterFrame = func(frame *media.Frame) bool {
		capturedCount++
		if frame.Kind != media.Audio {
			return true
		}
		held := *frame
		held.Payload = slices.Clone(frame.Payload)
		burst = append(burst, held)
		for isDue := len(burst) == 50; isDue && len(burst) > 0; burst = burst[1:] {
			testutil.CheckNoError(t, publisher.machine.PublishFrame(publisher.process.readClock(), burst[0]))
		}
		return false
	}
	cluster.startSpeakers()
	cluster.RunFor(10 * time.Second)
	endTime := cluster.Now
	cluster.RunFor(5 * time.Second)
	if status := publisher.getStatus(); !status.IsRateLimited || len(cluster.frames)+len(burst) != capturedCount {
		t.Errorf("%d of %d frames were numbered with status %+v, expected all, at the rate limit", len(cluster.frames), capturedCount, status)
	}
	cluster.exportAll().checkWhole(0, endTime)
}
