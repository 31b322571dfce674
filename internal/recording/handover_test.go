package recording_test

import (
	"testing"
	"time"
)

func TestHandoverEndsTheStaleStateOnlyForTheSameDiskAndServers(t *testing.T) {
	for _, testCase := range []struct {
		name        string
		applyChange func(run *meeting)
		isStale     bool
	}{
		{"no change", func(*meeting) {}, false},
		{"empty disk", func(run *meeting) { run.Servers[0].ReplaceDisk(nil) }, true},
		{"replaced sibling", func(run *meeting) { run.Deployment.Regions[0].Servers[2].Name = "europe-4" }, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			run := startMeeting(t, 1, 3, 1, 100)
			run.RunFor(4 * time.Second)
			server := run.Servers[0]
			handover := server.Store.GetHandover()
			run.Servers[2].KillProcess()
			server.KillProcess()
			testCase.applyChange(run)
			server.StartProcess()
			server.CallMachine(func() { server.Store.AcceptHandover(handover) })
			run.finishPublishing(4 * time.Second)
			if isStale := server.Store.GetStatus(run.Now).IsStale; isStale != testCase.isStale || isStale != (server.Store.GetHandover() == nil) {
				t.Errorf("IsStale is %t, expected %t and a handover only if it is false", isStale, testCase.isStale)
			}
		})
	}
}
