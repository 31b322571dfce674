package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestConsoleCountsTheDisksOfADeletedRecordingAsHealthy(t *testing.T) {
	runInParallel(t)
	cluster := startProducedCluster(t)
	startClipSpeaker(t, cluster)
	operatorClaims := auth.Claims{Subject: "olga", Role: auth.Operator}
	client := newProducerClient(t, cluster)
	submitAction(t, client, control.Action{Kind: control.GoLive})
	submitAction(t, client, control.Action{Kind: control.EndMeeting})
	var err error
	client.Token, err = cluster.IssueToken(operatorClaims)
	testutil.CheckNoError(t, err)
	testutil.WaitUntil(t, "the meeting is deleted", func() bool {
		outcome, err := client.DeleteMeeting(t.Context(), cluster.Deployment.Meeting, "")
		return err == nil && outcome.State == console.CompleteState
	})
	page := startBrowser(t).openPage(convertToConsoleLink(issueLink(t, cluster, operatorClaims)))
	page.waitForText("#tiles", "3 of 3 disks healthy")
}
