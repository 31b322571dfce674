package browsertest

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestFirefoxTabThatWasClosedOnAirSendsItsSpoolAndItsRecord(t *testing.T) {
	runInParallel(t)
	if !enterLAN(t) {
		return
	}
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2})
	publisher := startFirefox(t)(issueLink(t, cluster, annClaims), "{"+getDeviceScript(annCamera.color.String(), 0)+"}")
	publisher.waitForTrue(`document.querySelector("#preview")?.videoWidth > 0`)
	publisher.clickJoin()
	publisher.waitForTrue(`(window.savedTexts ??= new Set()).add(document.querySelector("#saved[data-tone=good]").textContent).size > 2`)
	publisher.waitForTrue(`!dispatchEvent(new Event("beforeunload", {cancelable: true}))`)
	publisher.closeTab()
	time.Sleep(2 * time.Second) // Without time on air after the departure, the export can be complete at once.
	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.EndMeeting})
	// Firefox can end the worker before that has closed its record. The warning differs from both of these until a resend has finished.
	acceptLoss(t, cluster, crashWarning, departureWarning)

	operatorLink := issueLink(t, cluster, auth.Claims{Subject: "operator", Role: auth.Operator})
	waitUntil(t, func() error {
		output, err := exec.CommandContext(t.Context(), getProgram(t), "recording", "export", operatorLink, "--no-mp4", "--out", t.TempDir()).CombinedOutput()
		if err != nil {
			return fmt.Errorf("the export ended with %w, expected it to be complete: %s", err, output)
		}
		return nil
	})
}
