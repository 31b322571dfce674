package systemtest_test

import (
	"strings"
	"testing"
)

func TestInitPrintsOnlyFixedPorts(t *testing.T) {
	t.Parallel()
	for host, expected := range map[string]string{"127.0.0.1": "UDP ports 7400 to 7416\n", "192.0.2.1": "UDP ports 7400 to 7416, UDP and TCP port 8400\n"} {
		if output := runCommand(t, "", executable, "init", t.TempDir(), "--region=lab="+host); !strings.Contains(output, expected) {
			t.Errorf("init with host %s printed %q, expected it to contain %q", host, output, expected)
		}
	}
}
