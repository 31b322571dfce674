package speaker_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestOverlappingSourcesHaveSeparateEpochs(t *testing.T) {
	for _, isOffline := range []bool{false, true} {
		fixture := newFixture(t, onAir)
		fixture.setServersSilent(isOffline)
		fixture.RunFor(time.Second)
		fixture.setServersSilent(true) // The chunks stay in the spool.
		for _, frame := range []media.Frame{
			{CaptureTime: fixture.Now.Add(500 * time.Millisecond), IsRecordingOnly: true},
			{CaptureTime: fixture.Now, StartsEpoch: true},
		} {
			frame.Kind, frame.Payload = media.Audio, make([]byte, 100)
			testutil.CheckNoError(t, fixture.speaker.PublishFrame(fixture.Now, frame))
		}
		fixture.RunFor(3 * time.Second)
		epochs := make(map[media.Epoch]bool)
		for _, data := range fixture.disk.TakeSnapshot() {
			contents, _ := segment.ScanFile(data) // The epoch log has no chunks.
			for _, chunk := range contents.Chunks {
				epochs[chunk.Stream.Epoch] = true
			}
		}
		if len(epochs) != 2 {
			t.Errorf("with isOffline %t, the spool has %d epochs, expected 2", isOffline, len(epochs))
		}
	}
}
