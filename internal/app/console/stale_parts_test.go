package console_test

import (
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/testbed/consoletest"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestReportAppliesErasuresAndDeletionsThatOtherServersLack(t *testing.T) {
	t.Parallel()
	deployment := consoletest.Start(t, smallSpec)
	client := deployment.GetClient(0, auth.Claims{Subject: "operator", Role: auth.Operator})
	fetchReport := func() *statistics.Report {
		report, err := client.FetchReport(t.Context(), statistics.Period{Meeting: consoletest.Meeting})
		testutil.CheckNoError(t, err)
		return report
	}
	erasures := control.Erasures{}
	testutil.WaitUntil(t, "the report has every attendee", func() bool {
		for _, attendee := range fetchReport().Attendees {
			erasures[control.GetPseudonym(attendee.Subject)] = true
		}
		return len(erasures) == smallSpec.AttendeeCount
	})
	deployment.Nodes[0].Server.SetErasures(erasures)
	pseudonymCount := 0
	for _, attendee := range fetchReport().Attendees {
		if erasures[attendee.Subject] {
			pseudonymCount++
		}
	}
	if pseudonymCount != len(erasures) {
		t.Errorf("the report has %d pseudonyms after the erasures, expected %d", pseudonymCount, len(erasures))
	}
	deployment.Nodes[0].HasTombstone.Store(true)
	if rowCount := len(fetchReport().Attendees); rowCount != 0 {
		t.Errorf("the report has %d attendees after the deletion, expected 0", rowCount)
	}
}
