package studio

import (
	"testing"
	"time"
)

// ffmpeg sends a file by decoding times, so its audio is current. A live encoder that sends the same packets at the same times has
// captured each picture before that, and so has held its audio back.
func TestAudioBesideBFramesHasASpanThatHoldsAFileAndALiveSource(t *testing.T) {
	t.Parallel()
	line := &timeline{}
	var liveDelay time.Duration
	for _, packet := range encodePackets(t, sourceOptions+"-r 5 -t 4 -x264-params bframes=1:b-adapt=0", "flv") {
		now := simulationStart.Add(packet.decodingTime)
		line.addPacket(now, 0, &packet)
		if liveDelay = max(liveDelay, packet.presentationOffset); packet.kind != audioTrack || packet.isConfig {
			continue
		}
		earliest, latest := line.getSourceSpan(packet.decodingTime)
		if now.Sub(latest).Abs() > maxDatingError || (now.Sub(earliest)-liveDelay).Abs() > maxDatingError {
			t.Fatalf("audio is dated from %v to %v after it was sent, expected from %v to 0s", earliest.Sub(now), latest.Sub(now), -liveDelay)
		}
	}
	if liveDelay < 300*time.Millisecond {
		t.Errorf("the greatest presentation offset is %v, expected at least 300ms", liveDelay)
	}
}

func TestStandingBacklogKeepsItsEarliestSourceTime(t *testing.T) {
	const interval, backlog, duration = 100 * time.Millisecond, 2 * time.Second, 10 * time.Minute
	line, datingError := &timeline{}, time.Duration(0)
	for mediaTime := time.Duration(0); mediaTime <= duration; mediaTime += interval {
		captureTime, packet := simulationStart.Add(mediaTime), inputPacket{decodingTime: mediaTime}
		line.addPacket(captureTime.Add(min(max(mediaTime-10*time.Second, 0), backlog)), 0, &packet)
		earliest, _ := line.getSourceSpan(packet.decodingTime)
		datingError = earliest.Sub(captureTime).Round(time.Millisecond)
	}
	if datingError > maxDatingError {
		t.Errorf("the earliest source time is %v after the capture, expected at most %v with a backlog of %v for %v", datingError, maxDatingError, backlog, duration)
	}
}

func TestSlowClockIsFollowedThroughBurstsAndPauses(t *testing.T) {
	const interval, driftDivisor = 100 * time.Millisecond, 2000
	for _, testCase := range []struct{ burstDuration, sendInterval time.Duration }{{time.Second, time.Second}, {interval, 20 * time.Minute}} {
		line := &timeline{}
		for sendTime := time.Hour; sendTime < 3*time.Hour; sendTime += testCase.sendInterval {
			now, packet := simulationStart.Add(sendTime+sendTime/driftDivisor), inputPacket{}
			for age := testCase.burstDuration - interval; age >= 0; age -= interval {
				packet = inputPacket{decodingTime: sendTime - age}
				line.addPacket(now, 0, &packet)
			}
			if earliest, _ := line.getSourceSpan(packet.decodingTime); now.Sub(earliest) > time.Millisecond {
				t.Fatalf("with %+v, the packet at %v is dated %v before its arrival, expected 0s", testCase, sendTime, now.Sub(earliest))
			}
		}
	}
}

// A transcoder outputs such audio only after all of it has arrived. A live source's queue would be captured a pause earlier.
func TestAudioThatIsSentAheadOfAPausedVideoHasASpanUpToItsArrival(t *testing.T) {
	const interval, scene, period = 20 * time.Millisecond, 2 * time.Second, 10 * time.Second
	line := &timeline{}
	for start := time.Duration(0); start < 3*period; start += period {
		var packets []numberedPacket
		for mediaTime := start; mediaTime < start+period; mediaTime += interval {
			now := simulationStart.Add(min(mediaTime, start+scene))
			if mediaTime < start+scene {
				line.addPacket(now, 0, &inputPacket{kind: videoTrack, decodingTime: mediaTime})
			}
			packets = append(packets, numberedPacket{inputPacket{decodingTime: mediaTime}, now})
			line.addPacket(now, 0, &packets[len(packets)-1].inputPacket)
		}
		for index, packet := range packets {
			earliest, latest := line.getSourceSpan(packet.decodingTime)
			queueTime := simulationStart.Add(start + time.Duration(index)*interval - period + scene)
			if latest.Sub(packet.captureTime).Abs() > maxDatingError || earliest.Sub(queueTime).Abs() > maxDatingError {
				t.Fatalf("packet %d after %v is dated from %v to %v after its arrival, expected from %v to 0s",
					index, start, earliest.Sub(packet.captureTime), latest.Sub(packet.captureTime), queueTime.Sub(packet.captureTime))
			}
		}
	}
}
