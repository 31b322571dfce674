package main

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"example.com/meshrelay/internal/config"
	"example.com/meshrelay/internal/daemon"
)

type serverCommand struct {
	Config        string        `required:"" type:"path" env:"MESHRELAY_SERVER_CONFIG" placeholder:"FILE" help:"The server.yaml that init wrote."`
	DataDirectory string        `type:"path" env:"MESHRELAY_DATA_DIRECTORY" placeholder:"DIR" help:"Replaces the file's data_directory."`
	DrainTimeout  time.Duration `default:"3s" help:"After SIGTERM or SIGINT, the longest time for participants to move to other servers."`
	Set           []string      `sep:"none" placeholder:"KEY=VALUE" help:"Change a relay setting. All servers need the same settings."`
}

// Run serves until a signal arrives, and then drains.
func (command *serverCommand) Run(ctx context.Context, logger *slog.Logger) error {
	loaded, err := config.LoadServer(command.Config)
	if err != nil {
		return err
	}
	loaded.DataDirectory = cmp.Or(command.DataDirectory, loaded.DataDirectory)
	if err := loaded.Deployment.Settings.ApplyAssignments(command.Set); err != nil {
		return err
	}
	return daemon.RunServer(ctx, loaded, command.DrainTimeout, logger)
}
