// Package runner runs a scenario on this machine's real sockets, by starting `meshrelay bench worker`
// processes. Package worker is one of them, and package part merges their output.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// The run starts once every worker can have derived its plan and opened its sockets.
	baseStartDelay = 1500 * time.Millisecond
	// workerStartCost is the processor time that one worker needs for that, with a margin.
	workerStartCost = 150 * time.Millisecond
	// Workers listen on consecutive addresses of 127.1.0.0 to 127.15.255.255, from a random one on, so
	// that runs on one machine do not collide.
	firstAddress, addressCount = 1 << 16, 15 << 16
	maxWorkerCount             = 10_000
)

// Config is the input of RunWorkers.
type Config struct {
	// Executable is the meshrelay program, and Arguments selects the run, as for `bench worker`.
	Executable string
	Arguments  []string
	// Directory receives the workers' parts and logs. Those of an earlier run are removed.
	Directory   string
	WorkerCount int
	// Port is the first port of every worker.
	Port uint16
	// Progress receives the progress of worker 0, and Log the log of all workers.
	Progress, Log io.Writer
}

// RunWorkers runs all workers to their end. If one fails, it stops the others.
func RunWorkers(ctx context.Context, config Config) error {
	if config.WorkerCount < 1 || config.WorkerCount > maxWorkerCount {
		return fmt.Errorf("worker count is %d, expected 1 to %d", config.WorkerCount, maxWorkerCount)
	}
	addressFile := filepath.Join(config.Directory, "hosts.txt")
	if err := errors.Join(removeEarlierOutput(config.Directory), os.MkdirAll(config.Directory, 0o750), writeAddresses(addressFile, config)); err != nil {
		return fmt.Errorf("prepare the workers' directory: %w", err)
	}
	startTime := time.Now().Add(baseStartDelay + workerStartCost*time.Duration(config.WorkerCount)/time.Duration(runtime.GOMAXPROCS(0)))
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var group sync.WaitGroup
	for index := range config.WorkerCount {
		command := exec.CommandContext(ctx, config.Executable, slices.Concat([]string{
			"bench", "worker", "--index", strconv.Itoa(index), "--hosts-file", addressFile,
			"--start", startTime.Format(time.RFC3339Nano), "--out", config.Directory,
		}, config.Arguments)...)
		command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
		command.Stderr = config.Log
		if index == 0 {
			command.Stdout = config.Progress
		}
		group.Go(func() {
			if err := command.Run(); err != nil {
				cancel(fmt.Errorf("worker %d: %w", index, err))
			}
		})
	}
	group.Wait()
	return context.Cause(ctx)
}

func removeEarlierOutput(directory string) error {
	entries, _ := os.ReadDir(directory) // A missing directory holds none.
	for _, entry := range entries {
		if extension := filepath.Ext(entry.Name()); extension == ".part" || extension == ".log" {
			if err := os.Remove(filepath.Join(directory, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

func writeAddresses(path string, config Config) error {
	var lines strings.Builder
	first := firstAddress + rand.IntN(addressCount-config.WorkerCount)
	for value := first; value < first+config.WorkerCount; value++ {
		fmt.Fprintln(&lines, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, byte(value >> 16), byte(value >> 8), byte(value)}), config.Port))
	}
	return os.WriteFile(path, []byte(lines.String()), 0o600)
}
