package campaign_test

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/meshrelay/internal/testutil"
)

var runsPlantedBugs = flag.Bool("planted", false, "run the campaign on each planted bug, which takes minutes")

// plantedSeedCount is the number of trials within which the campaign must find each bug.
const plantedSeedCount = "300"

// plantedBug replaces the one occurrence of original in a file below internal.
type plantedBug struct {
	name, file, original, replacement string
	expectedProblem                   string
}

var plantedBugs = []plantedBug{
	{
		name: "acknowledging before fsync", file: "recording/store/writer.go", expectedProblem: "saved_chunk_lost",
		original:    "log.accepted.AddCounter(chunk.Stream, chunk.Counter)",
		replacement: "log.accepted.AddCounter(chunk.Stream, chunk.Counter); log.durable.AddCounter(chunk.Stream, chunk.Counter)",
	},
	{
		name: "counting one server twice", file: "recording/spool/spool.go", expectedProblem: "saved_chunk_lost",
		original:    "unsaved.acknowledgmentTimes[server] = max(",
		replacement: "if unsaved.isAcknowledged(now, server) { unsaved.acknowledgmentTimes[(server+1)%len(spool.servers)] = reply.SendTime }\nunsaved.acknowledgmentTimes[server] = max(",
	},
	{
		name: "reusing an epoch", file: "speaker/publish.go", expectedProblem: "wrong_chunk",
		original:    "media.NewEpoch(speaker.minGeneration, speaker.env.Random.Uint32())",
		replacement: "media.NewEpoch(1, 1)",
	},
	{
		name: "playing late audio", file: "playout/playout.go", expectedProblem: "late_audio",
		original:    " && playout.getAge(playout.refreshTime(now), entry) <= playout.audioCutoff",
		replacement: "",
	},
	{
		name: "skipping verification", file: "mesh/receive.go", expectedProblem: "wrong_chunk",
		original:    "mesh.env.Suite.ComputeDigest(chunk.Body) != entry.Digest",
		replacement: "false",
	},
	{
		name: "ignoring the budget", file: "rescue/budget.go", expectedProblem: "egress_cap",
		original:    "hasTokens := budget.tokens-float64(byteCount) >= reserves[priority]*budget.depth",
		replacement: "hasTokens := true",
	},
	{
		name: "forwarding from two servers", file: "backbone/forward.go", expectedProblem: "backbone_duplicate",
		original:    "chunk.Route.Forwarder == ownIndex,",
		replacement: "chunk.Route.Forwarder == ownIndex || chunk.Route.Backup == ownIndex,",
	},
}

// writeOverlay returns the path of a compiler overlay that holds the bug. The checkout does not change.
func writeOverlay(t *testing.T, bug plantedBug) (overlayPath string) {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "..", bug.file))
	testutil.CheckNoError(t, err)
	source, err := os.ReadFile(path)
	if count := strings.Count(string(source), bug.original); err != nil || count != 1 {
		t.Fatalf("%s has %d occurrences of %q and read error %v, expected 1", path, count, bug.original, err)
	}
	directory := t.TempDir()
	patchedPath, overlayPath := filepath.Join(directory, "patched.go"), filepath.Join(directory, "overlay.json")
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: patchedPath}})
	testutil.CheckNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	testutil.CheckNoError(t, os.WriteFile(patchedPath, []byte(strings.Replace(string(source), bug.original, bug.replacement, 1)), 0o600))
	return overlayPath
}

func buildWithBug(t *testing.T, bug plantedBug) (program string) {
	t.Helper()
	program, overlayPath := filepath.Join(t.TempDir(), "meshrelay"), writeOverlay(t, bug)
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", program, "example.com/meshrelay/cmd/meshrelay").CombinedOutput(); err != nil {
		t.Fatalf("go build returned %v:\n%s", err, output)
	}
	return program
}

func TestPlantedBugsMatchTheSource(t *testing.T) {
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) { writeOverlay(t, bug) })
	}
}

func TestCampaignCatchesPlantedBugs(t *testing.T) {
	if !*runsPlantedBugs {
		t.Skip("needs -planted")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), buildWithBug(t, bug), "bench", "campaign", "--seeds", plantedSeedCount, "--max-failures", "1", "--problems", bug.expectedProblem)
			output, err := command.Output()
			if err == nil || !strings.Contains(string(output), bug.expectedProblem+": count is") {
				t.Fatalf("the campaign returned %v, expected %s:\n%s", err, bug.expectedProblem, output)
			}
			first, _, _ := strings.Cut(string(output), "\n\n")
			t.Log(first)
		})
	}
}
