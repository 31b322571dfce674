package main

import (
	"strings"
	"testing"
)

func TestRunOnSocketsRefusesProcessStalls(t *testing.T) {
	flags := benchFlags{Scenario: "../../scenarios/stalls-laptops.yaml", Scale: 0.01}
	if _, _, err := flags.loadRun(); err != nil {
		t.Fatal(err)
	}
	if _, _, err := flags.loadSocketRun(); err == nil || !strings.Contains(err.Error(), "process_stalls") {
		t.Errorf("the error is %v, expected one that names process_stalls", err)
	}
}
