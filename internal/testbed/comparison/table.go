package comparison

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"example.com/meshrelay/internal/testbed/checker"
)

var columns = []struct {
	heading      string
	formatFigure func(sums *figures) string
}{
	{"audio <90% s", func(sums *figures) string { return fmt.Sprint(sums.badAudioSeconds) }},
	{"main <90% s", func(sums *figures) string { return fmt.Sprint(sums.badMainSeconds) }},
	{"audio %", func(sums *figures) string { return formatPercent(sums.audio.sum, sums.audio.count, 2) }},
	{"main %", func(sums *figures) string { return formatPercent(sums.main.sum, sums.main.count, 1) }},
	{"good sessions %", func(sums *figures) string { return formatPercent(sums.goodSessions.sum, sums.goodSessions.count, 0) }},
	{"egress %", func(sums *figures) string {
		return formatPercent(float64(sums.egressBytes), float64(sums.deliveredBytes), 1)
	}},
	{"violations", formatViolations},
}

func formatPercent(part, whole float64, decimalCount int) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.*f", decimalCount, 100*part/whole)
}

func formatViolations(sums *figures) string {
	names := slices.Sorted(maps.Keys(sums.violatingRunCounts))
	if len(names) == 0 {
		return "none"
	}
	for index, name := range names {
		if sums.runCount > 1 {
			names[index] = fmt.Sprintf("%s in %d", name, sums.violatingRunCounts[name])
		}
	}
	return strings.Join(names, ", ")
}

// formatRow returns the figures of the runs with runNames, summed for each version.
func formatRow(label string, runNames []string, versions []map[string]*checker.Result) string {
	cells := make([][]string, len(columns))
	for _, results := range versions {
		sums := &figures{violatingRunCounts: map[string]int{}}
		for _, name := range runNames {
			sums.addResult(results[name])
		}
		for index, column := range columns {
			cells[index] = append(cells[index], column.formatFigure(sums))
		}
	}
	for _, values := range cells {
		label += "\t" + strings.Join(values, " -> ")
	}
	return label
}

// WriteTable writes one row for each run that all directories have, and the sums of the scenarios and of the workloads. A cell has
// the figure of each directory in order. Runs that some directory lacks are named and left out of the sums.
func WriteTable(writer io.Writer, directories ...string) error {
	versions, versionCounts := make([]map[string]*checker.Result, len(directories)), map[string]int{}
	for index, directory := range directories {
		results, err := readResults(directory)
		if err != nil {
			return err
		}
		versions[index] = results
		for name := range results {
			versionCounts[name]++
		}
	}
	var scenarioNames, workloadNames, incompleteNames []string
	for _, name := range slices.Sorted(maps.Keys(versionCounts)) {
		switch {
		case versionCounts[name] < len(directories):
			incompleteNames = append(incompleteNames, name)
		case isWorkload(name):
			workloadNames = append(workloadNames, name)
		default:
			scenarioNames = append(scenarioNames, name)
		}
	}
	lines := []string{"run"}
	for _, column := range columns {
		lines[0] += "\t" + column.heading
	}
	for _, name := range slices.Concat(scenarioNames, workloadNames) {
		lines = append(lines, formatRow(name, []string{name}, versions))
	}
	lines = append(lines,
		formatRow(fmt.Sprint(len(scenarioNames), " scenarios"), scenarioNames, versions),
		formatRow(fmt.Sprint(len(workloadNames), " workloads"), workloadNames, versions))
	if len(incompleteNames) > 0 {
		lines = append(lines, "Not in every directory: "+strings.Join(incompleteNames, ", "))
	}
	aligner := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(aligner, strings.Join(lines, "\n")+"\n"); err != nil {
		return fmt.Errorf("write comparison: %w", err)
	}
	return aligner.Flush()
}
