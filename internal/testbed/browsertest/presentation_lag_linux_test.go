package browsertest

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
	"example.com/meshrelay/internal/testbed/testutil"
)

// watchDeliveredFlashes collects in deliveredFlashes the times at which flashes reach the main picture's video element, and empties probe.soundOnsets.
func (page *page) watchDeliveredFlashes() {
	page.t.Helper()
	page.execute(`[probe.soundOnsets, window.deliveredFlashes] = [[], []];
		const [context, track] = [new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true}), document.querySelector("#stage video").srcObject.getTracks()[0].clone()];
		let wasWhite = true;
		new MediaStreamTrackProcessor({track}).readable.pipeTo(new WritableStream({write(frame) {
			const time = performance.timeOrigin + performance.now();
			context.drawImage(frame, 4, 4, 16, 8, 0, 0, 1, 1);
			frame.close();
			const isWhite = context.getImageData(0, 0, 1, 1).data[0] > 200;
			if (isWhite && !wasWhite) deliveredFlashes.push(time);
			wasWhite = isWhite;
		}}))`)
}

func TestMainPictureIsPresentedPromptlyAfterAPause(t *testing.T) {
	runInParallel(t)
	// The limit allows for one flash that a busy machine drops. An element that was not rendered during the pause is over 1.4 s late.
	const maxLagMs, pauseDuration = 1200, 4 * time.Second
	cluster, browser := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2}), startBrowser(t)
	speaker, viewer := browser.openPage(issueLink(t, cluster, annClaims), getDeviceScript(annCamera.color.String(), annFrequency)), browser.openPage(issueLink(t, cluster, viewerClaims))
	speaker.pressButton("#join")
	viewer.click("#join")
	viewer.waitForPicture("#stage", annCamera)
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.MoveBackstage, Subject: annClaims.Subject})
	time.Sleep(pauseDuration)
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.MoveOnStage, Subject: annClaims.Subject})
	viewer.waitForPicture("#stage", annCamera)
	viewer.watchDeliveredFlashes()
	viewer.execute(`probe.watchFlashes(document.querySelector("#stage video"))`)
	viewer.waitForPicture("#stage", annCamera) // An onset follows a frame without the flash.
	hasStalled := testutil.WatchForStall(t)
	speaker.execute("devices.isTalking = true")
	viewer.waitForTrue("deliveredFlashes.length > 0 && probe.flashOnsets.length > 0")
	if lagMs := getValue[float64](viewer, "probe.flashOnsets[0] - deliveredFlashes[0]"); lagMs > maxLagMs && !hasStalled() {
		t.Errorf("the video element presents a frame %.0f ms after it got that, expected at most %d", lagMs, maxLagMs)
	}
}
