package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway/rtpinput"
	"example.com/meshrelay/internal/protocol/media"
)

func TestFlushRecordsALeadOrReportsItsLoss(t *testing.T) {
	for lead, expected := range map[time.Duration]bool{3 * time.Second: true, 20 * time.Second: false} {
		test := newFixture(t)
		audioCount := test.sendWithLead(rtpinput.Publisher{IsFile: true}, lead)
		if isWhole := test.receiver.FlushHeldFrames(test.now); isWhole != expected || (len(test.frames[media.Audio]) == audioCount) != expected {
			t.Errorf("with a lead of %v, isWhole is %t and %d of %d frames are published, expected all: %t", lead, isWhole, len(test.frames[media.Audio]), audioCount, expected)
		}
	}
}
