package main

import (
	"context"
	"fmt"
	"log/slog"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
)

// The bounds of --lan-rate, in bits per second.
const minLANRate, maxLANRate = 10_000_000, 10_000_000_000

type relayCommand struct {
	connectionFlags
	LANRate config.UploadLimit `name:"lan-rate" env:"MESHRELAY_LAN_RATE" default:"1Gbps" placeholder:"RATE" help:"Rate of this machine's link to the LAN, of which the relay uses up to 60%. The default is 1Gbps."`
}

// Run relays until a signal arrives, or the servers refuse the link.
func (command *relayCommand) Run(ctx context.Context, logger *slog.Logger) error {
	if command.LANRate < minLANRate || command.LANRate > maxLANRate {
		return fmt.Errorf("--lan-rate is %v, expected 10Mbps to 10Gbps", command.LANRate)
	}
	agentConfig, err := command.loadConnection()
	if err != nil {
		return err
	}
	return daemon.RunOfficeRelay(ctx, agentConfig, command.Link, int64(command.LANRate), logger)
}
