package systemtest_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	rtmpcodecs "github.com/bluenviron/gortmplib/pkg/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	mpegtscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"
	srt "github.com/datarhei/gosrt"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

// The numbered source shows each picture's index in numberBitCount bars, and its tone rises by chirpSlope each second.
const (
	numberedSeconds, numberedSampleRate, numberBitCount = 60, 48_000, 12
	chirpStart, chirpSlope                              = 400.0, 50.0
	numberedPictureInterval                             = 40 * time.Millisecond
	encoderTick                                         = 5 * time.Millisecond
)

var numberedAudioConfig = mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: numberedSampleRate, ChannelConfig: 1}

// numberedPacket is a picture or an AAC frame, whose content starts at mediaTime.
type numberedPacket struct {
	kind      media.Kind
	mediaTime time.Duration
	units     [][]byte
}

func runFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	t.Helper()
	return []byte(runCommand(t, string(input), append([]string{testutil.FindProgram(t, "ffmpeg"), "-loglevel", "error"}, strings.Fields(arguments)...)...))
}

// encodeNumberedSource returns the packets of both tracks in order. Every picture is a key frame.
func encodeNumberedSource(t *testing.T) (packets []numberedPacket) {
	const delimiter = "\x00\x00\x00\x01\x09"
	video := runFFmpeg(t, nil, fmt.Sprintf(`-f lavfi -i color=s=%[1]dx2:r=25:d=%[2]d,geq=lum=16+219*mod(floor(N/pow(2\,X))\,2):cb=128:cr=128,scale=%[1]d*8:32:flags=neighbor `+
		"-c:v libx264 -preset veryfast -g 1 -threads 1 -x264-params aud=1 -f h264 pipe:1", numberBitCount, numberedSeconds))
	for index, picture := range bytes.Split(video, []byte(delimiter))[1:] {
		var units h264.AnnexB
		testutil.CheckNoError(t, units.Unmarshal(append([]byte(delimiter), picture...)))
		packets = append(packets, numberedPacket{media.MainVideo, time.Duration(index) * numberedPictureInterval, units[1:]})
	}
	var frames mpeg4audio.ADTSPackets
	testutil.CheckNoError(t, frames.Unmarshal(runFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i aevalsrc=0.3*sin(2*PI*(%g+%g*t)*t):s=%d:d=%d -c:a aac -f adts pipe:1",
		chirpStart, chirpSlope/2, numberedSampleRate, numberedSeconds))))
	for index, frame := range frames[1:] { // The first frame primes the decoder.
		packets = append(packets, numberedPacket{media.Audio, time.Duration(index) * mpeg4audio.SamplesPerAccessUnit * time.Second / numberedSampleRate, [][]byte{frame.AU}})
	}
	slices.SortStableFunc(packets, func(left, right numberedPacket) int { return int(left.mediaTime - right.mediaTime) })
	return packets
}

// decodePictureTimes returns the media time of each picture of what inputOptions select.
func decodePictureTimes(t *testing.T, input []byte, inputOptions string) (mediaTimes []time.Duration) {
	pictures := runFFmpeg(t, input, fmt.Sprintf("%s -map 0:v:0 -fps_mode passthrough -vf scale=%d:2:flags=area,format=gray -f rawvideo pipe:1", inputOptions, numberBitCount))
	for picture := range slices.Chunk(pictures, 2*numberBitCount) {
		index := 0
		for bit, luma := range picture[:numberBitCount] {
			index |= int(luma>>7) << bit
		}
		mediaTimes = append(mediaTimes, time.Duration(index)*numberedPictureInterval)
	}
	return mediaTimes
}

// decodeToneTimes returns the media time of each 40 ms of the file at path that have one continuous tone.
func decodeToneTimes(t *testing.T, path string) (mediaTimes []time.Duration) {
	const halfWindowSampleCount, maxHalfDifference = numberedSampleRate / 50, 4
	samples := runFFmpeg(t, nil, fmt.Sprintf("-i %s -map 0:a:0 -ac 1 -ar %d -f s16le pipe:1", path, numberedSampleRate))
	for window := range slices.Chunk(samples, 4*halfWindowSampleCount) {
		first, second := measureFrequency(window[:len(window)/4*2]), measureFrequency(window[len(window)/4*2:])
		if first != 0 && max(second-first, first-second) < maxHalfDifference {
			mediaTimes = append(mediaTimes, time.Duration(((first+second)/2-chirpStart)/chirpSlope*float64(time.Second)))
		}
	}
	return mediaTimes
}

// measureFrequency returns that of 16-bit samples in Hz, or 0 unless every period is loud and has the same length.
func measureFrequency(samples []byte) float64 {
	const minPeak, maxPeriodError, minCrossingCount = 5000, 0.03, 5
	var crossings []float64
	previous, peak := 0.0, 0.0
	for offset := 0; offset+1 < len(samples); offset += 2 {
		sample := float64(int16(samples[offset]) | int16(samples[offset+1])<<8)
		if peak = max(peak, sample); previous < 0 && sample >= 0 {
			if len(crossings) > 0 && peak < minPeak {
				return 0
			}
			crossings, peak = append(crossings, float64(offset/2)-sample/(sample-previous)), 0
		}
		previous = sample
	}
	if len(crossings) < minCrossingCount {
		return 0
	}
	period := (crossings[len(crossings)-1] - crossings[0]) / float64(len(crossings)-1)
	for index, crossing := range crossings[1:] {
		if ratio := (crossing - crossings[index]) / period; max(ratio-1, 1-ratio) > maxPeriodError {
			return 0
		}
	}
	return numberedSampleRate / period
}

// packetWriter sends packet with timestamp.
type packetWriter func(packet numberedPacket, timestamp time.Duration) error

func connectByRTMP(t *testing.T, address string, packets []numberedPacket) packetWriter {
	parsed, err := url.Parse(address)
	testutil.CheckNoError(t, err)
	client := &gortmplib.Client{URL: parsed, Publish: true}
	testutil.CheckNoError(t, client.Initialize(t.Context()))
	t.Cleanup(client.Close)
	video, audio := &gortmplib.Track{Codec: &rtmpcodecs.H264{SPS: packets[0].units[0], PPS: packets[0].units[1]}}, &gortmplib.Track{Codec: &rtmpcodecs.MPEG4Audio{Config: &numberedAudioConfig}}
	writer := &gortmplib.Writer{Conn: client, Tracks: []*gortmplib.Track{video, audio}}
	testutil.CheckNoError(t, writer.Initialize())
	return func(packet numberedPacket, timestamp time.Duration) error {
		if packet.kind == media.Audio {
			return writer.WriteMPEG4Audio(audio, timestamp, packet.units[0])
		}
		return writer.WriteH264(video, timestamp, timestamp, packet.units)
	}
}

func connectBySRT(t *testing.T, address string, _ []numberedPacket) packetWriter {
	const payloadBytes = 7 * 188
	config := srt.DefaultConfig()
	host, err := config.UnmarshalURL(address)
	testutil.CheckNoError(t, err)
	connection, err := srt.Dial("srt", host, config)
	testutil.CheckNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	video, audio := &mpegts.Track{Codec: &mpegtscodecs.H264{}}, &mpegts.Track{Codec: &mpegtscodecs.MPEG4Audio{Config: numberedAudioConfig}}
	buffer := bufio.NewWriterSize(connection, payloadBytes)
	writer := &mpegts.Writer{W: buffer, Tracks: []*mpegts.Track{video, audio}}
	testutil.CheckNoError(t, writer.Initialize())
	return func(packet numberedPacket, timestamp time.Duration) (err error) {
		if tickCount := int64(timestamp * 9 / 100_000); packet.kind == media.Audio {
			err = writer.WriteMPEG4Audio(audio, tickCount, packet.units)
		} else {
			err = writer.WriteH264(video, tickCount, tickCount, packet.units)
		}
		if err != nil {
			return err
		}
		return buffer.Flush()
	}
}

// numberedEncoder captures the numbered source in real time, and sends it through a queue.
type numberedEncoder struct {
	t *testing.T
	// packets has those that are not sent yet. writePacket is nil before the connection.
	packets     []numberedPacket
	writePacket packetWriter
	// trackStarts has the media time of the first packet of each kind.
	trackStarts [2]time.Duration
	// now is the time of the last tick. captureTimes has one for each encoderTick of media time.
	now          time.Time
	captureTimes []time.Time
	// The queue has sent up to sentTime, and sends at speedPercent of real time.
	sentTime, speedPercent time.Duration
	isClockStopped         bool
	// timestampShift is added to the media times.
	timestampShift time.Duration
}

func (encoder *numberedEncoder) runFor(duration time.Duration) {
	for range duration / encoderTick {
		if !encoder.isClockStopped {
			encoder.captureTimes = append(encoder.captureTimes, encoder.now)
		}
		encoder.now = encoder.now.Add(encoderTick)
		time.Sleep(time.Until(encoder.now))
		encoder.sentTime = min(encoder.sentTime+encoderTick*encoder.speedPercent/100, time.Duration(len(encoder.captureTimes))*encoderTick)
		for ; encoder.writePacket != nil && encoder.packets[0].mediaTime+numberedPictureInterval/2 < encoder.sentTime; encoder.packets = encoder.packets[1:] {
			if packet := encoder.packets[0]; packet.mediaTime >= encoder.trackStarts[packet.kind] {
				testutil.CheckNoError(encoder.t, encoder.writePacket(packet, packet.mediaTime+encoder.timestampShift))
			}
		}
	}
}

func (encoder *numberedEncoder) getCaptureTime(mediaTime time.Duration) time.Time {
	return encoder.captureTimes[min(max(int(mediaTime/encoderTick), 0), len(encoder.captureTimes)-1)]
}
