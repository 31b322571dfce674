package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/app/daemon"
	"example.com/meshrelay/internal/recording/segment"
)

// deletionFlags are shared by `recording delete` and `recording clear`.
type deletionFlags struct {
	serverAccessFlags
	Meeting string   `required:"" help:"Name of the meeting. Its recording cannot be restored."`
	Yes     bool     `help:"Do not ask for confirmation."`
	Without []string `placeholder:"SERVER" help:"Delete although this server does not answer. It deletes its copy when it reaches its region again."`
}

type recordingDeleteCommand struct{ deletionFlags }

// Run deletes the recording and the report for good.
func (command *recordingDeleteCommand) Run(ctx context.Context) error {
	return command.runDeletion(ctx, segment.WholeMeeting, fmt.Sprintf("the recording and the attendance report of meeting %q", command.Meeting))
}

type recordingClearCommand struct{ deletionFlags }

// Run removes the media that the meeting has recorded so far.
func (command *recordingClearCommand) Run(ctx context.Context) error {
	return command.runDeletion(ctx, segment.ListedChunks, fmt.Sprintf("what meeting %q has recorded before going live", command.Meeting))
}

// runDeletion deletes what description names if every server agrees to scope and the user confirms.
func (command *deletionFlags) runDeletion(ctx context.Context, scope segment.DeletionScope, description string) error {
	servers, _, err := command.resolveSources(ctx)
	if err != nil {
		return err
	}
	for _, name := range command.Without {
		index := slices.IndexFunc(servers, func(server archive.ServerSource) bool { return server.Name == name })
		if index < 0 {
			return fmt.Errorf("--without is %q, expected the name of a server, once", name)
		}
		// A server that answers keeps its say, since it may be the one that knows that the meeting is live.
		if _, err := archive.PrepareDeletion(ctx, command.Meeting, servers[index:index+1]); errors.Is(err, archive.ErrUnreachable) {
			servers = slices.Delete(servers, index, index+1)
		}
	}
	deletion, err := archive.PrepareDeletion(ctx, command.Meeting, servers, command.Without...)
	if errors.Is(err, archive.ErrUnreachable) {
		return fmt.Errorf("%w\n--without SERVER leaves out a server that is down", err)
	}
	if err == nil {
		err = archive.CheckScope(command.Meeting, deletion, scope)
	}
	if err == nil && scope == segment.WholeMeeting && !deletion.HasEnded {
		fmt.Fprintf(os.Stderr, "The deletion also ends meeting %q, so its name and its links cannot be used again.\n", command.Meeting)
	}
	if err == nil && !command.Yes {
		err = confirmDeletion(ctx, description, command.Meeting)
	}
	if err != nil {
		return err
	}
	if err := archive.DeleteConfirmedRecording(ctx, command.Meeting, deletion, servers, command.Without...); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Deleted %s from %d servers.\n", description, len(servers))
	return nil
}

// confirmDeletion has the user type the name of meeting.
func confirmDeletion(ctx context.Context, description, meeting string) error {
	fmt.Fprintf(os.Stderr, "This deletes %s from all servers, and cannot be undone.\nType the meeting's name to confirm: ", description)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(os.Stdin).ReadString('\n') // Without input the answer is empty.
		answers <- strings.TrimSpace(line)
	}()
	select {
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", archive.ErrNothingDeleted, ctx.Err())
	case answer := <-answers:
		if answer != meeting {
			return fmt.Errorf("%w: the answer is %q, expected %q; a script confirms with --yes", archive.ErrNothingDeleted, answer, meeting)
		}
		return nil
	}
}

type recordingAdoptCommand struct {
	Config        string `required:"" type:"path" env:"MESHRELAY_SERVER_CONFIG" placeholder:"FILE" help:"The server.yaml of the stopped server."`
	DataDirectory string `type:"path" env:"MESHRELAY_DATA_DIRECTORY" placeholder:"DIR" help:"Replaces the file's data_directory."`
}

// Run marks the data directory as the deployment's.
func (command *recordingAdoptCommand) Run() error {
	loaded, err := config.LoadServerWithData(command.Config, command.DataDirectory)
	if err != nil {
		return err
	}
	if err := daemon.AdoptDataDirectory(loaded); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s now belongs to this deployment. Server %s passes its recordings, deletions and commands on when it starts.\n",
		loaded.DataDirectory, loaded.Name)
	return nil
}
