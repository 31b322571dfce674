package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"example.com/meshrelay/internal/app/cloudinit"
	"example.com/meshrelay/internal/app/doctor"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/app/parking"
)

// operatorFlags say how a command reaches the servers of the operator's directory.
type operatorFlags struct {
	directoryArgument
	CAFile  string        `name:"ca-file" type:"path" placeholder:"FILE" help:"PEM certificates to trust besides the system's."`
	Timeout time.Duration `default:"5m" help:"Longest wait for the servers without progress."`
}

func (flags *operatorFlags) newOperator() (*parking.Operator, error) {
	if flags.Timeout <= 0 {
		return nil, fmt.Errorf("--timeout is %v, expected a positive duration", flags.Timeout)
	}
	client, err := httpapi.NewClient(flags.CAFile)
	if err != nil {
		return nil, err
	}
	return parking.NewOperator(flags.Directory, client, flags.Timeout, os.Stdout)
}

type parkCommand struct {
	operatorFlags
	Region string `arg:"" optional:"" help:"The home region, whose servers stay."`
	Cancel bool   `help:"Undo a parking that has not finished."`
}

// Run parks the deployment, or continues an interrupted parking.
func (command *parkCommand) Run(ctx context.Context) error {
	operator, err := command.newOperator()
	switch {
	case err != nil:
		return err
	case command.Cancel:
		return operator.CancelParking(ctx)
	case command.Region == "":
		return errors.New("region is missing, expected the name of the home region, whose servers stay")
	}
	return operator.Park(ctx, command.Region)
}

type resumeCommand struct {
	operatorFlags
	Region        []string `sep:"none" placeholder:"NAME=HOST,HOST,HOST" help:"A parked region and its new hosts; repeat the flag for each region. A HOST is a DNS name, an IP address or NAME@IP."`
	PackageURL    string   `name:"package-url" placeholder:"URL" help:"Where the hosts download the Debian package. Without it, their image must have it installed."`
	PackageSHA256 string   `name:"package-sha256" placeholder:"DIGEST" help:"The SHA-256 digest of that package."`
	portFlags
}

// Run resumes the regions, or continues an interrupted resumption.
func (command *resumeCommand) Run(ctx context.Context) error {
	operator, err := command.newOperator()
	if err != nil {
		return err
	}
	hosts := command.getHostList()
	hosts.Regions = command.Region
	return operator.Resume(ctx, hosts, cloudinit.Package{URL: command.PackageURL, SHA256: command.PackageSHA256})
}

type checkCommand struct {
	operatorFlags
}

// Run prints the findings, and fails if a check failed.
func (command *checkCommand) Run(ctx context.Context) error {
	operator, err := command.newOperator()
	if err != nil {
		return err
	}
	findings, err := operator.Check(ctx)
	if err != nil {
		return err
	}
	return doctor.WriteReport(os.Stdout, findings)
}
