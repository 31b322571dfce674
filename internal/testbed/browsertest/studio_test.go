package browsertest

import (
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/studio"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestPagePlaysAStudioEncoderOverRTMPAndSRT(t *testing.T) {
	runInParallel(t)
	ffmpegPath, address := testutil.FindSRTEncoder(t), netip.MustParseAddrPort("127.0.0.1:0")
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	speaker, _, err := cluster.StartSpeaker(t.Context(), "Studio", 0, nil, quietLogger, func(options *daemon.SpeakerOptions) {
		options.StudioAddresses = studio.Addresses{RTMP: address, SRT: address}
	})
	testutil.CheckNoError(t, err)
	t.Cleanup(speaker.Stop)
	urls := regexp.MustCompile(`(rtmp|srt)://\S+`).FindAllString(strings.Join(speaker.Studio.DescribeInputs(), " "), -1)
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	for index, format := range []string{"flv", "mpegts"} {
		fill, frequency := clipColors[index], 1000+500*index
		ctx, stopEncoder := context.WithCancel(t.Context())
		encoder := exec.CommandContext(ctx, ffmpegPath, strings.Fields(fmt.Sprintf(
			"-loglevel error -re -f lavfi -i color=0x%02x%02x%02x:s=640x360:r=30,noise=alls=12:allf=t -re -f lavfi -i sine=%v,volume=4 -threads 2 -c:v libx264 -preset veryfast -c:a aac -f %s %s",
			int(fill[0]), int(fill[1]), int(fill[2]), frequency, format, urls[index]))...)
		encoder.Stderr = t.Output()
		testutil.CheckNoError(t, encoder.Start())
		t.Cleanup(func() { _ = encoder.Wait() }) // The end of ctx kills it.
		viewer.waitForPicture("#stage", picture{name: "Studio", width: 640, color: fill})
		viewer.waitForTone(frequency)
		stopEncoder()
	}
}
