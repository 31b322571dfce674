package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/protocol/control"
)

type recordingBackupCommand struct {
	Config        string `type:"path" env:"MESHRELAY_SERVER_CONFIG" placeholder:"FILE" help:"The server.yaml of the server, which may be running."`
	DataDirectory string `type:"path" env:"MESHRELAY_DATA_DIRECTORY" placeholder:"DIR" help:"Replaces the file's data_directory, or the file."`
	Out           string `required:"" type:"path" placeholder:"DIR" help:"New or empty output directory."`
}

// Run copies the data directory, and then fails unless every recording in the copy is whole and sealed.
func (command *recordingBackupCommand) Run(ctx context.Context) error {
	if command.Config == "" && command.DataDirectory == "" {
		return errors.New("the data directory is missing, expected --config or --data-directory")
	}
	loaded, err := config.LoadServerWithData(command.Config, command.DataDirectory)
	if err == nil {
		command.DataDirectory = loaded.DataDirectory
	} else if command.DataDirectory == "" {
		return err
	}
	verdict, err := daemon.BackUpDataDirectory(ctx, loaded, command.DataDirectory, command.Out, printSealedMeeting)
	if err != nil {
		return err
	}
	return reportCopy(verdict, fmt.Sprintf("Backed up %s to %s.", command.DataDirectory, command.Out))
}

type recordingRestoreCommand struct {
	Config        string `required:"" type:"path" env:"MESHRELAY_SERVER_CONFIG" placeholder:"FILE" help:"The server.yaml of the stopped server. Its data directory must be new or empty."`
	DataDirectory string `type:"path" env:"MESHRELAY_DATA_DIRECTORY" placeholder:"DIR" help:"Replaces the file's data_directory."`
	From          string `required:"" type:"existingdir" placeholder:"DIR" help:"A backup of this server, or of another in its region."`
	KeepReplays   bool   `help:"Leave the backup's replays published, also those that were withdrawn since."`
	KeepRetention bool   `help:"Apply the backup's retention at the start, also if it was raised since."`
}

// Run fills the data directory, and then fails unless every recording in it is whole and sealed.
func (command *recordingRestoreCommand) Run(ctx context.Context) error {
	loaded, err := config.LoadServerWithData(command.Config, command.DataDirectory)
	if err != nil {
		return err
	}
	var reset control.ScheduleReset
	if !command.KeepReplays {
		reset |= control.ResetReplays
	}
	if !command.KeepRetention {
		reset |= control.ResetRetention
	}
	verdict, err := daemon.RestoreDataDirectory(ctx, loaded, command.From, reset, printSealedMeeting)
	if err != nil {
		return err
	}
	return reportCopy(verdict, fmt.Sprintf("Restored %s to %s. The server's account must own it. Start server %s, and repeat the ends of meetings, "+
		"deletions, erasures, revocations and removals of viewers since the backup.", command.From, loaded.DataDirectory, loaded.Name))
}

func reportCopy(verdict archive.Verdict, result string) error {
	printProblems(verdict)
	fmt.Fprintln(os.Stderr, result)
	return checkStatus(verdict.Status, "the copy")
}

func printSealedMeeting(name string) {
	fmt.Fprintf(os.Stderr, "Meeting %s is whole and sealed.\n", name)
}
