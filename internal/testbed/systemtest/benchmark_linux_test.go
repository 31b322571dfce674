package systemtest_test

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/testutil"
)

// The benchmarks measure one unmodified meshrelay process from outside, for one second per iteration.
// The load runs in the benchmark's process, and needs a large idle machine.
//
//	go test ./internal/testbed/systemtest -run '^$' -bench . -benchtime 10x

const (
	// settleDuration lets an audience reach full quality.
	settleDuration = 4 * time.Second
	// minFullQualityRate is 92% of an attendee's payload in bit/s.
	minFullQualityRate = 1_700_000
	// shownSpeakerCount is the active speaker and four thumbnails.
	shownSpeakerCount = 5
)

func (running *process) readCPUSeconds(b *testing.B) float64 {
	const schedulerClock = 2 // The encoding of clock_getcpuclockid(3).
	var reading unix.Timespec
	testutil.CheckNoError(b, unix.ClockGettime(int32(^running.command.Process.Pid<<3|schedulerClock), &reading))
	return float64(reading.Nano()) / 1e9
}

func (running *process) readResidentKibibytes(b *testing.B) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", running.command.Process.Pid))
	testutil.CheckNoError(b, err)
	value, err := strconv.ParseFloat(string(regexp.MustCompile(`VmRSS:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	testutil.CheckNoError(b, err)
	return value
}

// measureRates returns the cores that each process uses, and the rate of each byte counter in Mbit/s.
func measureRates(b *testing.B, processes []*process, counters ...func() int64) (coreCounts, rates []float64) {
	time.Sleep(settleDuration)
	startSeconds, startValues := make([]float64, len(processes)), make([]int64, len(counters))
	for index, running := range processes {
		startSeconds[index] = running.readCPUSeconds(b)
	}
	for index, counter := range counters {
		startValues[index] = counter()
	}
	for b.Loop() {
		time.Sleep(time.Second)
	}
	for index, running := range processes {
		coreCounts = append(coreCounts, (running.readCPUSeconds(b)-startSeconds[index])/b.Elapsed().Seconds())
	}
	for index, counter := range counters {
		rates = append(rates, float64(counter()-startValues[index])*8/1e6/b.Elapsed().Seconds())
	}
	return coreCounts, rates
}

// waitForMainVideo waits until attendeeCount attendees play at least minFullQualityRate on average.
func waitForMainVideo(b *testing.B, attendeeCount int, getPayloadBytes func() int64) {
	testutil.WaitUntil(b, "the attendees receive main video", func() bool {
		startBytes := getPayloadBytes()
		time.Sleep(time.Second)
		return getPayloadBytes()-startBytes >= int64(attendeeCount)*minFullQualityRate/8
	})
}

// BenchmarkServerFeed lifts the cap, and lets the server feed every attendee. It counts the payload
// that they play, against all of the server's work, ingest and recording included.
func BenchmarkServerFeed(b *testing.B) {
	for _, size := range []struct {
		path          string
		attendeeCount int
	}{{"UDP", 100}, {"TCP", 100}, {"WHEP", 100}, {"UDP", 300}, {"TCP", 300}, {"WHEP", 300}, {"UDP", 600}, {"TCP", 600}} {
		b.Run(fmt.Sprintf("%s,attendees=%d", size.path, size.attendeeCount), func(b *testing.B) {
			load := startLoad(b, loadSpec{assignments: []string{"egress.cap=100"}})
			load.startSpeakers(shownSpeakerCount, true)
			var viewerBytes atomic.Int64
			getPayloadBytes := viewerBytes.Load
			if size.path == "WHEP" {
				for range size.attendeeCount {
					watchByWHEP(b, load.cluster.Agent.Servers[0], load.issueAttendeeToken(), &viewerBytes)
				}
			} else {
				group := load.startAudience(audienceSpec{Count: size.attendeeCount, JoinDuration: 2 * time.Second, UploadLimit: -1, IsUDPBlocked: size.path == "TCP"})
				getPayloadBytes = func() int64 { return group.getTotals().PayloadBytes }
			}
			waitForMainVideo(b, size.attendeeCount, getPayloadBytes)
			coreCounts, rates := measureRates(b, load.servers, getPayloadBytes)
			b.ReportMetric(rates[0]/coreCounts[0], "Mbit/s/core")
			b.ReportMetric(rates[0]/float64(size.attendeeCount), "Mbit/s/attendee")
		})
	}
}

// BenchmarkServerAllHands runs the 18 servers and 12 speakers of the reference meeting, with TLS. One region has
// attendees, of whom 5% have no UDP. 2,222 is the mean of a server in that meeting. Their cost is the CPU time of
// a server without attendees, and what the region's servers use more than other regions' servers.
func BenchmarkServerAllHands(b *testing.B) {
	const regionCount, serverCount, speakerCount, fallbackDivisor = 6, 3, 12, 20
	for _, size := range []struct {
		path          string
		attendeeCount int
	}{{"UDP", 200}, {"UDP", 2222}, {"WebSocket", 200}, {"WebSocket", 2222}} {
		b.Run(fmt.Sprintf("%s,attendees=%d", size.path, size.attendeeCount), func(b *testing.B) {
			attendeeCount, usesWebSocket := size.attendeeCount, size.path == "WebSocket"
			load := startLoad(b, loadSpec{regionCount: regionCount, serverCount: serverCount, usesTLS: true})
			load.startSpeakers(speakerCount, true)
			fallbackCount := attendeeCount / fallbackDivisor
			peers := load.startAudience(audienceSpec{
				Count: attendeeCount - fallbackCount, JoinDuration: time.Duration(attendeeCount) * 5 * time.Millisecond, IsUDPBlocked: usesWebSocket, HasLAN: usesWebSocket,
			})
			blocked := load.startAudience(audienceSpec{Count: fallbackCount, JoinDuration: time.Second, IsUDPBlocked: true})
			getPeerBytes, getBlockedBytes := func() int64 { return peers.getTotals().PayloadBytes }, func() int64 { return blocked.getTotals().PayloadBytes }
			waitForMainVideo(b, attendeeCount-fallbackCount, getPeerBytes)
			waitForMainVideo(b, fallbackCount, getBlockedBytes)
			coreCounts, rates := measureRates(b, load.servers, getPeerBytes, getBlockedBytes, func() int64 { return int64(load.readMetric("meshrelay_egress_bytes_total")) })
			var regionCores, emptyCores, maxKibibytes float64
			for index, coreCount := range coreCounts {
				if index < serverCount {
					regionCores, maxKibibytes = regionCores+coreCount, max(maxKibibytes, load.servers[index].readResidentKibibytes(b))
				} else {
					emptyCores += coreCount / float64(len(coreCounts)-serverCount)
				}
			}
			b.ReportMetric(float64(attendeeCount)/(regionCores-(serverCount-1)*emptyCores), "attendees/core")
			b.ReportMetric(emptyCores, "cores-empty")
			b.ReportMetric(maxKibibytes/1024, "MiB")
			b.ReportMetric((rates[0]+rates[1])/float64(attendeeCount), "Mbit/s/attendee")
			b.ReportMetric(100*rates[2]/(rates[0]+rates[1]), "%egress")
		})
	}
}

// BenchmarkServerJoins lets attendees join for two seconds, while others listen to a speaker without
// video. It reports the share of the newcomers that play audio one second after the last has started.
func BenchmarkServerJoins(b *testing.B) {
	const joinSeconds = 2
	for _, size := range []struct{ cellCount, presentCount, joinRate int }{
		{1, 1000, 1000}, {1, 4000, 2000}, {2, 10000, 2000}, {4, 10000, 2000},
	} {
		b.Run(fmt.Sprintf("cells=%d,present=%d,rate=%d", size.cellCount, size.presentCount, size.joinRate), func(b *testing.B) {
			// With video, an attendee would deliver 57 times the bytes, and earn the server as many times the budget.
			load := startLoad(b, loadSpec{cellCount: size.cellCount, assignments: []string{"egress.cap=14"}})
			load.startSpeakers(shownSpeakerCount, false)
			server, pool := load.servers[0], load.startAttendeePool()
			emptyKibibytes := server.readResidentKibibytes(b)
			present := pool.addAttendees(size.presentCount, time.Duration(size.presentCount)*time.Millisecond)
			testutil.WaitUntil(b, "every attendee has joined", func() bool { return present.joinedCount.Load() == int64(size.presentCount) })
			runtime.GC()
			coreCounts, _ := measureRates(b, load.servers)
			b.ReportMetric(coreCounts[0], "cores-before")
			b.ReportMetric((server.readResidentKibibytes(b)-emptyKibibytes)/float64(size.presentCount), "KiB/attendee")

			newcomers := pool.addAttendees(joinSeconds*size.joinRate, joinSeconds*time.Second)
			playedBefore, skippedBefore, startSeconds := present.audioFrames.Load(), present.skippedAudioChunks.Load(), server.readCPUSeconds(b)
			missingBefore := present.missingAudioChunks.Load()
			pool.maxIteration.Store(0)
			time.Sleep((joinSeconds + 1) * time.Second)
			b.ReportMetric((server.readCPUSeconds(b)-startSeconds)/(joinSeconds+1), "cores-during")
			b.ReportMetric(100*float64(newcomers.joinedCount.Load())/float64(joinSeconds*size.joinRate), "%joined")
			b.ReportMetric(load.readMetric("meshrelay_fallback_connections"), "fallbacks")
			b.ReportMetric(load.readMetric("meshrelay_egress_dropped_packets_total"), "over-budget")
			time.Sleep(2 * time.Second) // A gap is reported when audio resumes.
			b.ReportMetric(float64(present.audioFrames.Load()-playedBefore), "audio-played")
			b.ReportMetric(float64(present.skippedAudioChunks.Load()-skippedBefore), "audio-skipped")
			b.ReportMetric(float64(present.missingAudioChunks.Load()-missingBefore), "audio-missing")
			b.ReportMetric(float64(pool.maxIteration.Load())/1e6, "ms-load-lag")
		})
	}
}

// BenchmarkAgent measures an attendee process that plays the meeting to a WHEP client: as a leaf, and
// as the only uploader for 25 other attendees.
func BenchmarkAgent(b *testing.B) {
	for _, role := range []struct {
		name, uploadLimit string
		others            audienceSpec
	}{
		{"leaf", "off", audienceSpec{Count: 6, JoinDuration: time.Second}},
		{"relay", "unlimited", audienceSpec{Count: 25, JoinDuration: time.Second, UploadLimit: -1}},
	} {
		b.Run(role.name, func(b *testing.B) {
			load := startLoad(b, loadSpec{assignments: []string{"mesh.max_fan_out=25", "egress.cap=100"}})
			load.startSpeakers(shownSpeakerCount, true)
			token := load.issueAttendeeToken()
			agent := startProcess(b, nil, "attendee", "--listen-http=127.0.0.1:0", "--upload-limit", role.uploadLimit, "--server", load.cluster.Agent.Servers[0], token)
			agent.waitForLog(b, `"state":"joined"`)
			load.startAudience(role.others)
			var playedBytes atomic.Int64
			watchByWHEP(b, regexp.MustCompile(`http://[\d.:]+`).FindString(agent.readLog(b)), token, &playedBytes)
			coreCounts, rates := measureRates(b, []*process{agent}, playedBytes.Load, func() int64 { return agent.readStatus(b).UploadedBytes })
			b.ReportMetric(100*coreCounts[0], "%core")
			b.ReportMetric(agent.readResidentKibibytes(b)/1024, "MiB")
			b.ReportMetric(rates[0], "Mbit/s-played")
			b.ReportMetric(rates[1], "Mbit/s-uploaded")
			b.ReportMetric(float64(agent.readStatus(b).ConsumerCount), "neighbors")
		})
	}
}
