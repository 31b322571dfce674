//go:build linux

package worker

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/meshrelay/internal/testbed/testutil"
)

func TestServersGetTheLastCores(t *testing.T) {
	servers, own, err := splitCores(unix.CPUSet{0b1101100}, 3)
	if err != nil || servers != (unix.CPUSet{0b1101000}) || own != (unix.CPUSet{0b100}) {
		t.Errorf("the cores are %b and %b with error %v, expected 1101000 and 100", servers[0], own[0], err)
	}
	for _, count := range []int{-1, 4} {
		_, _, err := splitCores(unix.CPUSet{0b1111}, count)
		testutil.CheckError(t, err, "expected 1 to 3")
	}
}

func TestProgramStartsOnTheSelectedCores(t *testing.T) {
	var available, selected unix.CPUSet
	testutil.CheckNoError(t, unix.SchedGetaffinity(0, &available))
	core := 0
	for !available.IsSet(core) {
		core++
	}
	selected.Set(core)
	var status strings.Builder
	command := exec.Command("cat", "/proc/self/status")
	command.Stdout = &status
	testutil.CheckNoError(t, startOnCores(command, &selected))
	testutil.CheckNoError(t, command.Wait())
	if expected := fmt.Sprintf("Cpus_allowed_list:\t%d\n", core); !strings.Contains(status.String(), expected) {
		t.Errorf("the program's status is %q, expected the line %q", status.String(), expected)
	}
}
