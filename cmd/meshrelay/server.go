package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/driver/hugepages"
	"example.com/meshrelay/internal/protocol/control"
)

// hugePageHeapBytes is the heap of a server with about 10,000 pages. Memory beyond it only has small pages.
const hugePageHeapBytes = 512 << 20

type serverCommand struct {
	Config        string        `required:"" type:"path" env:"MESHRELAY_SERVER_CONFIG" placeholder:"FILE" help:"The server.yaml that init wrote."`
	DataDirectory string        `type:"path" env:"MESHRELAY_DATA_DIRECTORY" placeholder:"DIR" help:"Replaces the file's data_directory."`
	DrainTimeout  time.Duration `default:"3s" help:"After SIGTERM or SIGINT, the longest time for participants to move to other servers."`
	ForceStart    bool          `help:"After a disaster: start even if no other server confirms that this one has all commands. Lost removals and a lost end are undone."`
	Set           []string      `sep:"none" placeholder:"KEY=VALUE" help:"Change a relay setting. All servers need the same settings."`
}

// Run serves until SIGTERM or SIGINT arrives, and then drains. SIGHUP makes it read its files again.
func (command *serverCommand) Run(ctx context.Context, logger *slog.Logger) error {
	hangups, reloads := make(chan os.Signal, 1), make(chan *config.LoadedServer)
	signal.Notify(hangups, syscall.SIGHUP)
	loaded, err := command.loadConfig()
	if err != nil {
		return err
	}
	hugepages.ReserveHeap(hugePageHeapBytes)
	go func() {
		for range hangups {
			if reloaded, err := command.loadConfig(); err != nil {
				logger.Error("configuration was not reloaded; the server keeps the previous one", "error", err)
			} else {
				reloads <- reloaded
			}
		}
	}()
	return daemon.RunServer(ctx, loaded, daemon.ServerOptions{DrainTimeout: command.DrainTimeout, Reloads: reloads}, logger)
}

func (command *serverCommand) loadConfig() (*config.LoadedServer, error) {
	loaded, err := config.LoadServerWithData(command.Config, command.DataDirectory)
	if err != nil {
		return nil, err
	}
	if command.ForceStart {
		loaded.StartPolicy = control.ForceAfterTimeout
	}
	return loaded, loaded.Deployment.Settings.ApplyAssignments(command.Set)
}
