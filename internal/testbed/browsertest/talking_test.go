package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/testbed/demo/clip"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestWHEPPageDoesNotMarkAnOpenMicrophoneAsTalking(t *testing.T) {
	runInParallel(t)
	const noiseLevel = 70
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 1})
	talker := startClipSpeaker(t, cluster)
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.PinSpeaker, Speaker: 1})
	listener, _, err := cluster.StartSpeaker(t.Context(), "Speaker B", 0, nil, quietLogger)
	testutil.CheckNoError(t, err)
	t.Cleanup(listener.Stop)
	go clip.Play(t.Context(), 1, native.ReadClock, func(frame media.Frame) {
		if frame.Kind == media.Audio {
			frame.Level = noiseLevel
		}
		_ = listener.PublishFrame(frame)
	})
	viewer := startBrowser(t).openPage(issueLink(t, cluster, viewerClaims), withoutWebCodecs)
	viewer.click("#join")
	viewer.execute(`window.markedNames = new Set();
		setInterval(() => document.querySelectorAll(".is-talking .tile-label").forEach((label) => markedNames.add(label.textContent)), 20)`)
	viewer.waitForPicture("#stage", talker)
	viewer.waitForPicture("#thumbnails", picture{name: "Speaker B", width: clipThumbnailWidth, color: clipColors[1]})
	viewer.waitForTrue(`markedNames.has("Speaker A")`)
	viewer.checkTrue(`!markedNames.has("Speaker B")`)
}
