package comparison

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const reportFileName, logFileName = "report.json", "output.txt"

// Executor runs each simulation in a process of its own, so that a crash costs only that run.
type Executor struct {
	// Executable is a meshrelay program.
	Executable string
	// Flags follow the arguments of every run.
	Flags []string
	// OutputDirectory gets one directory for each run.
	OutputDirectory string
	// JobCount is the number of simultaneous runs.
	JobCount int
	// Progress gets one line for each finished run.
	Progress io.Writer
}

// ExecuteRuns returns an error if a run wrote no report. A violation is a result, not an error.
func (executor *Executor) ExecuteRuns(ctx context.Context, runs []Run) error {
	var group errgroup.Group
	var mutex sync.Mutex
	var failures []error
	group.SetLimit(executor.JobCount)
	for _, run := range runs {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			processorTime, err := executor.executeRun(ctx, run)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failures = append(failures, fmt.Errorf("run %s: %w", run.Name, err))
				return nil
			}
			_, err = fmt.Fprintf(executor.Progress, "%s: %.0f s of processor time\n", run.Name, processorTime.Seconds())
			return err
		})
	}
	err := group.Wait()
	return errors.Join(append(failures, err)...)
}

func (executor *Executor) executeRun(ctx context.Context, run Run) (processorTime time.Duration, err error) {
	directory := filepath.Join(executor.OutputDirectory, run.Name)
	reportPath, logPath := filepath.Join(directory, reportFileName), filepath.Join(directory, logFileName)
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return 0, err
	}
	// An earlier report must not pass for that of a run that crashes.
	if err := os.Remove(reportPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	log, err := os.Create(logPath)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, executor.Executable, slices.Concat([]string{"bench"}, run.Arguments, executor.Flags, []string{"--out", directory})...)
	command.Stdout, command.Stderr = log, log
	runErr := command.Run()
	if _, err := os.Stat(reportPath); err != nil {
		return 0, fmt.Errorf("no report was written, see %s: %w", logPath, errors.Join(runErr, err))
	}
	return command.ProcessState.UserTime() + command.ProcessState.SystemTime(), nil
}
