package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/deployment"
)

type drainCommand struct {
	Target string `arg:"" help:"A server, such as europe-1; or a region, whose servers are drained one after another as they restart."`
	serverAccessFlags
	Force   bool          `help:"Drain at once, even if the region's other servers cannot take over."`
	Restart bool          `help:"Have the service manager start the server again. A region's servers always restart."`
	Timeout time.Duration `default:"2m" help:"Longest wait of each server for the others, and for its drain."`
}

// Run returns once the last server has stopped.
func (command *drainCommand) Run(ctx context.Context) error {
	access, err := command.resolveAccess(ctx)
	if err != nil {
		return err
	}
	servers, err := selectServers(access.deployment, command.Target)
	if err != nil {
		return err
	}
	if command.Force && len(servers) > 1 {
		return fmt.Errorf("--force would stop all servers of %s at once, expected the name of one server", command.Target)
	}
	request := console.DrainRequest{IsForced: command.Force, ShouldRestart: command.Restart || !strings.EqualFold(servers[0].Name, command.Target)}
	for _, server := range servers {
		drainCtx, cancel := context.WithTimeout(ctx, command.Timeout)
		err := daemon.DrainServer(drainCtx, console.Client{HTTPClient: access.client, ServerURL: server.URL, Token: access.token}, request, os.Stderr)
		if cancel(); err != nil {
			return fmt.Errorf("drain %s: %w", server.Name, err)
		}
		fmt.Printf("Server %s has drained and stopped.\n", server.Name)
		if !request.ShouldRestart {
			fmt.Printf("It stays down until you start it: systemctl start meshrelay-server@%s\n", server.Name)
		}
	}
	return nil
}

// selectServers returns the server with name, or else the servers of the region with name.
func selectServers(source *config.Deployment, name string) ([]deployment.Server, error) {
	names := source.GetRegionNames()
	for _, region := range source.Regions {
		for _, server := range region.IterateServers() {
			if names = append(names, server.Name); strings.EqualFold(server.Name, name) {
				return []deployment.Server{*server}, nil
			}
		}
	}
	if index, err := source.FindRegion(name); err == nil {
		_, err = source.FindUnparkedRegion(name)
		return source.Regions[index].ListServers(), err
	}
	return nil, fmt.Errorf("server or region is %q, expected one of: %s", name, strings.Join(names, ", "))
}
