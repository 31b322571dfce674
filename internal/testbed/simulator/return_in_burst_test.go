package simulator_test

import (
	"testing"
	"time"
)

// The pause ends every connection. The pages that played then dial again, behind the handshakes of 3,000 newcomers.
func TestPagesThatLoseTheirConnectionInABurstPassTheQueueOfHandshakes(t *testing.T) {
	t.Parallel()
	result := simulateJoinBurst(t, joinBurst{
		network: networkWithoutUDP, serverCount: 1, presentCount: 120, joinCount: 3000, duration: 18 * time.Second,
		events: "{at: 4s, action: pause_server, server: {region: east, index: 0}, for: 6s}",
	})
	const maxLostSeconds, measuredSeconds = 6 + 2, 18.0
	for _, class := range []string{"home", "proxy"} {
		checkAtLeast(t, "audio_on_time of "+class, result.Classes[class].AudioOnTime, 1-maxLostSeconds/measuredSeconds)
	}
}
