package studio

import (
	"context"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestStopConvertsWhatHasArrived(t *testing.T) {
	for name, sendSecondAndStop := range map[string]func(test *testServer){
		"in the transcoders": func(test *testServer) {
			ctx, stopServer := context.WithCancel(test.t.Context())
			packets := encodePackets(test.t, sourceOptions+"-t 1", "flv")
			test.publishStream(ctx, "flv", nil, &testConnection{}, func(_ context.Context, handlePacket func(inputPacket, time.Duration) error) error {
				defer stopServer()
				for _, packet := range packets {
					if err := handlePacket(packet, 0); err != nil {
						return err
					}
				}
				return nil
			})
		},
		"in the SRT buffer": func(test *testServer) {
			test.sendBySRT(2 * time.Second)
			test.Stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := startTestServer(t, testutil.FindProgram(t, "ffmpeg"))
			sendSecondAndStop(test)
			test.waitForFrames(media.Audio, 50)
			test.waitForFrames(media.MainVideo, 25)
		})
	}
}
