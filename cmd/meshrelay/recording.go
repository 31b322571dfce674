package main

import (
	"context"
	"fmt"
	"os"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/auth"
)

type recordingCommand struct {
	Export     recordingExportCommand     `cmd:"" help:"Write what was on air: each speaker's tracks and the programme. Exits with 0 if complete, 3 if unverified and 1 if incomplete."`
	AcceptLoss recordingAcceptLossCommand `cmd:"" help:"Let a recording count as complete although a speaker crashed or left on air. The speaker is not removed."`
	Backup     recordingBackupCommand     `cmd:"" help:"Copy one server's data directory, and check the copy. Exits like export."`
	Restore    recordingRestoreCommand    `cmd:"" help:"Fill a stopped server's empty data directory from a backup. Exits like export."`
	Delete     recordingDeleteCommand     `cmd:"" help:"Delete a meeting's recording and attendance report from all servers. The meeting cannot run again."`
	Clear      recordingClearCommand      `cmd:"" help:"Remove the sound check of a meeting that has yet to go live. Later media is recorded."`
	Adopt      recordingAdoptCommand      `cmd:"" help:"Let a server use a data directory that it refuses as another deployment's."`
}

// resolveSources returns the deployment's servers, and the meeting of the link.
func (flags *serverAccessFlags) resolveSources(ctx context.Context) (servers []archive.ServerSource, meeting string, err error) {
	access, err := flags.resolveAccess(ctx)
	if err != nil {
		return nil, "", err
	}
	claims, err := auth.ReadClaims(access.token)
	return archive.GetServerSources(&access.deployment.Deployment, access.token, access.client), claims.Meeting, err
}

// unverifiedExitStatus differs from those of an error (1), a panic (2) and invalid arguments (80).
const unverifiedExitStatus = 3

type unverifiedError struct{ error }

// ExitCode implements kong.ExitCoder.
func (unverifiedError) ExitCode() int { return unverifiedExitStatus }

// checkStatus returns nil if status is archive.Complete. subject names what has that status.
func checkStatus(status archive.Status, subject string) error {
	switch status {
	case archive.Complete:
		return nil
	case archive.Unverified:
		return unverifiedError{fmt.Errorf("%s is unverified: no saved chunk is known to be missing, but its sources do not prove that it is complete", subject)}
	default:
		return fmt.Errorf("%s is incomplete; the warnings name what it lacks", subject)
	}
}

func printProblems(verdict archive.Verdict) {
	for _, problem := range verdict.Problems {
		fmt.Fprintln(os.Stderr, "Warning:", problem)
	}
}
