package studio

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// In each onsetPeriod, the source is flat and silent until onsetOffset, and then has noise.
const onsetPeriod, onsetOffset, onsetCount = 2 * time.Second, 1200 * time.Millisecond, 15

// writeSource writes each unit of raw media when its capture is complete, which is captureDuration after its time.
func writeSource(output *os.File, startTime clock.Instant, unitsPerSecond, unitBytes int, captureDuration time.Duration) {
	defer output.Close()
	random := rand.NewChaCha8([32]byte{})
	for index := range onsetCount * int(onsetPeriod.Seconds()) * unitsPerSecond {
		offset, unit := time.Duration(index)*time.Second/time.Duration(unitsPerSecond), make([]byte, unitBytes)
		if phase := offset % onsetPeriod; phase >= onsetOffset && phase < onsetOffset+200*time.Millisecond {
			_, _ = random.Read(unit[:min(unitBytes, 100_000)]) // It never fails.
		}
		time.Sleep(startTime.Add(offset + captureDuration).Sub(native.ReadClock()))
		if _, err := output.Write(unit); err != nil {
			return
		}
	}
}

// BenchmarkDelay reports the median time from raw media entering a real encoder to the frame's live time, from which its playout
// deadline counts. Run it with -benchtime 1x.
func BenchmarkDelay(b *testing.B) {
	const lowDelay = "-tune zerolatency -c:a aac "
	for _, input := range []struct{ name, options string }{
		{"whip", "-tune zerolatency -profile:v baseline -b:v 1200k -c:a libopus -ac 2 -b:a 48k -f whip {whip}/whip"},
		{"rtmp", lowDelay + "-f flv rtmp://{rtmp}/live/{key}"},
		{"srt", lowDelay + "-muxdelay 0 -omit_video_pes_length 0 -f mpegts srt://{srt}?passphrase={key}"},
		{"srt-defaults", lowDelay + "-f mpegts srt://{srt}?passphrase={key}"},
		{"rtmp-b-frames", "-c:a aac -ar 44100 -f flv rtmp://{rtmp}/live/{key}"},
	} {
		b.Run(input.name, func(b *testing.B) {
			var mutex sync.Mutex
			var delays [media.KindCount][]float64
			var maxLateness time.Duration
			var skippedCount int
			var lastOnsets [media.KindCount]clock.Instant
			startTime, loopback, logger := native.ReadClock().Add(time.Second), netip.MustParseAddrPort("127.0.0.1:0"), slog.New(slog.DiscardHandler)
			webRTC, err := gateway.Open(gateway.Config{ListenAddress: loopback, ReadClock: native.ReadClock, Logger: logger})
			testutil.CheckNoError(b, err)
			defer webRTC.Close()
			ingest := webRTC.NewIngest(gateway.IngestConfig{Authorize: func(*http.Request) error { return nil }, PublishFrame: func(frame media.Frame) {
				mutex.Lock()
				defer mutex.Unlock()
				if now := native.ReadClock(); frame.Kind == media.Audio && now.Sub(startTime) > 3*onsetPeriod {
					if maxLateness = max(maxLateness, now.Sub(frame.GetLiveTime())); frame.IsRecordingOnly {
						skippedCount++
					}
				}
				isNoise := frame.Kind == media.Audio && frame.Level < 20 || len(frame.Payload) > 8000
				if liveTime := frame.GetLiveTime(); isNoise && liveTime.Sub(lastOnsets[frame.Kind]) > onsetPeriod*3/4 {
					lastOnsets[frame.Kind] = liveTime
					delays[frame.Kind] = append(delays[frame.Kind], float64(((liveTime.Sub(startTime) - onsetOffset) % onsetPeriod).Milliseconds()))
				}
			}})
			server, err := StartServer(b.Context(), Config{
				Addresses: Addresses{RTMP: loopback, SRT: loopback}, StreamKey: DeriveStreamKey(""), MainBitsPerSecond: rtpinput.MainBitsPerSecond, Ingest: ingest, Logger: logger,
			})
			testutil.CheckNoError(b, err)
			defer server.Stop()
			mux := http.NewServeMux()
			ingest.Mount(mux, "/whip")
			whip := httptest.NewServer(mux)
			defer whip.Close()
			options := strings.NewReplacer("{whip}", whip.URL, "{rtmp}", server.RTMP.String(), "{srt}", server.SRT.String(), "{key}", server.StreamKey).Replace(input.options)
			runEncoder(b, startTime, options)
			mutex.Lock()
			defer mutex.Unlock()
			b.ReportMetric(float64(maxLateness.Milliseconds()), "ms-max-audio-lateness")
			b.ReportMetric(float64(skippedCount), "skipped-audio-frames")
			for _, kind := range []media.Kind{media.Audio, media.MainVideo} {
				if b.Logf("%v: %v ms", kind, delays[kind]); len(delays[kind]) < onsetCount-1 {
					b.Fatalf("%v has %d onsets and the status is %+v, expected %d", kind, len(delays[kind]), ingest.GetStatus(), onsetCount)
				}
				b.ReportMetric(slices.Sorted(slices.Values(delays[kind]))[onsetCount/2], fmt.Sprint("ms-", kind))
			}
		})
	}
}

func runEncoder(b *testing.B, startTime clock.Instant, outputOptions string) {
	path := testutil.FindWHIPEncoder(b)
	if strings.Contains(outputOptions, "srt://") {
		path = testutil.FindSRTEncoder(b)
	}
	command := exec.CommandContext(b.Context(), path, strings.Fields("-loglevel error "+
		"-probesize 32 -f rawvideo -s 1280x720 -r 30 -i pipe:3 -probesize 32 -f s16le -ar 48000 -i pipe:4 "+
		"-c:v libx264 -preset veryfast -threads 4 -g 60 "+outputOptions)...)
	video, videoInput, err := os.Pipe()
	testutil.CheckNoError(b, err)
	audio, audioInput, err := os.Pipe()
	testutil.CheckNoError(b, err)
	defer video.Close()
	defer audio.Close()
	command.ExtraFiles, command.Stderr = []*os.File{video, audio}, b.Output()
	go writeSource(videoInput, startTime, 30, 1280*720*3/2, 0)
	go writeSource(audioInput, startTime, 100, 960, 10*time.Millisecond)
	testutil.CheckNoError(b, command.Run())
}
