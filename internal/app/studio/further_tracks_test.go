package studio

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/asticode/go-astits"
)

func TestFurtherRTMPTracksAreIgnored(t *testing.T) {
	t.Parallel()
	expected := encodePackets(t, sourceOptions+"-t 1", "flv")
	for name, test := range map[string]struct {
		parseTag func(body []byte) (inputPacket, error)
		body     string
		expected error
	}{
		"second audio track":     {parseAudioTag, "\x95\x01mp4a\x01data", nil},
		"second video track":     {parseVideoTag, "\x96\x01hvc1\x01data", nil},
		"default audio track":    {parseAudioTag, "\x95\x01mp4a\x00data", errPacketType},
		"several video tracks":   {parseVideoTag, "\x96\x11avc1\x01data", errPacketType},
		"truncated audio packet": {parseAudioTag, "\x95\x01mp4a", errPacketType},
		"audio of another codec": {parseAudioTag, "\x91Opusdata", errAudioCodec},
		"video with a modifier":  {parseVideoTag, "\x97\x02\x00\x00\x00\x01avc1", errPacketType},
		"video in another codec": {parseVideoTag, "\x91hvc1data", errVideoCodec},
	} {
		if packet, err := test.parseTag([]byte(test.body)); packet.payload != nil || !errors.Is(err, test.expected) {
			t.Errorf("the %s gives the payload %q and the error %v, expected no payload and %v", name, packet.payload, err, test.expected)
		}
	}
	if actual := encodePackets(t, sourceOptions+"-t 1 -map 0 -map 0 -map 1 -map 1", "flv"); len(actual) != len(expected) {
		t.Errorf("two tracks of each kind give %d packets, expected the %d of one", len(actual), len(expected))
	}
}

func TestMPEGTSTrackOfAnUnknownCodecIsRefusedUnlessItIsAFurtherOne(t *testing.T) {
	t.Parallel()
	for options, isRefused := range map[string]bool{
		"-c:a pcm_s16le": true, "-c:a s302m -ac 2 -strict experimental": true, "-c:v mjpeg -pix_fmt yuvj420p": true,
		"-map 0 -map 1 -map 1 -c:a:1 pcm_s16le": false, "-an": false, "-vn": false,
	} {
		data := runFFmpeg(t, nil, sourceOptions+"-t 0.5 "+options+" -f mpegts pipe:1")
		err := readMPEGTSPackets(t.Context(), bytes.NewReader(data), func(inputPacket) error { return nil })
		if (err != nil) != isRefused || (isRefused && !strings.Contains(err.Error(), "H.264 and AAC")) {
			t.Errorf("with %q the error is %v, expected a refusal that names the codecs: %t", options, err, isRefused)
		}
	}
}

func TestSubtitlesAndMetadataBesideOneTrackAreIgnored(t *testing.T) {
	t.Parallel()
	for name, descriptor := range map[string]*astits.Descriptor{
		"teletext": {Teletext: &astits.DescriptorTeletext{}}, "subtitles": {Subtitling: &astits.DescriptorSubtitling{}},
		"KLV": {Registration: &astits.DescriptorRegistration{FormatIdentifier: 'K'<<24 | 'L'<<16 | 'V'<<8 | 'A'}},
	} {
		selected := selectFirstStreams([]*astits.PMTElementaryStream{
			{StreamType: astits.StreamTypeH264Video}, {StreamType: astits.StreamTypePrivateData, ElementaryStreamDescriptors: []*astits.Descriptor{descriptor}},
		})
		if len(selected) != 1 {
			t.Errorf("%d streams are selected from video and %s, expected 1", len(selected), name)
		}
	}
}
