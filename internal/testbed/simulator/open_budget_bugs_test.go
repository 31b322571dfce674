package simulator_test

import (
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/testbed/knownbug"
	"example.com/meshrelay/internal/testbed/simulator"
)

// The cell reads its input in order, so a request for audio waits behind the requests for video that precede it.
func TestSaturatedCellAnswersRequestsForAudioBeforeVideo(t *testing.T) {
	t.Parallel()
	source := parseScenario(t, strings.Replace(pagesWithProxies, "duration: 8s", "duration: 3s", 1)+`
events: [{at: 0s, action: leave, select: {share: 20%, order: top_uploaders}, silent: true}]`)
	options := newOptions(source)
	options.ServerPacketCost = simulator.PacketCost{SendTime: 150 * time.Microsecond, ReceiveTime: 150 * time.Microsecond}
	if count := runSimulation(t, options).Result.Violations["rescue_priority"]; count > 0 {
		t.Errorf("rescue_priority count is %d, expected 0", count)
	}
}

// Copies for single members earn the least, so the ration sends them last.
func TestPagesOnTCPRegainThePictureWithTheOthersAfterAPause(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "n-ration1", `^picture_on_time of proxy is (\S+) below`).WithMaximum(0.6)
	source := parseScenario(t, strings.NewReplacer("warmup: 12s", "warmup: 16s", "attendees: 250", "attendees: 400").Replace(pagesWithProxies)+
		"\nevents:"+formatServerEvents(0, 2, "at: 1s, for: 1500ms, action: pause_server"))
	classes := runSimulation(t, newOptions(source)).Result.Classes
	halfSecondShare := 0.5 / source.Duration.Seconds()
	if shortfall := float64(classes["home"].PictureOnTime - classes["proxy"].PictureOnTime); shortfall > halfSecondShare {
		bug.Errorf("picture_on_time of proxy is %.3f below that of home, expected at most %.3f", shortfall, halfSecondShare)
	}
}
