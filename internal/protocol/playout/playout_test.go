package playout_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/playout"
	"example.com/meshrelay/internal/protocol/store"
)

func TestReorderedAudioPlaysAtAFixedDelay(t *testing.T) {
	f := newFixture(t, stripe.AudioLevel)
	f.scheduleSource(source{stream: audioStream, frameCount: 10, manifestDelays: map[int]int{0: 300, 4: 470}})
	f.runUntil(1500)
	f.checkPlayed(audioStream, 0, 10)
	for _, frame := range f.played[audioStream] {
		if frame.age != playoutDelay*time.Millisecond {
			t.Errorf("frame %d played at age %v, expected %d ms", frame.index, frame.age, playoutDelay)
		}
	}
}

func TestLateAndLostAudioIsSkipped(t *testing.T) {
	f := newFixture(t, stripe.AudioLevel)
	f.scheduleSource(source{stream: audioStream, frameCount: 10, manifestDelays: map[int]int{2: 490, 3: lost, 4: 505, 9: 511}})
	f.runUntil(1500)
	f.checkPlayed(audioStream, 0, 3, 5, 9)
	if actual, expected := f.TakeCounts(), (playout.Counts{DeliveredBytes: 7}); actual != expected {
		t.Errorf("counts are %+v, expected %+v", actual, expected)
	}
}

type bufferingPlayer struct{ *fixture }

func (bufferingPlayer) GetAudioLead() time.Duration { return 100 * time.Millisecond }

// TakeLoss reports every fifth frame as lost.
func (player bufferingPlayer) TakeLoss(media.Kind) bool {
	return len(player.played[audioStream])%5 == 0
}

func TestReceptionOmitsWhatABufferingPlayerHasLost(t *testing.T) {
	f := newFixture(t, stripe.AudioLevel)
	f.Playout = playout.New(&f.store, bufferingPlayer{f}, playoutDelay*time.Millisecond)
	f.SetClock(region, time.Millisecond)
	f.scheduleSource(source{stream: audioStream, frameCount: 250})
	f.runUntil(5000)
	if seconds := f.GetReception(getLocalTime(f.now)).Seconds; len(seconds) != 1 || seconds[0].AudioCount != 40 {
		t.Errorf("the seconds are %+v, expected one with 40 of its 50 audio chunks", seconds)
	}
}

func TestBufferingPlayerGetsAudioEarlyExceptAfterAGap(t *testing.T) {
	f := newFixture(t, stripe.AudioLevel)
	f.Playout = playout.New(&f.store, bufferingPlayer{f}, playoutDelay*time.Millisecond)
	f.SetClock(region, time.Millisecond)
	f.scheduleSource(source{stream: audioStream, frameCount: 40, manifestDelays: map[int]int{10: 490, 25: lost}})
	f.runUntil(2000)
	f.checkPlayed(audioStream, 0, 25, 26, 40)
	expectedAges := map[int]time.Duration{0: 480, 9: 380, 10: 490, 11: 470, 24: 380, 26: 480, 39: 380}
	for _, frame := range f.played[audioStream] {
		if expected, isListed := expectedAges[frame.index]; isListed && frame.age != expected*time.Millisecond {
			t.Errorf("frame %d played at age %v, expected %d ms", frame.index, frame.age, expected)
		}
	}
}

func TestAudioIsSkippedAfterPreemption(t *testing.T) {
	f := newFixture(t, stripe.AudioLevel)
	readCount := 0
	f.ReadClock = func() clock.Instant {
		if readCount++; readCount == 4 {
			return getLocalTime(f.now + 100)
		}
		return getLocalTime(f.now)
	}
	f.scheduleSource(source{stream: audioStream, frameCount: 10})
	f.runUntil(1500)
	f.checkPlayed(audioStream, 0, 3, 4, 10)
}

func TestOnlyAudioThatExpiredDuringAStallCountsAsStalled(t *testing.T) {
	f := newFixture(t, stripe.AudioLevel)
	f.scheduleSource(source{stream: audioStream, frameCount: 50, manifestDelays: map[int]int{10: 580, 12: lost, 34: 100, 35: 80, 36: 60, 37: 40, 38: 20}})
	f.runUntil(670)
	f.now = 780 // Chunks 10 to 13 have expired. Chunk 10 arrives late, and chunk 12 never.
	f.runUntil(1070)
	f.SetClock(clock.Region{ID: region.ID, Offset: region.Offset + 100*time.Millisecond}, time.Millisecond)
	f.runUntil(2000)
	f.checkPlayed(audioStream, 0, 10, 14, 30, 34, 50)
	if f.stalledCount != 2 {
		t.Errorf("stalledCount is %d, expected 2 for chunks 11 and 13", f.stalledCount)
	}
}

func TestAudioThatIsDatedBeforeItsPredecessorIsPlayed(t *testing.T) {
	f := newFixture(t, stripe.AudioLevel)
	f.scheduleSource(source{stream: audioStream, frameCount: 10, datingErrors: map[int]int{5: -60}})
	f.runUntil(1500)
	f.checkPlayed(audioStream, 0, 10)
}

func TestAudioIsOnTimeAtTheClockErrorBound(t *testing.T) {
	const errorBound = 80 * time.Millisecond
	f := newFixture(t, stripe.AudioLevel)
	f.SetClock(region, errorBound)
	f.scheduleSource(source{stream: audioStream, frameCount: 5, manifestDelays: map[int]int{4: 451}})
	f.runUntil(1500)
	f.checkPlayed(audioStream, 0, 4)
	if age := f.played[audioStream][0].age; age+errorBound > playout.OnTimeLimit {
		t.Errorf("age is %v, expected at most %v", age, playout.OnTimeLimit-errorBound)
	}
}

// A pause of 1.4 s between a ping and its answer makes the offset too low by nearly its whole error bound.
func TestAudioIsOnTimeAtAClockErrorAboveTheDeadline(t *testing.T) {
	const clockError = 700 * time.Millisecond
	f := newFixture(t, stripe.AudioLevel)
	f.SetClock(clock.Region{ID: region.ID, Offset: region.Offset - clockError}, clockError)
	f.scheduleSource(source{stream: audioStream, frameCount: 5, manifestDelays: map[int]int{4: 600}})
	f.runUntil(1500)
	f.checkPlayed(audioStream, 0, 4)
}

func TestNewEpochSupersedesTheOldOne(t *testing.T) {
	for _, oldStream := range []media.StreamID{audioStream, mainStream} {
		f, newStream := newFixture(t, stripe.FullLevel), oldStream
		newStream.Epoch = media.NewEpoch(1, 1000)
		f.scheduleSource(source{stream: oldStream, channels: media.MainChannel, frameCount: 40})
		f.scheduleSource(source{stream: newStream, channels: media.MainChannel, startTime: 190, frameCount: 5})
		f.runUntil(2500)
		f.checkPlayed(oldStream, 0, 10)
		f.checkPlayed(newStream, 0, 5)
	}
}

func TestVideoWaitsForLateChunksAndResumesAtKeyFrames(t *testing.T) {
	for name, test := range map[string]struct {
		manifestDelays, chunkDelays map[int]int
		expectedBounds              []int
		expectedOnTimeCount         int
	}{
		"no loss":                    {nil, nil, []int{0, 30}, 60},
		"late chunk":                 {nil, map[int]int{5: 560}, []int{0, 30}, 56},
		"late manifest":              {map[int]int{2: 560}, nil, []int{0, 30}, 56},
		"lost chunk":                 {nil, map[int]int{5: lost}, []int{0, 2, 10, 30}, 44},
		"lost manifest":              {map[int]int{2: lost}, nil, []int{0, 2, 10, 30}, 44},
		"lost first key frame":       {nil, map[int]int{0: lost}, []int{10, 30}, 40},
		"lost later key frame":       {nil, map[int]int{21: lost}, []int{0, 10, 20, 30}, 40},
		"chunk after next key frame": {nil, map[int]int{17: 600}, []int{0, 8, 10, 30}, 56},
		"manifest after VideoLimit":  {map[int]int{21: 815}, nil, []int{0, 21}, 42},
		"chunk after VideoLimit":     {nil, map[int]int{43: 830}, []int{0, 21}, 42},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, stripe.FullLevel)
			f.scheduleSource(source{stream: mainStream, channels: media.MainChannel, frameCount: 30, manifestDelays: test.manifestDelays, chunkDelays: test.chunkDelays})
			f.runUntil(2000)
			f.checkPlayed(mainStream, test.expectedBounds...)
			if counts := f.TakeCounts(); counts.MainOnTimeCount != test.expectedOnTimeCount || counts.DeliveredBytes != test.expectedOnTimeCount || counts.VideoDueCount > 60 {
				t.Errorf("counts are %+v, expected %d on time of at most 60", counts, test.expectedOnTimeCount)
			}
		})
	}
}

// The key frame and a later frame of the old stream can become due in the same call of Advance.
func TestSwitchSkipsTheFramesThatTheOldStreamIsAhead(t *testing.T) {
	next := media.StreamID{Epoch: 5, Speaker: 2, Kind: media.MainVideo}
	for switchTime := 241; switchTime < 260; switchTime++ {
		f := newFixture(t, stripe.FullLevel)
		f.scheduleSource(source{stream: mainStream, channels: media.MainChannel, frameCount: 20})
		f.scheduleSource(source{stream: next, channels: media.MainChannel, startTime: switchTime, frameCount: 10})
		f.runUntil(2000)
		f.checkPlayed(next, 0, 10)
		f.checkPlayed(mainStream, 0, 13)
	}
}

func TestLevelChangeKeepsTheOldPictureUntilAKeyFrame(t *testing.T) {
	f := newFixture(t, stripe.FullLevel)
	f.scheduleSource(source{stream: mainStream, channels: media.MainChannel, frameCount: 50})
	f.scheduleSource(source{stream: thumbnailStream, channels: media.FallbackChannel, frameCount: 50})
	for index, level := range []stripe.Level{stripe.PictureLevel, stripe.FullLevel} {
		f.runUntil(playoutDelay + 100 + 400*index)
		if f.SetLevel(getLocalTime(f.now), level); !f.IsChangingPicture() || len(f.qualityChanges) != index {
			t.Fatalf("quality changes are %v at SetLevel(%d), expected the change to be pending", f.qualityChanges, level)
		}
	}
	f.runUntil(playoutDelay + 785)
	f.SetLevel(getLocalTime(f.now), stripe.AudioLevel)
	f.runUntil(2500)
	f.checkPlayed(mainStream, 0, 11, 30, 40)
	f.checkPlayed(thumbnailStream, 10, 30)
	if expected := []bool{true, false, true}; !slices.Equal(f.qualityChanges, expected) {
		t.Errorf("quality changes are %v, expected %v", f.qualityChanges, expected)
	}
}

func TestChannelNeverReturnsToThePreviousSpeaker(t *testing.T) {
	f, nextStream := newFixture(t, stripe.FullLevel), mainStream
	nextStream.Speaker++
	f.scheduleSource(source{stream: mainStream, channels: media.MainChannel, frameCount: 15, chunkDelays: map[int]int{20: 700}})
	f.scheduleSource(source{stream: nextStream, channels: media.MainChannel, startTime: 300, frameCount: 20})
	f.runUntil(2000)
	f.checkPlayed(mainStream, 0, 10)
	f.checkPlayed(nextStream, 0, 20)
}

func TestSwitchWaitsForTheLastFramesOfThePreviousSpeaker(t *testing.T) {
	f, nextStream := newFixture(t, stripe.FullLevel), mainStream
	nextStream.Speaker++
	f.scheduleSource(source{stream: mainStream, channels: media.MainChannel, frameCount: 15, chunkDelays: map[int]int{28: 520}})
	f.scheduleSource(source{stream: nextStream, channels: media.MainChannel, startTime: 300, frameCount: 20})
	f.runUntil(2000)
	f.checkPlayed(mainStream, 0, 15)
	f.checkPlayed(nextStream, 0, 20)
	if age := f.played[nextStream][0].age; age > playout.OnTimeLimit {
		t.Errorf("the key frame played at age %v, expected at most %v", age, playout.OnTimeLimit)
	}
}

// drawDelays returns count delays, of which 2% are losses and 5% are around or after the deadline.
func drawDelays(random *rand.Rand, count int) map[int]int {
	delays := map[int]int{}
	for index := range count {
		switch percentile := random.IntN(100); {
		case percentile < 2:
			delays[index] = lost
		case percentile < 7:
			delays[index] = 450 + random.IntN(500)
		default:
			delays[index] = random.IntN(450)
		}
	}
	return delays
}

// checkDeadlines requires that a frame plays on time if it and its reference frames arrive early,
// and that no frame plays before its release time or after maxAge.
func checkDeadlines(f *fixture, input source, maxAge time.Duration) {
	ages := map[int]time.Duration{}
	for _, frame := range f.played[input.stream] {
		if ages[frame.index] = frame.age; frame.age < (playoutDelay-10)*time.Millisecond || frame.age > maxAge {
			f.t.Fatalf("%v: frame %d played at age %v, expected %d ms to %v", input.stream, frame.index, frame.age, playoutDelay-10, maxAge)
		}
	}
	isPlayable := false
	for index := range input.frameCount {
		isKey := input.stream.Kind == media.Audio || index%10 == 0
		isPlayable = (isKey || isPlayable) && max(input.manifestDelays[index], input.chunkDelays[2*index], input.chunkDelays[2*index+1]) < 450
		if age, isPlayed := ages[index]; isPlayable && (!isPlayed || age > playout.OnTimeLimit) {
			f.t.Fatalf("%v: frame %d has age %v (played %t), expected it on time", input.stream, index, age, isPlayed)
		}
	}
}

func TestRandomLossAndDelayKeepOrderAndDeadlines(t *testing.T) {
	const frameCount = 300
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := newFixture(t, stripe.FullLevel), rand.New(rand.NewPCG(seed, 1))
			audio := source{stream: audioStream, frameCount: frameCount, manifestDelays: drawDelays(random, frameCount)}
			video := source{stream: mainStream, channels: media.MainChannel, frameCount: frameCount, manifestDelays: audio.manifestDelays, chunkDelays: drawDelays(random, 2*frameCount)}
			f.scheduleSource(audio)
			f.scheduleSource(video)
			f.runUntil(20*frameCount + 1500)
			checkDeadlines(f, audio, playout.OnTimeLimit)
			checkDeadlines(f, video, store.Retention)
		})
	}
}
