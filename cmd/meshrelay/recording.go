package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/recording/archive"
	"example.com/meshrelay/internal/recording/export"
	"example.com/meshrelay/internal/recording/segment"
)

type recordingCommand struct {
	Export recordingExportCommand `cmd:"" help:"Write a meeting's chunks, each speaker's tracks and the programme."`
	Delete recordingDeleteCommand `cmd:"" help:"Delete a meeting's recording and attendance report from all servers."`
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

type recordingExportCommand struct {
	serverAccessFlags
	Out           string   `required:"" type:"path" placeholder:"DIR" help:"New or empty output directory."`
	DataDirectory []string `type:"existingdir" sep:"none" placeholder:"DIR" help:"A server's data directory, or a copy of it, to read instead of or besides the running servers. Repeatable."`
	Meeting       string   `help:"Name of the meeting. The default is the link's."`
	Region        string   `help:"Region whose picture the programme shows where regions differed. The default is the first."`
	MP4           bool     `name:"mp4" default:"true" negatable:"" help:"Also write programme.mp4 with all voices mixed, if ffmpeg is on PATH."`
	NoTranscode   bool     `help:"Copy the picture into programme.mp4 even if its size changes. That is much faster, but not every player follows the change."`
}

// Run exports what it can read, and then fails if that is not proven complete.
func (command *recordingExportCommand) Run(ctx context.Context) error {
	recording, err := command.openArchive(ctx)
	if err != nil {
		return err
	}
	options := export.Options{OutputDirectory: command.Out, IsTranscodingDisabled: command.NoTranscode, ReportProgress: printExportProgress}
	options.Region = slices.IndexFunc(recording.GetRegions(), func(region segment.RegionNames) bool {
		return command.Region == "" || strings.EqualFold(region.Name, command.Region)
	})
	if options.Region < 0 {
		return fmt.Errorf("--region is %q, expected a region of the deployment", command.Region)
	}
	if path, err := exec.LookPath("ffmpeg"); err == nil && command.MP4 {
		options.FFmpegPath = path
	} else if command.MP4 {
		fmt.Fprintf(os.Stderr, "ffmpeg is not on PATH, so %s is not written.\n", export.MixedFileName)
	}
	summary, err := export.WriteFiles(ctx, recording, options)
	if err != nil {
		return err
	}
	for _, problem := range summary.Problems {
		fmt.Fprintln(os.Stderr, "Warning:", problem)
	}
	fmt.Println(filepath.Join(command.Out, export.ChunksDirectory))
	for _, file := range summary.Files {
		fmt.Println(filepath.Join(command.Out, filepath.FromSlash(file.Path)))
	}
	if len(summary.Files) == 0 {
		fmt.Fprintln(os.Stderr, "No playable media was on air, so only the raw chunks are written.")
	}
	if !summary.IsComplete {
		return fmt.Errorf("exported %d chunks, but cannot prove that they include every saved chunk", summary.ChunkCount)
	}
	fmt.Fprintf(os.Stderr, "Exported every saved chunk: %d chunks, %v on air.\n", summary.ChunkCount, time.Duration(summary.DurationSeconds)*time.Second)
	return nil
}

func (command *recordingExportCommand) openArchive(ctx context.Context) (*archive.Archive, error) {
	var sources []archive.Source
	for _, directory := range command.DataDirectory {
		sources = append(sources, archive.DirectorySource{Name: directory, Files: os.DirFS(directory)})
	}
	if command.Link == "" {
		if len(sources) == 0 || command.Meeting == "" {
			return nil, errors.New("link is missing, expected a producer's or an operator's link, or --data-directory and --meeting")
		}
		return archive.Open(ctx, command.Meeting, sources)
	}
	servers, meeting, err := command.resolveSources(ctx)
	if err != nil {
		return nil, err
	}
	for _, server := range servers {
		sources = append(sources, server)
	}
	return archive.Open(ctx, cmp.Or(command.Meeting, meeting), sources)
}

func printExportProgress(stage export.Stage, percent int) {
	if info, err := os.Stderr.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 && percent < 100 {
		fmt.Fprintf(os.Stderr, "%s: %d%%\r", stage, percent)
	} else if percent > 0 && percent%10 == 0 {
		fmt.Fprintf(os.Stderr, "%s: %d%%\n", stage, percent)
	}
}

type recordingDeleteCommand struct {
	serverAccessFlags
	Meeting string `required:"" help:"Name of the meeting. Its recording cannot be restored, and nothing is recorded under this name again."`
}

// Run deletes the recording, and fails unless every server has confirmed that.
func (command *recordingDeleteCommand) Run(ctx context.Context) error {
	servers, _, err := command.resolveSources(ctx)
	if err != nil {
		return err
	}
	if err := archive.DeleteMeeting(ctx, command.Meeting, servers); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Deleted the recording and the attendance report of meeting %q from all servers.\n", command.Meeting)
	return nil
}
