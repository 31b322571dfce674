package comparison

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/report"
)

// badShare is the share of the owed and due frames below which a second is bad.
const badShare = 0.9

// figures describes one run, or the sum of several.
type figures struct {
	runCount                        int
	badAudioSeconds, badMainSeconds int
	audio, main, goodSessions       mean
	egressBytes, deliveredBytes     int64
	// violatingRunCounts has the number of runs with each violation.
	violatingRunCounts map[string]int
}

// mean gives each run that has the figure the same weight.
type mean struct {
	sum, count float64
}

func (values *mean) addFigure(figure checker.Figure) {
	if !figure.IsMissing() {
		values.sum, values.count = values.sum+float64(figure), values.count+1
	}
}

func (sums *figures) addResult(result *checker.Result) {
	sums.runCount++
	sums.badAudioSeconds += countBadSeconds(result, stripe.AudioLevel)
	sums.badMainSeconds += countBadSeconds(result, stripe.FullLevel)
	sums.audio.addFigure(result.Total.AudioOnTime)
	sums.main.addFigure(result.Total.MainOnTime)
	sums.goodSessions.addFigure(result.Total.GoodSessionShare)
	sums.egressBytes, sums.deliveredBytes = sums.egressBytes+result.Total.EgressBytes, sums.deliveredBytes+result.Total.DeliveredBytes
	for name, count := range result.Violations {
		if count > 0 {
			sums.violatingRunCounts[name]++
		}
	}
}

// countBadSeconds returns the measured seconds in which all regions together had under badShare of what was owed and due at level.
func countBadSeconds(result *checker.Result, level stripe.Level) (badCount int) {
	margins := map[int]float64{}
	for _, point := range result.Timeline {
		margins[point.Second] += point.DueCounts[level].OnTime - badShare*point.DueCounts[level].Due
	}
	for _, margin := range margins {
		if margin < 0 {
			badCount++
		}
	}
	return badCount
}

// readResults returns the result of each run of directory that has a report.
func readResults(directory string) (map[string]*checker.Result, error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, fmt.Errorf("read results: %w", err)
	}
	results := map[string]*checker.Result{}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		switch read, err := report.ReadFile(filepath.Join(directory, entry.Name(), reportFileName)); {
		case err == nil:
			results[entry.Name()] = read.Result
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	if len(results) == 0 {
		return nil, fmt.Errorf("%s has no NAME/%s, expected the output directory of bench simulate-set", directory, reportFileName)
	}
	return results, nil
}
