package promisetest_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/testbed/testutil"
)

// A server is named by its index in the cluster: 0 to 2 are in region 0, and 3 to 5 in region 1.

func (run *meetingRun) startServers(indexes ...int) {
	for _, index := range indexes {
		command := exec.Command(run.executable, "server", "--config", config.GetServerConfigPath(run.directory, run.cluster.Servers[index].Name))
		if *logsServers {
			command.Stderr = os.Stdout
		}
		command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		testutil.CheckNoError(run.t, command.Start())
		run.servers[index] = command
	}
}

func (run *meetingRun) signalServers(signal syscall.Signal, indexes ...int) {
	for _, index := range indexes {
		testutil.CheckNoError(run.t, run.servers[index].Process.Signal(signal))
	}
}

// killServers fails the test if a server has exited by itself.
func (run *meetingRun) killServers(indexes ...int) {
	for _, index := range indexes {
		if command := run.servers[index]; command.ProcessState == nil {
			run.signalServers(syscall.SIGKILL, index)
			if err := command.Wait(); command.ProcessState.Exited() {
				run.t.Errorf("server %d exited before SIGKILL: %v", index, err)
			}
		}
	}
}

func (run *meetingRun) getDataDirectory(index int) string {
	return run.cluster.GetDataDirectories()[run.cluster.Servers[index].ID]
}

// replaceDisk replaces the data directory of a stopped server with a copy of sourceDirectory.
func (run *meetingRun) replaceDisk(index int, sourceDirectory string) {
	testutil.CheckNoError(run.t, os.RemoveAll(run.getDataDirectory(index)))
	testutil.CheckNoError(run.t, os.CopyFS(run.getDataDirectory(index), os.DirFS(sourceDirectory)))
}

// runRecordingCommand runs `meshrelay recording` with an operator's link to the first server.
func (run *meetingRun) runRecordingCommand(arguments ...string) (output []byte, err error) {
	link := config.FormatLink(run.deployment.Regions[0].Servers[0].URL, run.issueToken(auth.Claims{Subject: "operator", Role: auth.Operator}, 0))
	output, err = exec.Command(run.executable, slices.Concat([]string{"recording"}, arguments, []string{link})...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w\n%s", err, output)
	}
	return output, err
}

// exportRecording exports the raw chunks from the running servers.
func (run *meetingRun) exportRecording() (outputDirectory string, err error) {
	outputDirectory = run.t.TempDir()
	_, err = run.runRecordingCommand("export", "--raw-chunks", "--no-mp4", "--out", outputDirectory)
	return outputDirectory, err
}

// recordExport adds the chunks of an export, which must have the status expected, to the record.
func (run *meetingRun) recordExport(expected archive.Status) {
	outputDirectory, err := run.exportRecording()
	if (err == nil) != (expected == archive.Complete) || err != nil && !strings.Contains(err.Error(), "chunks is "+string(expected)) {
		run.t.Errorf("export %d: error is %v, expected the status %s", len(run.record.exports), err, expected)
	}
	paths, err := filepath.Glob(filepath.Join(outputDirectory, export.ChunksDirectory, "*"))
	testutil.CheckNoError(run.t, err)
	digests := map[chunkID]uint64{}
	for _, path := range paths {
		for chunk, err := range export.ReadChunkFile(path) {
			testutil.CheckNoError(run.t, err)
			digests[chunkID{chunk.Stream, chunk.Counter}] = hashPayloads(chunk.Body)
		}
	}
	run.record.exports = append(run.record.exports, digests)
}
