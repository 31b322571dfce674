package browsertest

import (
	"testing"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/testbed/demo/localcluster"
)

func TestPagesOfAParkedDeploymentJoinOnlyInTheHomeRegion(t *testing.T) {
	runInParallel(t)
	cluster := startCluster(t, localcluster.Config{RegionNames: []string{"europe"}, ServersPerRegion: 2, EditCluster: func(files *config.Cluster) {
		files.Deployment.Regions = append(files.Deployment.Regions, deployment.Region{Name: "asia"})
		files.Deployment.Parking = config.Parking{Generation: 2, HomeRegion: "europe"}
	}})
	browser, parkedLink := startBrowser(t), issueLink(t, cluster, auth.Claims{Subject: "mei", Role: auth.Attendee, Region: "asia"})
	startClipSpeaker(t, cluster)
	viewer := browser.openPage(issueLink(t, cluster, viewerClaims))
	viewer.click("#join")
	viewer.waitForText("#phase", "Live")
	browser.openPage(parkedLink).waitForText("#slate-detail", "Region asia is parked")

	submitAction(t, newProducerClient(t, cluster), control.Action{Kind: control.EndMeeting})
	viewer.waitForText("#slate-title", "The meeting has ended")
	browser.openPage(parkedLink).waitForText("#slate-title", "The meeting has ended")
}
