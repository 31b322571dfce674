package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/httpapi"
)

const (
	// readyTimeout allows for a busy machine. A server is normally ready in about a second.
	readyTimeout      = time.Minute
	readyPollInterval = 50 * time.Millisecond
	logTailBytes      = 2000
)

// Process is one server.
type Process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

func startProcess(executable, configPath string) (*Process, error) {
	process := &Process{logPath: filepath.Join(filepath.Dir(configPath), "server.log"), exited: make(chan struct{})}
	logFile, err := os.Create(process.logPath)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	process.command = exec.Command(executable, "server", "--config", configPath)
	process.command.Stdout, process.command.Stderr, process.command.SysProcAttr = logFile, logFile, getProcessAttributes()
	if err := process.command.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = process.command.Wait() // GetExitError reports the state.
		close(process.exited)
	}()
	return process, nil
}

func (process *Process) waitUntilReady(ctx context.Context, serverURL, caFile string) error {
	client, err := httpapi.NewClient(caFile)
	if err != nil {
		return err
	}
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, serverURL+daemon.ReadinessPath, nil)
	for ; err == nil; err = process.GetExitError() {
		if response, err := client.Do(request); err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK {
			return nil
		}
		if ctx.Err() != nil {
			return fmt.Errorf("wait for %s: %w; its log ends with:\n%s", request.URL, ctx.Err(), process.readLogTail())
		}
		time.Sleep(readyPollInterval)
	}
	return err
}

// GetExitError returns nil while the process runs.
func (process *Process) GetExitError() error {
	select {
	case <-process.exited:
		return fmt.Errorf("the server has ended (%v); its log ends with:\n%s", process.command.ProcessState, process.readLogTail())
	default:
		return nil
	}
}

// HasCrashed reports whether the process has ended with an error of its own, and not by a signal or a drain.
func (process *Process) HasCrashed() bool {
	return process.GetExitError() != nil && process.command.ProcessState.ExitCode() > 0
}

func (process *Process) readLogTail() []byte {
	log, _ := os.ReadFile(process.logPath) // The log only adds detail to another error.
	return log[max(len(log)-logTailBytes, 0):]
}

// SendSignal sends signal to the process.
func (process *Process) SendSignal(signal os.Signal) error {
	return process.command.Process.Signal(signal)
}

// Kill ends the process without a drain, and waits for that. It is idempotent.
func (process *Process) Kill() {
	_ = process.command.Process.Kill() // It fails only if the process has ended.
	<-process.exited
}
