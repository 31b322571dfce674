package autocaption

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	// pipeTimeout bounds the wait for the output of a child that outlives its shell.
	pipeTimeout = time.Second
	// maxErrorBytes of a process's standard error are kept.
	maxErrorBytes = 4 << 10
	// Two excerpts of excerptCharacterCount fit a problem in the console.
	excerptCharacterCount = 100
)

// tailBuffer keeps the last maxErrorBytes that are written to it.
type tailBuffer struct{ data []byte }

func (buffer *tailBuffer) Write(data []byte) (int, error) {
	buffer.data = append(buffer.data, data...)
	buffer.data = buffer.data[max(len(buffer.data)-maxErrorBytes, 0):]
	return len(data), nil
}

// process is an operator's shell command.
type process struct {
	*exec.Cmd
	stderr tailBuffer
}

// newProcess returns command without the variables that hold the link and the API keys.
func newProcess(ctx context.Context, command string) *process {
	created := &process{Cmd: newShellCommand(ctx, command)}
	created.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "MESHRELAY_") })
	created.Stderr, created.WaitDelay = &created.stderr, pipeTimeout
	return created
}

// runProcess returns the cause of ctx, or the exit status with a summary of the standard error. No child process outlives it.
func (running *process) runProcess(ctx context.Context) error {
	err := running.Run()
	if running.Process != nil {
		_ = running.Cancel() // It fails if the process has left no child.
	}
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case err == nil || errors.Is(err, exec.ErrWaitDelay):
		return nil
	}
	// err is not wrapped, since the command line's parser would exit with the status of an *exec.ExitError.
	if message := summarizeOutput(string(running.stderr.data)); message != "" {
		return fmt.Errorf("it ended with %s and the message %q", err.Error(), message)
	}
	return fmt.Errorf("it ended with %s", err.Error())
}

// summarizeOutput keeps both ends of a long output: a usage message names its cause first, and a log or a stack trace last.
func summarizeOutput(output string) string {
	characters := []rune(strings.Join(strings.Fields(output), " "))
	if len(characters) <= 2*excerptCharacterCount {
		return string(characters)
	}
	return string(characters[:excerptCharacterCount]) + " ... " + string(characters[len(characters)-excerptCharacterCount:])
}
