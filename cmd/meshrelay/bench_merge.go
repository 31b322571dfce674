package main

import (
	"errors"

	"example.com/meshrelay/internal/testbed/runner/part"
)

type benchMergeCommand struct {
	Parts []string `arg:"" type:"path" help:"The workers' .part files, or directories that hold them at any depth."`
	Out   string   `default:"out" help:"Output directory." placeholder:"DIR" type:"path"`
}

// Run writes the report of the parts.
func (command *benchMergeCommand) Run() error {
	merged, err := part.Merge(command.Parts)
	if err != nil {
		return err
	}
	return errors.Join(part.WriteTimeTable(merged, command.Out), writeReport(merged, command.Out))
}
