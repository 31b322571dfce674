package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/doctor"
	"example.com/meshrelay/internal/app/httpapi"
)

type doctorCommand struct {
	Link          string        `arg:"" optional:"" env:"MESHRELAY_LINK" help:"A meeting link, or the URL of a server."`
	Config        string        `type:"path" env:"MESHRELAY_AGENT_CONFIG" placeholder:"FILE" help:"Managed configuration (agent.yaml) that names the servers."`
	Deployment    string        `type:"path" placeholder:"FILE" help:"A deployment.yaml that names the servers."`
	ServerConfig  string        `type:"path" placeholder:"FILE" help:"Check a server's host instead of a laptop: its server.yaml, disk and certificate too."`
	DataDirectory string        `type:"path" env:"MESHRELAY_DATA_DIRECTORY" placeholder:"DIR" help:"Replaces the data_directory of --server-config."`
	Region        string        `help:"Check only the servers of this region."`
	CAFile        string        `name:"ca-file" type:"path" placeholder:"FILE" help:"PEM certificates to trust besides the system's."`
	Timeout       time.Duration `default:"5s" help:"Longest wait for a server."`
}

// Run prints the findings, and fails if a check failed.
func (command *doctorCommand) Run(ctx context.Context) error {
	if command.Timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", command.Timeout)
	}
	agent, err := (&connectionFlags{Config: command.Config, Deployment: command.Deployment, CAFile: command.CAFile}).loadConnection()
	if err != nil {
		return err
	}
	checkConfig := doctor.Config{Region: command.Region, Timeout: command.Timeout, MeasureDisk: measureDiskInChild}
	if checkConfig.HTTPClient, err = httpapi.NewClient(agent.CAFile); err != nil {
		return err
	}
	if link, err := config.ParseLink(command.Link); err == nil {
		agent.Servers, checkConfig.Token = []string{link.ServerURL}, link.Token
	} else if strings.HasPrefix(command.Link, "http://") || strings.HasPrefix(command.Link, "https://") {
		agent.Servers = []string{command.Link}
	} else if command.Link != "" {
		return err
	}
	var findings []doctor.Finding
	switch {
	case command.ServerConfig != "":
		if checkConfig.Server, err = config.LoadServerWithData(command.ServerConfig, command.DataDirectory); err != nil {
			return err
		}
		if checkConfig.HTTPClient, err = httpapi.NewClient(cmp.Or(agent.CAFile, checkConfig.Server.TLS.CAFile)); err != nil {
			return err
		}
		checkConfig.Server = checkConfig.Server.ApplyStoredMembership()
		checkConfig.Deployment = checkConfig.Server.Deployment
	case agent.DeploymentFile != "":
		if checkConfig.Deployment, err = config.LoadDeployment(agent.DeploymentFile); err != nil {
			return err
		}
		if command.Deployment == "" { // An agent takes the meeting from the servers. An operator's copy is compared with them.
			if checkConfig.Deployment, err = daemon.FetchAgentDeployment(ctx, agent); err != nil {
				return err
			}
		}
	case len(agent.Servers) == 0:
		return errors.New("no server is known: give a link, --config, --deployment or --server-config")
	default:
		if checkConfig.Deployment, findings = doctor.FetchDeployment(ctx, &checkConfig, agent.Servers); checkConfig.Deployment == nil {
			return doctor.WriteReport(os.Stdout, findings)
		}
	}
	if findings, err = doctor.RunChecks(ctx, checkConfig); err != nil {
		return err
	}
	return doctor.WriteReport(os.Stdout, findings)
}
