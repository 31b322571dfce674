package rtpinput_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestProcessStallsAtTheStartOfASessionAddNoDelay(t *testing.T) {
	const stallDuration = 500 * time.Millisecond
	for name, isTimeoutFirst := range map[string]bool{"timeout before the backlog": true, "backlog before the timeout": false} {
		t.Run(name, func(t *testing.T) {
			test := newFixture(t)
			audio := test.addSender(media.Audio, 0, 0)
			testutil.CheckNoError(t, audio.header.SetExtension(levelExtensionID, []byte{20}))
			for range 4 {
				test.sendFrames(2, audio)
				test.now = test.now.Add(stallDuration)
				if isTimeoutFirst {
					testutil.CheckNoError(t, test.receiver.HandleTimeout(test.now))
				}
				test.sendBacklog(stallDuration, audio)
			}
			test.sendFrames(100, audio)
			test.checkCaptureTimes(test.frames[media.Audio], startTime.Add(-audioInterval), audioInterval)
			test.checkCount(media.Audio, 208)
		})
	}
}
