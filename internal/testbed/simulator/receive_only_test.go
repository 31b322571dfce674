package simulator_test

import (
	"testing"

	"example.com/meshrelay/internal/testbed/simulator"
)

func TestClassThatCannotUploadPlaysAndSuppliesNobody(t *testing.T) {
	t.Parallel()
	// Acknowledgments and requests take under a tenth of what a page receives.
	const officeClass, maxUploadPerDelivered = 0, 0.1
	source := loadScenario(t, "testdata/pages.yaml", 0.1, simulator.Overrides{})
	source.AccessClasses[officeClass].IsReceiveOnly = true
	office := runSimulation(t, newOptions(source)).Result.Classes[source.AccessClasses[officeClass].Name]
	if !(office.UploadPerDelivered <= maxUploadPerDelivered && office.AudioOnTime >= 0.999) {
		t.Errorf("upload per delivered is %v and audio on time %v, expected at most %v and at least 0.999",
			office.UploadPerDelivered, office.AudioOnTime, maxUploadPerDelivered)
	}
}
