package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
)

type diagnoseCommand struct {
	Person string `arg:"" help:"An address or a name, or a part of one."`
	serverAccessFlags
}

// Run prints the devices of each match.
func (command *diagnoseCommand) Run(ctx context.Context) error {
	access, err := command.resolveAccess(ctx)
	if err != nil {
		return err
	}
	server, err := access.findReadyServer(ctx)
	if err != nil {
		return err
	}
	matches, err := server.client.FindParticipants(ctx, command.Person)
	if err != nil {
		return err
	}
	if len(matches) == 0 {
		return fmt.Errorf("nobody who matches %q is connected to a server that answers; run `meshrelay doctor LINK` on their machine", command.Person)
	}
	for _, match := range matches {
		fmt.Printf("%s, region %s, site %s\n", strings.TrimSpace(match.Name+" <"+match.Subject+">"), match.Region, cmp.Or(match.Site, "unknown"))
		for _, device := range match.Devices {
			fmt.Printf("  Transport:    %s, server %s\n  Quality:      %s\n  Suppliers:    %s\n  Likely cause: %s\n",
				device.Transport, device.Server, device.Quality, joinNames(device.Suppliers), device.Cause)
		}
		if len(match.Devices) == 0 {
			fmt.Println("  Connected as a speaker, or with a page that does not play yet.")
		}
	}
	return nil
}
