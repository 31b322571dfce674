package main

import (
	"context"
	"os"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
)

type rehearseCommand struct {
	Link     string        `arg:"" env:"MESHRELAY_LINK" help:"An operator's or a producer's link. Other users of this machine can read an argument, but not the variable."`
	Duration time.Duration `default:"10m" help:"Length of the rehearsal, up to 1h. Idle agents join within the first 75 s."`
	Out      string        `type:"path" placeholder:"DIR" help:"Directory that receives the report as sites.csv and attendees.csv."`
	CAFile   string        `name:"ca-file" type:"path" placeholder:"FILE" help:"PEM certificates to trust besides the system's."`
}

// Run holds the rehearsal and prints its report. A signal ends the rehearsal early.
func (command *rehearseCommand) Run(ctx context.Context) error {
	link, err := config.ParseLink(command.Link)
	if err != nil {
		return err
	}
	httpClient, err := httpapi.NewClient(command.CAFile)
	if err != nil {
		return err
	}
	deployment, err := config.FetchDeployment(ctx, httpClient, link.ServerURL)
	if err != nil {
		return err
	}
	server, err := serverAccess{deployment: deployment, client: httpClient, token: link.Token, preferredURL: link.ServerURL}.findReadyServer(ctx)
	if err != nil {
		return err
	}
	client := console.Client{HTTPClient: httpClient, ServerURL: server.client.ServerURL, Token: link.Token}
	return client.RunRehearsal(ctx, console.RehearsalOptions{
		Duration: command.Duration, OutputDirectory: command.Out, Progress: os.Stderr, Summary: os.Stdout, ServerURLs: deployment.GetServerURLs(),
	})
}
