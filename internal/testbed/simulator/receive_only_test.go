package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/simulator"
)

func TestClassThatCannotUploadPlaysAndSuppliesNobody(t *testing.T) {
	t.Parallel()
	const officeClass = 0
	source := loadScenario(t, "testdata/pages.yaml", 0.2, simulator.Overrides{})
	source.AccessClasses[officeClass].IsReceiveOnly = true
	office := runSimulation(t, newOptions(source)).Result.Classes[source.AccessClasses[officeClass].Name]
	checkAtLeast(t, "site_copies", office.SiteCopies, max(checker.Figure(office.AttendeeCount)-0.5, 2))
	checkAtLeast(t, "audio_on_time", office.AudioOnTime, 0.999)
}
