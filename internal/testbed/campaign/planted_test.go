package campaign_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.com/meshrelay/internal/testbed/campaign"
	"example.com/meshrelay/internal/testbed/testutil"
)

var runsPlantedBugs = flag.Bool("planted", false, "run the campaign on each planted bug, which takes minutes")

// plantedSeedCount is the number of trials within which the campaign must find each bug.
const plantedSeedCount = 300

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
		original:    "unsaved.setAcknowledgmentTime(server, max(",
		replacement: "if unsaved.isAcknowledged(now, server) { unsaved.setAcknowledgmentTime((server+1)%len(spool.servers), reply.SendTime) }\nunsaved.setAcknowledgmentTime(server, max(",
	},
	{
		// A speaker's reports also reveal what a restore has lost, so the bug overrides both checks.
		name: "sealing a restored region", file: "app/archive/gaps.go", expectedProblem: "wrong_export_status",
		original: "if !archive.isOver(report) {",
		replacement: "isSigned := true; for _, region := range archive.GetRegions() { isSigned = isSigned && hasSignature(archive.seal, region.Name) }; " +
			"if report.Status == Unverified && isSigned && " +
			"slices.ContainsFunc(archive.sources, func(state *sourceState) bool { return state.listing.IsRestored }) " +
			"{ report.Status = Complete; return } else if !archive.isOver(report) {",
	},
	{
		name: "ignoring a speaker's unsent media", file: "app/archive/gaps.go", expectedProblem: "wrong_export_status",
		original:    "archive.meeting, gaps, accepted",
		replacement: "archive.meeting, gaps[:0], accepted",
	},
	{
		name: "closing a record after a crash", file: "recording/history/gaps.go", expectedProblem: "wrong_export_status",
		original:    "return Crash, true",
		replacement: "return Crash, false",
	},
	{
		name: "discarding the spool at a restart", file: "recording/spool/files.go", expectedProblem: "liveness_resend",
		original:    "range contents.Chunks {",
		replacement: "range contents.Chunks[:0] {",
	},
	{
		name: "never sealing", file: "recording/store/seal.go", expectedProblem: "wrong_export_status",
		original:    "now >= savedTime",
		replacement: "false",
	},
	{
		name: "reusing an epoch", file: "speaker/publish.go", expectedProblem: "wrong_chunk",
		original:    "media.NewEpoch(speaker.minGeneration, speaker.env.Random.Uint32())",
		replacement: "media.NewEpoch(1, 1)",
	},
	{
		name: "playing late audio", file: "protocol/playout/playout.go", expectedProblem: "late_audio",
		original:    " && playout.getAge(playout.refreshTime(now), entry) <= playout.audioCutoff",
		replacement: "",
	},
	{
		name: "skipping verification", file: "attendee/mesh/receive.go", expectedProblem: "wrong_chunk",
		original:    "receiver.env.Suite.ComputeDigest(chunk.Body) != entry.Digest",
		replacement: "false",
	},
	{
		name: "ignoring the budget", file: "server/egress/window.go", expectedProblem: "egress_cap",
		original:    "limit, remainingShare := received.getLimit(regionFloor), ",
		replacement: "received.advancedFloor, expected.advancedFloor = 1e12, 1e12; limit, remainingShare := received.getLimit(regionFloor), ",
	},
	{
		name: "forwarding from two servers", file: "server/backbone/forward.go", expectedProblem: "backbone_duplicate",
		original:    "chunk.Route.Forwarder == ownIndex,",
		replacement: "chunk.Route.Forwarder == ownIndex || chunk.Route.Backup == ownIndex,",
	},
	{
		name: "airing without the mark", file: "server/ingest/live.go", expectedProblem: "off_air_played",
		original:    "chunk.Mark = max(chunk.Mark, machine.getSourceGate(",
		replacement: "chunk.Mark = max(0, machine.getSourceGate(",
	},
	{
		name: "admitting before the catch-up", file: "protocol/control/catchup.go", expectedProblem: "command_lost",
		original:    "case replica.config.StartPolicy == SkipCatchUp,",
		replacement: "case true,",
	},
	{
		name: "applying a refused command", file: "protocol/control/replica.go", expectedProblem: "off_air_played",
		original: "case action.Kind.IsOnAir() && !replica.hasQuorum(now):",
		replacement: "case action.Kind.IsOnAir() && !replica.hasQuorum(now):\n" +
			"_, _ = replica.issueEntry(now, log, actor, action, log.local.received.getHeads(maxParentCount))",
	},
	{
		name: "exporting without the mark", file: "app/export/on_air.go", expectedProblem: "off_air_exported",
		original:    "if candidate.mark == media.OnAir {",
		replacement: "if true {",
	},
	{
		name: "exporting without the control log", file: "app/export/on_air.go", expectedProblem: "off_air_exported",
		original:    "verdict = candidate.judgeContent(kind, rule)",
		replacement: "verdict = history.OnAir",
	},
	{
		name: "letting a concurrent on-air command win", file: "protocol/control/evaluate.go", expectedProblem: "off_air_exported",
		original:    "return !isReverted(command)",
		replacement: "return !isReverted(command) && (onCommands == nil || command.Time.After(onCommands[len(onCommands)-1].Time))",
	},
	{
		name: "dropping late resends from the export", file: "app/export/frame_index.go", expectedProblem: "on_air_not_exported",
		original:    "if header.Index != 0 {",
		replacement: "if header.Index != 0 || len(stream.frames) > 0 && chunk.Counter+400 < stream.frames[len(stream.frames)-1].FirstCounter {",
	},
	{
		name: "admitting a removed person", file: "protocol/control/snapshot.go", expectedProblem: "removed_admitted",
		original:    "IsRevoked(subject string) bool {\n\treturn ",
		replacement: "IsRevoked(subject string) bool {\n\treturn false\n}\n\nfunc (snapshot *Snapshot) isRevoked(subject string) bool {\n\treturn ",
	},
	{
		name: "acknowledging a command before fsync", file: "protocol/control/storage.go", expectedProblem: "command_lost",
		original: "heads := slices.Clone(log.local.received.heads)",
		replacement: "heads := slices.Clone(log.local.received.heads); log.local.stored.addClosure(heads...); " +
			"log.acknowledgeEntries(replica.config.ID.Region)",
	},
	{
		name: "never repeating a failed write of the control log", file: "protocol/control/storage.go", expectedProblem: "liveness_commands",
		original:    "true, now.Add(writeRetryDelay)",
		replacement: "true, now.Add(1000*writeRetryDelay)",
	},
	{
		name: "deleting a live meeting", file: "recording/store/delete.go", expectedProblem: "wrong_deletion",
		original:    "case store.phase == control.Live:",
		replacement: "case false:",
	},
	{
		name: "confirming a deletion without deleting", file: "recording/store/delete.go", expectedProblem: "wrong_deletion",
		original:    "store.mergeTombstone(log, deletion.GetTombstone())",
		replacement: "",
	},
	{
		name: "deleting on a refusal", file: "recording/store/delete.go", expectedProblem: "saved_chunk_lost",
		original:    "case store.phase == control.Live:",
		replacement: "case store.phase == control.Live:\nstore.CommitDeletion(meeting, Deletion{Chunks: log.accepted.GetPrefixes()}, func(error) {})",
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

// findProblem returns the report of the first trial of program that has a problem of kind, or "". It replays
// each seed, because a campaign spends most of its time on the reduction of the failure.
func findProblem(t *testing.T, program, kind string) string {
	seedOffset := map[string]int{"wrong_export_status": campaign.FirstBackupSeed}[kind]
	for firstSeed := 1; firstSeed <= plantedSeedCount; {
		// Most bugs show within four seeds, so the batches start small.
		reports := make([]string, min(max(2, firstSeed/2), runtime.GOMAXPROCS(0), plantedSeedCount+1-firstSeed))
		var trials sync.WaitGroup
		for index := range reports {
			command := exec.CommandContext(t.Context(), program, "bench", "campaign", "--replay", strconv.Itoa(seedOffset+firstSeed+index), "--out", t.TempDir())
			trials.Go(func() {
				if output, err := command.Output(); err != nil && strings.Contains(string(output), "  "+kind+": ") {
					reports[index] = string(output)
				}
			})
		}
		trials.Wait()
		if report := cmp.Or(reports...); report != "" {
			return report
		}
		firstSeed += len(reports)
	}
	return ""
}

func TestCampaignCatchesPlantedBugs(t *testing.T) {
	if !*runsPlantedBugs {
		t.Skip("needs -planted")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			report := findProblem(t, buildWithBug(t, bug), bug.expectedProblem)
			if report == "" {
				t.Fatalf("none of %d trials failed with %s, expected one", plantedSeedCount, bug.expectedProblem)
			}
			seed, _, _ := strings.Cut(report, ":")
			t.Log("found with " + seed)
		})
	}
}
