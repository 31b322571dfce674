package rtpinput_test

import (
	"testing"

	"example.com/meshrelay/internal/protocol/media"
)

func TestConfiguredMainRateIsRequestedAndGetsNoWarning(t *testing.T) {
	const bitsPerSecond = 2_500_000
	test := newFixtureAtRate(t, bitsPerSecond)
	small, large := test.addSender(media.ThumbnailVideo, 0, 0), test.addSender(media.MainVideo, 0, 0)
	for index := range 10 * keyFrameDistance {
		test.deliverPackets(large.packetize(padFrame(mainPayloads[index%len(mainPayloads)], int(videoInterval.Seconds()*bitsPerSecond/8)))...)
		test.sendFrames(1, small)
	}
	if warning := test.getWarnings(); warning != "" || test.estimate < bitsPerSecond || test.estimate > 1.3*bitsPerSecond {
		t.Errorf("warning is %q and REMB is %.0f bit/s, expected none and 1 to 1.3 times %d", warning, test.estimate, bitsPerSecond)
	}
}
