// Package comparison runs a fixed set of simulations, and compares the results of two versions of the relay run by run.
package comparison

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strings"

	"example.com/meshrelay/internal/base/strictyaml"
	"example.com/meshrelay/internal/testbed/workload"
)

// maxSeedsPerWorkload bounds the search for workloads of the requested size.
const maxSeedsPerWorkload = 1000

// namePattern admits only run names that are safe as the name of a directory.
var namePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]*$`)

// Set is the content of a set file.
type Set struct {
	Scenarios []struct {
		Name string `yaml:"name"`
		// File is relative to the set file.
		File string `yaml:"file"`
		// Flags are those of `bench simulate`, separated by spaces.
		Flags string `yaml:"flags"`
	} `yaml:"scenarios"`
	// Workloads selects the first Count workloads from FirstSeed on whose audience is within the bounds.
	Workloads struct {
		FirstSeed        uint64 `yaml:"first_seed"`
		Count            int    `yaml:"count"`
		MinAttendeeCount int    `yaml:"min_attendees"`
		MaxAttendeeCount int    `yaml:"max_attendees"`
	} `yaml:"workloads"`

	directory string
}

// Run is one simulation.
type Run struct {
	Name string
	// Arguments follow `meshrelay bench`.
	Arguments []string
}

// LoadSet reads a set file.
func LoadSet(path string) (*Set, error) {
	document, err := strictyaml.Load(path)
	if err != nil {
		return nil, err
	}
	set := &Set{directory: filepath.Dir(path)}
	if err := document.Decode(set); err != nil {
		return nil, err
	}
	isUsed := map[string]bool{}
	for _, entry := range set.Scenarios {
		if !namePattern.MatchString(entry.Name) || isUsed[entry.Name] || isWorkload(entry.Name) {
			return nil, fmt.Errorf("%s: name is %q, expected a unique one of lower-case letters, digits and hyphens that does not start with %q", path, entry.Name, workloadPrefix)
		}
		isUsed[entry.Name] = true
	}
	return set, nil
}

const workloadPrefix = "workload-"

func isWorkload(runName string) bool { return strings.HasPrefix(runName, workloadPrefix) }

// ListRuns returns the scenarios with scenarioFlags after their own, and then the workloads.
func (set *Set) ListRuns(scenarioFlags ...string) (runs []Run, err error) {
	for _, entry := range set.Scenarios {
		arguments := append([]string{"simulate", filepath.Join(set.directory, entry.File)}, strings.Fields(entry.Flags)...)
		runs = append(runs, Run{entry.Name, append(arguments, scenarioFlags...)})
	}
	selection := set.Workloads
	for offset := 0; len(runs) < len(set.Scenarios)+selection.Count; offset++ {
		if offset >= maxSeedsPerWorkload*selection.Count {
			return nil, fmt.Errorf("%d seeds have fewer than %d workloads of %d to %d attendees, expected wider bounds", offset, selection.Count, selection.MinAttendeeCount, selection.MaxAttendeeCount)
		}
		drawn := workload.Draw(selection.FirstSeed + uint64(offset))
		if drawn.AttendeeCount >= selection.MinAttendeeCount && drawn.AttendeeCount <= selection.MaxAttendeeCount {
			runs = append(runs, Run{fmt.Sprint(workloadPrefix, drawn.Seed), []string{"simulate-workload", fmt.Sprint(drawn.Seed)}})
		}
	}
	return runs, nil
}
