// Command meshrelay is the server, the agents, the operator's tools and the testbed in one binary.
package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/app/version"
)

// restartStatus is EX_TEMPFAIL, on which the systemd unit starts the server again.
const restartStatus = 75

// commandLine lists the commands. Each has its own file and a Run method, which may take a
// context.Context that the first SIGINT or SIGTERM cancels, and a *slog.Logger.
type commandLine struct {
	Demo         demoCommand        `cmd:"" help:"Run a whole meeting on this machine, and print the pages to open."`
	Init         initCommand        `cmd:"" help:"Write the configuration and keys of a new deployment."`
	Deployment   deploymentCommand  `cmd:"" help:"Add a server, retire one or replace its keys."`
	Meeting      meetingCommand     `cmd:"" help:"Create, schedule, start, end and delete meetings."`
	Token        tokenCommand       `cmd:"" help:"Issue meeting links: one, or one per row of a CSV file."`
	Server       serverCommand      `cmd:"" help:"Run a regional server."`
	Drain        drainCommand       `cmd:"" help:"Move a server's participants to the other servers, and stop it."`
	Revoke       revokeCommand      `cmd:"" help:"Revoke an operator's or a relay's links on all servers."`
	Erase        eraseCommand       `cmd:"" help:"Erase one attendee's address and name from all servers."`
	Speaker      speakerCommand     `cmd:"" help:"Publish one speaker to a meeting."`
	Attendee     attendeeCommand    `cmd:"" help:"Run the agent that plays a meeting from the mesh and relays it."`
	Relay        relayCommand       `cmd:"" help:"Supply an office with every meeting, without a browser."`
	Caption      captionCommand     `cmd:"" help:"Caption a meeting with your speech recognizer, and translate the captions."`
	Rehearse     rehearseCommand    `cmd:"" help:"Send synthetic media to the idle agents, silently, and report how it arrived."`
	Recording    recordingCommand   `cmd:"" help:"Export or delete the recording of a meeting."`
	Doctor       doctorCommand      `cmd:"" help:"Check UDP, NAT type, clock, certificates and disk, and say what to change."`
	Diagnose     diagnoseCommand    `cmd:"" help:"Show an attendee's quality, transport and suppliers, and the likely cause of a complaint."`
	Bench        benchCommand       `cmd:"" help:"Run a scenario in the testbed and check the promises."`
	Help         helpCommand        `cmd:"" help:"Describe a command."`
	PrintVersion versionCommand     `cmd:"" name:"version" help:"Print the version."`
	MeasureDisk  measureDiskCommand `cmd:"" hidden:""`

	LogLevel  slog.Level       `default:"info" env:"MESHRELAY_LOG_LEVEL" help:"Lowest level that is logged: debug, info, warn or error."`
	LogFormat string           `default:"text" env:"MESHRELAY_LOG_FORMAT" enum:"text,json" help:"Format of the log on standard error: text or json."`
	Version   kong.VersionFlag `help:"Print the version and exit."`
}

func main() {
	var arguments commandLine
	command := kong.Parse(&arguments,
		kong.Name("meshrelay"),
		kong.Description("Relays and records a live meeting through a mesh of its attendees."),
		kong.Vars{"version": "meshrelay " + version.GetVersion()},
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.ShortUsageOnError(),
	)
	ctx, stopSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stopSignals) // A second signal ends the process at once.
	command.BindTo(ctx, (*context.Context)(nil))
	logger, flushLog := arguments.openLog(command)
	defer flushLog()
	err := command.Run(logger)
	if errors.Is(err, daemon.ErrRestartRequested) {
		command.Exit(restartStatus)
	}
	command.FatalIfErrorf(err)
}
