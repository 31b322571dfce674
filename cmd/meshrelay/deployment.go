package main

import (
	"context"
	"fmt"

	"example.com/meshrelay/internal/app/config"
)

const reloadStep = "Copy " + config.DeploymentFileName + " to every server, and reload each: systemctl reload meshrelay-server@NAME, or SIGHUP."

type deploymentCommand struct {
	AddServer    addServerCommand    `cmd:"" help:"Add a server to a region."`
	RetireServer retireServerCommand `cmd:"" help:"Remove a server for good."`
	ReplaceKey   replaceKeyCommand   `cmd:"" help:"Give a server new keys. Links stay valid."`
	Park         parkCommand         `cmd:"" help:"Move all stored data to one region, and release the other regions' servers."`
	Resume       resumeCommand       `cmd:"" help:"Give parked regions new hosts, and write a cloud-init file for each. Without --region, write them for all servers."`
	Check        checkCommand        `cmd:"" help:"Wait for all servers, and check them and the paths between them."`
	RotateKey    rotateKeyCommand    `cmd:"" help:"Replace the key that signs links, without an outage."`
}

type directoryArgument struct {
	Directory string `arg:"" type:"existingdir" help:"Directory that meshrelay init wrote."`
}

type addServerCommand struct {
	directoryArgument
	Region string `arg:"" help:"Name of the region."`
	Host   string `arg:"" help:"A DNS name, an IP address or NAME@IP."`
	Name   string `help:"The server's name. The default is the region's name and a new number."`
	portFlags
}

// Run writes the files and prints the next steps.
func (command *addServerCommand) Run(ctx context.Context) error {
	directory, err := config.OpenDirectory(command.Directory)
	if err != nil {
		return err
	}
	added, err := directory.AddServer(ctx, command.Region, command.Host, command.Name, command.getHostList())
	if err != nil {
		return err
	}
	fmt.Printf("Added server %s.\n1. %s\n2. Once they have reopened, copy %s and the server's own directory to its host, and start it.\n",
		added.Name, reloadStep, config.DeploymentFileName)
	printServer(command.Directory, directory.Deployment, added)
	return nil
}

type retireServerCommand struct {
	directoryArgument
	Name string `arg:"" help:"The server's name."`
}

// Run rewrites the deployment file and prints the next steps.
func (command *retireServerCommand) Run() error {
	directory, err := config.OpenDirectory(command.Directory)
	if err != nil {
		return err
	}
	retired, remainingCount, err := directory.RetireServer(command.Name)
	if err != nil {
		return err
	}
	fmt.Printf("Retired server %s.\n1. If it still runs, stop it with: meshrelay drain %[1]s\n2. %s\n", retired.Name, reloadStep)
	fmt.Printf("3. If links were issued with %s, give that name and its certificate to another server.\n", retired.URL)
	if remainingCount < 2 {
		fmt.Println("Its region now has one server, so nothing that its speakers send will count as saved.")
	}
	return nil
}

type replaceKeyCommand struct {
	directoryArgument
	Name string `arg:"" help:"The server's name."`
}

// Run rewrites the server's key file and the deployment file, and prints the next steps.
func (command *replaceKeyCommand) Run() error {
	directory, err := config.OpenDirectory(command.Directory)
	if err != nil {
		return err
	}
	path, err := directory.ReplaceServerKey(command.Name)
	if err == nil {
		fmt.Printf("Replaced the keys of server %s.\n1. Copy %s to its host.\n2. %s\nA live meeting keeps the old keys until its end.\n", command.Name, path, reloadStep)
	}
	return err
}
