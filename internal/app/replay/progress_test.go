package replay

import (
	"testing"

	"example.com/meshrelay/internal/app/export"
)

func TestProgressNeverFalls(t *testing.T) {
	var previous Progress
	for _, stage := range []export.Stage{export.ReadingStage, export.SortingStage, export.WritingStage, export.MixingStage} {
		for stagePercent := range 101 {
			progress := newProgress(stage, stagePercent)
			if progress.Percent < previous.Percent || progress.Percent >= 100 {
				t.Fatalf("progress is %+v after %+v, expected at least as much and under 100%%", progress, previous)
			}
			for _, furthest := range []Progress{SelectFurthest(previous, progress), SelectFurthest(progress, previous)} {
				if furthest.Percent != progress.Percent || furthest.Stage == "" {
					t.Fatalf("the furthest of %+v and %+v is %+v, expected the percentage of the latter", previous, progress, furthest)
				}
			}
			previous = progress
		}
	}
}
