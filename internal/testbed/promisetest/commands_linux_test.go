package promisetest_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

// Speakers 0 and 2 are in region 0, and 1 and 3 in region 1. The last one is never on stage.
const commandSpeakerCount = 5

var commandAttendeeCounts = [regionCount]int{60, 20}

// commandRun is a meeting that starts waiting, with real codecs and a producer.
type commandRun struct {
	*meetingRun
	producer       *producer
	spoolDirectory string
	record         commandMeetingRecord
}

func TestPromisesHoldForCommandsUnderFaults(t *testing.T) {
	if !*isEnabled {
		t.Skip("needs -promises")
	}
	if !enterNamespace(t) {
		return
	}
	run := &commandRun{spoolDirectory: t.TempDir(), meetingRun: startCluster(t, func(cluster *config.Cluster) {
		for index := range cluster.Servers {
			cluster.Servers[index].StartLive = false
		}
	})}
	run.hasClips, run.record.meetingRecord = true, &run.meetingRun.record
	run.deleteSoundCheck()
	run.startMeeting()
	run.injectSpeakerOutage()
	run.injectPartitions()
	run.injectFullDisks()
	run.restartOnStaleDisks()
	run.injectDamage()
	run.endMeeting()
	run.recordExports()
	check := checkCommandRecord(&run.record)
	check.reportResults(t)
	checkCommandCorruptionsAreDetected(t, &run.record, check)
}

func getSpeakerSubject(index int) string { return fmt.Sprint("speaker-", index) }

// commandSpeaker gives a command for the speaker at speakerIndex to the server at serverIndex, at second.
func (run *commandRun) commandSpeaker(
	second float64, serverIndex int, kind control.ActionKind, speakerIndex int, expected commandOutcome,
) *commandRecord {
	sleepUntil(second)
	action := control.Action{Kind: kind, Subject: getSpeakerSubject(speakerIndex)}
	return run.producer.submitCommand(serverIndex, auth.Producer, action, expected)
}

func (run *commandRun) expectRefusedDeletion() {
	output, err := run.runRecordingCommand("delete", "--meeting", meetingName, "--yes")
	if err == nil {
		run.t.Errorf("deletion of the live meeting at %v succeeded, expected a refusal: %s", readTime(), output)
	}
}

// deleteSoundCheck records a speaker before the meeting, and deletes that.
func (run *commandRun) deleteSoundCheck() {
	const idleDuration = 6 * time.Second
	run.addSpeakerRecord()
	run.startSpeaker(0, run.spoolDirectory)
	time.Sleep(2 * time.Second)
	run.speakers[0].stopSources()
	run.speakers[0].agent.Stop()
	run.record.deletedSpeaker, run.record.speakers = run.record.speakers[0], nil
	time.Sleep(idleDuration)
	_, err := run.runRecordingCommand("clear", "--meeting", meetingName, "--yes")
	testutil.CheckNoError(run.t, err)
}

func (run *commandRun) startMeeting() {
	originTime = time.Now()
	run.producer = startProducer(run.meetingRun)
	for index := range commandSpeakerCount {
		run.addSpeakerRecord()
		run.startSpeaker(index, run.spoolDirectory)
	}
	for region, count := range commandAttendeeCounts {
		for index := range count {
			run.startAttendee(region, map[bool]attendeeKind{true: udpBlockedAttendee}[index%10 == 9])
		}
	}
	run.commandSpeaker(1, 0, control.MoveOnStage, 0, completeOutcome)
	run.commandSpeaker(1, 1, control.MoveOnStage, 1, completeOutcome)
	sleepUntil(3)
	run.producer.submitCommand(4, auth.Producer, control.Action{Kind: control.GoLive}, completeOutcome)
	run.commandSpeaker(5, 3, control.MoveOnStage, 2, completeOutcome)
	run.commandSpeaker(6, 5, control.MoveOnStage, 3, completeOutcome)
	run.commandSpeaker(7, 3, control.MuteSpeaker, 0, completeOutcome)
	run.commandSpeaker(9, 1, control.UnmuteSpeaker, 0, completeOutcome)
	run.producer.submitCommand(2, auth.Attendee, control.Action{Kind: control.EndMeeting}, refusedOutcome)
	run.producer.submitCommand(5, auth.Operator, control.Action{Kind: control.MoveOnStage, Subject: getSpeakerSubject(4)}, refusedOutcome)
	run.expectRefusedDeletion()
}

// cutOffSpeaker drops the packets of the speaker at index from startSecond until the returned function is called.
func (run *commandRun) cutOffSpeaker(startSecond float64, index int) (reconnectAt func(second float64)) {
	sleepUntil(startSecond)
	port := run.speakers[index].agent.Host.Socket.GetAddress().Port()
	return run.dropPackets(fmt.Sprint("udp sport ", port), fmt.Sprint("udp dport ", port))
}

// dropPackets sets the packet filter until the returned function is called.
func (run *commandRun) dropPackets(expressions ...string) (healAt func(second float64)) {
	start := readTime()
	run.setDropRules(expressions...)
	return func(second float64) {
		sleepUntil(second)
		run.setDropRules()
		run.record.faults = append(run.record.faults, interval{start, readTime()})
	}
}

// injectSpeakerOutage gives commands that the speaker learns of only after their reversal.
func (run *commandRun) injectSpeakerOutage() {
	reconnectAt := run.cutOffSpeaker(11, 2)
	run.commandSpeaker(13, 4, control.MoveBackstage, 2, completeOutcome)
	run.commandSpeaker(15, 1, control.MoveOnStage, 2, completeOutcome)
	run.commandSpeaker(17, 0, control.MuteSpeaker, 2, completeOutcome)
	run.commandSpeaker(18, 5, control.UnmuteSpeaker, 2, completeOutcome)
	reconnectAt(19)
}

func (run *commandRun) injectPartitions() {
	sleepUntil(22)
	healAt := run.dropPackets(run.matchBackbone()...)
	run.commandSpeaker(23, 0, control.MoveBackstage, 1, pendingOutcome)
	run.commandSpeaker(25, 3, control.MoveOnStage, 1, pendingOutcome).isConcurrent = true
	run.commandSpeaker(26, 4, control.MuteSpeaker, 2, pendingOutcome)
	healAt(28)
	run.commandSpeaker(31, 2, control.MoveOnStage, 1, completeOutcome)
	run.commandSpeaker(31, 5, control.UnmuteSpeaker, 2, completeOutcome)

	// Server 1 reaches speakers and attendees, and no other server.
	sleepUntil(33)
	healAt = run.dropPackets(run.matchServerLinks(1)...)
	run.commandSpeaker(33.3, 1, control.MuteSpeaker, 3, pendingOutcome)
	run.commandSpeaker(35, 0, control.MoveBackstage, 0, pendingOutcome)
	run.commandSpeaker(36, 1, control.MoveOnStage, 4, refusedOutcome)
	run.expectRefusedDeletion()
	healAt(38)
	run.commandSpeaker(41, 1, control.MoveOnStage, 0, completeOutcome)
	run.commandSpeaker(41, 4, control.UnmuteSpeaker, 3, completeOutcome)
}

// matchServerLinks matches the datagrams between the server at index and all other servers.
func (run *commandRun) matchServerLinks(index int) (expressions []string) {
	own := run.deployment.GetServer(run.cluster.Servers[index].ID).IngestAddress
	for _, server := range run.cluster.Servers {
		others := []netip.AddrPort{run.deployment.GetServer(server.ID).IngestAddress}
		for _, proxy := range server.ServerAddresses {
			others = append(others, proxy)
		}
		for _, other := range others {
			const format = "udp sport %d udp dport %d"
			expressions = append(expressions, fmt.Sprintf(format, own.Port(), other.Port()), fmt.Sprintf(format, other.Port(), own.Port()))
		}
	}
	return expressions
}

func (run *commandRun) injectFullDisks() {
	setFileSizeLimit := func(limitBytes uint64) {
		for _, server := range run.servers {
			limit := unix.Rlimit{Cur: limitBytes, Max: unix.RLIM_INFINITY}
			testutil.CheckNoError(run.t, unix.Prlimit(server.Process.Pid, unix.RLIMIT_FSIZE, &limit, nil))
		}
	}
	sleepUntil(43)
	setFileSizeLimit(0)
	run.commandSpeaker(44, 3, control.MoveBackstage, 2, pendingOutcome)
	run.commandSpeaker(46, 0, control.MoveOnStage, 4, refusedOutcome)
	sleepUntil(48)
	setFileSizeLimit(unix.RLIM_INFINITY)
	run.commandSpeaker(50, 2, control.MoveOnStage, 2, completeOutcome)
}

// restartOnStaleDisks stops all servers, and first starts the two that lack the last commands: one on an old disk and one
// on an empty disk.
func (run *commandRun) restartOnStaleDisks() {
	sleepUntil(52)
	start := readTime()
	run.killServers(0)
	run.commandSpeaker(53, 1, control.MoveBackstage, 0, pendingOutcome)
	run.producer.submitCommand(4, auth.Producer, control.Action{Kind: control.RevokeSubject, Text: removedSubject}, pendingOutcome)
	run.commandSpeaker(55, 3, control.MuteSpeaker, 1, pendingOutcome)
	sleepUntil(57)
	run.killServers(1, 2, 3, 4, 5)
	run.replaceDisk(3, run.t.TempDir())
	// Speaker 0 forgets that it is backstage, and speaker 3 has unsaved chunks in its spool.
	run.restartSpeaker(0, run.spoolDirectory, 0)
	sleepUntil(59)
	run.restartSpeaker(3, run.spoolDirectory, 0)
	run.startServers(0, 3)
	for index := range 6 {
		run.startAttendee(index%regionCount, removedAttendee)
	}
	for offset, index := range []int{5, 1, 4, 2} {
		sleepUntil(66 + float64(offset))
		run.startServers(index)
	}
	run.commandSpeaker(75, 0, control.MoveOnStage, 0, completeOutcome)
	run.commandSpeaker(75, 3, control.UnmuteSpeaker, 1, completeOutcome)
	run.record.faults = append(run.record.faults, interval{start, readTime()})
}

// injectDamage damages the files of the same two servers: those of server 0 between two starts, and those of server 3
// while it runs.
func (run *commandRun) injectDamage() {
	run.commandSpeaker(78, 2, control.MoveBackstage, 2, completeOutcome)
	sleepUntil(79)
	run.killServers(0)
	run.signalServers(syscall.SIGSTOP, 3)
	for _, index := range []int{0, 3} {
		run.editFiles(index, control.GetFileName(meetingName), func(data []byte) {
			data[bytes.LastIndex(data, []byte(getSpeakerSubject(2)))+len("speaker-")] ^= 1
		})
		run.editFiles(index, "rec-*.seg", func(data []byte) { clear(data[:len(data)/2]) })
	}
	run.signalServers(syscall.SIGCONT, 3)
	run.startServers(0)
	sleepUntil(84)
	run.producer.submitCommand(0, auth.Producer, control.Action{Kind: control.RevokeSubject, Text: getSpeakerSubject(3)}, completeOutcome)
	run.record.speakers[3].hasCrashed = true
	run.commandSpeaker(85, 5, control.MoveOnStage, 3, refusedOutcome)
}

// editFiles overwrites the files of the server at index that match pattern.
func (run *commandRun) editFiles(index int, pattern string, edit func(data []byte)) {
	paths, err := filepath.Glob(filepath.Join(run.getDataDirectory(index), pattern))
	if len(paths) == 0 {
		run.t.Fatalf("server %d has no file %s: %v", index, pattern, err)
	}
	for _, path := range paths {
		data, err := os.ReadFile(path)
		testutil.CheckNoError(run.t, err)
		edit(data)
		testutil.CheckNoError(run.t, os.WriteFile(path, data, 0o600))
	}
}

// endMeeting ends the meeting during a speaker's outage and while server 2 is down, which then starts first.
func (run *commandRun) endMeeting() {
	reconnectAt := run.cutOffSpeaker(86, 1)
	sleepUntil(89)
	run.killServers(2)
	sleepUntil(90)
	run.producer.submitCommand(1, auth.Producer, control.Action{Kind: control.EndMeeting}, pendingOutcome)
	sleepUntil(92)
	run.killServers(0, 1, 3, 4, 5)
	run.startServers(2)
	reconnectAt(94)
	sleepUntil(95)
	run.startServers(5, 4, 3, 1, 0)
	sleepUntil(100)
	run.producer.submitCommand(2, auth.Producer, control.Action{Kind: control.GoLive}, refusedOutcome)
	for _, attendee := range run.attendees {
		attendee.host.Close()
	}
	for _, speaker := range run.speakers[:commandSpeakerCount] {
		speaker.stopSources()
	}
	for _, speaker := range run.speakers[:commandSpeakerCount] {
		speaker.agent.Stop()
	}
	// The sound check's spool learns that its chunks need no further copy. An export that has one fails as wrong_chunk.
	deletedEpoch, first := run.record.deletedSpeaker.sent[0].first.stream.Epoch, run.record.speakers[0]
	first.saveEvents = slices.DeleteFunc(first.saveEvents, func(event saveEvent) bool { return event.first.stream.Epoch == deletedEpoch })
	run.record.commands, run.record.samples = run.producer.commands, run.producer.finishRecord()
}

// recordExports exports from all servers, and then from the damaged servers with one sibling each.
func (run *commandRun) recordExports() {
	recordFiles := func(arguments ...string) {
		outputDirectory := run.t.TempDir()
		_, err := run.runRecordingCommand(append([]string{"export", "--out", outputDirectory}, arguments...)...)
		if err != nil {
			run.t.Errorf("export %d of playable files: %v", len(run.record.fileSets), err)
		}
		run.record.fileSets = append(run.record.fileSets, readExportedFiles(run.t, outputDirectory))
	}
	run.recordExport(archive.Complete)
	recordFiles()
	run.killServers(1, 4)
	run.recordExport(archive.Complete)
	recordFiles("--no-mp4", "--region", "america")
}
