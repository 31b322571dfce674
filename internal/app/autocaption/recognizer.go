package autocaption

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"
)

const (
	// PocketSphinxName is the first word of a recognizer's command that selects pocketSphinxScript.
	PocketSphinxName = "pocketsphinx"
	// pocketSphinxInterpreter is the Python for which Debian installs the module.
	pocketSphinxInterpreter = "/usr/bin/python3"
	// maxTextBytes bounds the text of an utterance. It is several minutes of speech.
	maxTextBytes = 8 << 10
	// maxResponseBytes bounds a line of a program and the response of a server, which can also describe each word.
	maxResponseBytes = 1 << 20
)

//go:embed pocketsphinx.py
var pocketSphinxScript string

// result is a recognizer's text for the input from start to end. It revises the previous one, unless that had isFinal.
type result struct {
	text       string
	start, end time.Duration
	isFinal    bool
}

// Recognizer is a result of NewRecognizer.
type Recognizer interface {
	// runSession recognizes one speaker's input until that is closed, and then returns nil. Its error is shown to the producers.
	runSession(ctx context.Context, language string, input <-chan audioBlock, handleResult func(result)) error
}

// NewRecognizer returns the recognizer for target: the URL of a server, or a shell command. model is sent to a server.
func NewRecognizer(target, model string, service Service) (Recognizer, error) {
	if strings.TrimSpace(target) == "" {
		return nil, errors.New("the recognizer is empty, expected a command or a URL")
	}
	if isURL(target) {
		endpoint, err := resolveEndpoint(target, "/v1/audio/transcriptions")
		return &serverRecognizer{service: service, url: endpoint, model: model}, err
	}
	if name, arguments, _ := strings.Cut(strings.TrimSpace(target), " "); name == PocketSphinxName {
		return &programRecognizer{command: "exec " + pocketSphinxInterpreter + ` -I -c "$RECOGNIZER_SCRIPT" ` + arguments, variables: []string{"RECOGNIZER_SCRIPT=" + pocketSphinxScript}}, nil
	}
	return &programRecognizer{command: target}, nil
}

// HasPocketSphinx reports whether the module that PocketSphinxName needs is installed.
func HasPocketSphinx(ctx context.Context) bool {
	return exec.CommandContext(ctx, pocketSphinxInterpreter, "-I", "-c", "import pocketsphinx").Run() == nil
}

// programRecognizer runs one process for each session. docs/guides/automatic-captions.md specifies its input and output.
type programRecognizer struct {
	command   string
	variables []string
}

func (recognizer *programRecognizer) runSession(ctx context.Context, _ string, input <-chan audioBlock, handleResult func(result)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	process := newProcess(ctx, recognizer.command)
	process.Env = append(process.Env, recognizer.variables...)
	stdin, err := process.StdinPipe()
	if err != nil {
		return err
	}
	stdout, writer := io.Pipe()
	process.Stdout = writer
	go writeSamples(ctx, stdin, input)
	readError := make(chan error, 1)
	go func() {
		err := readResults(stdout, handleResult)
		if err != nil {
			cancel(err)
			stdout.CloseWithError(err)
		}
		readError <- err
	}()
	err = process.runProcess(ctx)
	_ = writer.Close() // Closing a pipe does not fail.
	if outputError := <-readError; outputError != nil {
		return outputError
	}
	return err
}

// writeSamples closes stdin at the end of input. A failed write means that the process has exited, which its owner reports.
func writeSamples(ctx context.Context, stdin io.WriteCloser, input <-chan audioBlock) {
	defer stdin.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case block, isOpen := <-input:
			if !isOpen || binary.Write(stdin, binary.LittleEndian, block.samples) != nil {
				return
			}
		}
	}
}

func readResults(stdout io.Reader, handleResult func(result)) error {
	scanner := bufio.NewScanner(stdout)
	scanner.Buffer(nil, maxResponseBytes)
	for scanner.Scan() {
		if len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		next, err := parseResult(scanner.Bytes())
		if err != nil {
			return fmt.Errorf("it wrote the line %.60q: %w", scanner.Bytes(), err)
		}
		handleResult(next)
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("read a line of at most %d bytes from it: %w", maxResponseBytes, err)
	}
	return nil
}

func parseResult(line []byte) (result, error) {
	// maxSeconds is a year, which keeps a duration from overflowing.
	const maxSeconds = 365 * 24 * 3600
	var fields struct {
		Text    string   `json:"text"`
		Start   *float64 `json:"start"`
		End     *float64 `json:"end"`
		IsFinal bool     `json:"is_final"`
	}
	if json.Unmarshal(line, &fields) != nil || fields.End == nil {
		return result{}, errors.New(`expected a JSON object with the number "end", and optionally the number "start", the string "text" and the boolean "is_final"`)
	}
	if fields.Text = strings.TrimSpace(fields.Text); fields.Text == "" {
		fields.Start = new(0.0)
	}
	if fields.Start == nil || *fields.Start < 0 || *fields.Start > *fields.End || *fields.End > maxSeconds {
		return result{}, errors.New(`expected a "start" from 0 to "end", in seconds of the input`)
	}
	if len(fields.Text) > maxTextBytes {
		return result{}, fmt.Errorf(`"text" has %d bytes, expected at most %d before "is_final"`, len(fields.Text), maxTextBytes)
	}
	convertSeconds := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	return result{text: fields.Text, start: convertSeconds(*fields.Start), end: convertSeconds(*fields.End), isFinal: fields.IsFinal}, nil
}
