package main

import (
	"fmt"
	"os"
	"strings"

	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/report"
)

type benchPlotCommand struct {
	Reports []string `arg:"" help:"One line of each plot: a label, = and the path of a report.json." name:"label=report"`
	Keys    []string `default:"main_on_time,egress_share" help:"Timeline keys; one plot each."`
	Region  string   `help:"Plot this region instead of the whole meeting." placeholder:"NAME"`
}

// Run writes the reports' timelines as one SVG image to standard output, with the first report's events.
func (command *benchPlotCommand) Run() error {
	var series []report.Series
	var events []checker.EventResult
	for index, argument := range command.Reports {
		label, path, hasLabel := strings.Cut(argument, "=")
		if !hasLabel {
			path = label
		}
		source, err := report.ReadFile(path)
		if err != nil {
			return err
		}
		if _, isKnown := source.Regions[command.Region]; !isKnown && command.Region != "" {
			return fmt.Errorf("%s: region is %q, expected one of %s", path, command.Region, strings.Join(source.RegionNames, ", "))
		}
		if series = append(series, source.GetSeries(label, command.Region)); index == 0 {
			events = source.Events
		}
	}
	return report.WriteOverlay(os.Stdout, command.Keys, series, events)
}
