package replay

import "example.com/meshrelay/internal/app/export"

// Progress is the state of a build.
type Progress struct {
	Stage string `json:"stage"`
	// Percent covers all stages. It falls only if the build starts again.
	Percent int `json:"percent"`
}

// stageRanges has each stage's part of Progress.Percent, from the durations in journal/decisions/replay.md. Hashing takes the rest.
var stageRanges = map[export.Stage]struct{ startPercent, endPercent int }{
	export.ReadingStage: {0, 5}, export.SortingStage: {5, 6}, export.WritingStage: {6, 10}, export.MixingStage: {10, 99},
}

func newProgress(stage export.Stage, stagePercent int) Progress {
	bounds := stageRanges[stage]
	return Progress{Stage: string(stage), Percent: bounds.startPercent + (bounds.endPercent-bounds.startPercent)*stagePercent/100}
}

// SelectFurthest returns the progress of the build that is ahead. Two servers can build after a partition.
func SelectFurthest(left, right Progress) Progress {
	if left.Stage == "" || right.Percent > left.Percent {
		return right
	}
	return left
}
