// Command buildbundle writes the files that package bundle embeds: the compressed modules and the Go runtime's script.
// Its output depends only on the sources and the Go release. `make module` runs it with the pinned release.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"

	"github.com/andybalholm/brotli"
)

const (
	runtimeFileName = "wasm_exec.js"
	// windowBits lets the window cover the whole module.
	windowBits     = 24
	internalPrefix = "example.com/meshrelay/internal/"
)

var (
	modules     = [...]struct{ packageName, fileName string }{{"pagepeer", "peer.wasm.br"}, {"pagespeaker", "speaker.wasm.br"}}
	errOutdated = errors.New("was not built from the current sources: run `make module` and commit the result")
	// coldPackages do little work for each live packet. They are compiled without inlining, which shrinks every attendee's download.
	coldPackages = []string{
		"encoding/json", "reflect", "fmt", "strconv", "internal/strconv", "os", "syscall", "internal/poll", "github.com/flynn/noise", "crypto/internal/fips140/nistec/...",
		internalPrefix + "attendee/rewind", internalPrefix + "protocol/wire/rewindwire", internalPrefix + "protocol/control", internalPrefix + "driver/sdptext",
	}
)

func main() {
	outputDirectory := flag.String("out", "internal/app/pagepeer/bundle", "output directory")
	quality := flag.Int("quality", brotli.BestCompression, "Brotli quality, 0 to 11")
	isCheck := flag.Bool("check", false, "write nothing, and fail unless the output directory is current")
	flag.Parse()
	if err := updateBundle(context.Background(), *outputDirectory, *quality, *isCheck); err != nil {
		fmt.Fprintln(os.Stderr, "buildbundle:", err)
		os.Exit(1)
	}
}

func updateBundle(ctx context.Context, outputDirectory string, quality int, isCheck bool) error {
	failures := make([]error, len(modules))
	var builds sync.WaitGroup
	for index, module := range modules {
		builds.Go(func() {
			failures[index] = updateModule(ctx, module.packageName, filepath.Join(outputDirectory, module.fileName), quality, isCheck)
		})
	}
	builds.Wait()
	return errors.Join(errors.Join(failures...), updateRuntime(ctx, filepath.Join(outputDirectory, runtimeFileName), isCheck))
}

func updateRuntime(ctx context.Context, runtimePath string, isCheck bool) error {
	goRoot, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return fmt.Errorf("find GOROOT: %w", err)
	}
	runtime, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(goRoot)), "lib", "wasm", runtimeFileName))
	oldRuntime, _ := os.ReadFile(runtimePath) // A missing file differs from the new one.
	if err != nil || bytes.Equal(oldRuntime, runtime) {
		return err
	}
	if isCheck {
		return fmt.Errorf("%s %w", runtimePath, errOutdated)
	}
	return os.WriteFile(runtimePath, runtime, 0o600)
}

func updateModule(ctx context.Context, packageName, modulePath string, quality int, isCheck bool) error {
	module, err := compileModule(ctx, packageName)
	// A missing or corrupt file differs from the new one.
	oldCompressed, _ := os.ReadFile(modulePath)
	oldModule, _ := io.ReadAll(brotli.NewReader(bytes.NewReader(oldCompressed)))
	if err != nil || bytes.Equal(oldModule, module) {
		return err
	}
	if isCheck {
		return fmt.Errorf("%s %w", modulePath, errOutdated)
	}
	var compressed bytes.Buffer
	compressor := brotli.NewWriterOptions(&compressed, brotli.WriterOptions{Quality: quality, LGWin: windowBits})
	_, _ = compressor.Write(module) // A buffer accepts every write.
	_ = compressor.Close()
	return os.WriteFile(modulePath, compressed.Bytes(), 0o600)
}

func compileModule(ctx context.Context, packageName string) ([]byte, error) {
	directory, err := os.MkdirTemp("", "meshrelay-module-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	path := filepath.Join(directory, "module.wasm")
	arguments := []string{"build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w -buildid=", "-o", path}
	for _, pattern := range coldPackages {
		arguments = append(arguments, "-gcflags="+pattern+"=-l")
	}
	command := exec.CommandContext(ctx, "go", append(arguments, internalPrefix+"app/"+packageName)...)
	command.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm", "GOWASM=", "GOEXPERIMENT=", "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("compile the module: %w: %s", err, output)
	}
	return os.ReadFile(path)
}
