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

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/recording/segment"
)

type recordingExportCommand struct {
	serverAccessFlags
	Out             string   `required:"" type:"path" placeholder:"DIR" help:"New or empty output directory."`
	DataDirectory   []string `type:"existingdir" sep:"none" placeholder:"DIR" help:"A server's data directory, or a copy of it, to read instead of or besides the running servers. Repeatable."`
	Meeting         string   `help:"Name of the meeting. The default is the link's. An operator must name one if the servers have run several."`
	Title           string   `help:"Title in the files. The default is the meeting's."`
	Region          string   `help:"Region whose picture the programme shows where regions differed. The default is the first."`
	MP4             bool     `name:"mp4" default:"true" negatable:"" help:"Also write programme.mp4 with all voices mixed, if ffmpeg is on PATH."`
	NoTranscode     bool     `help:"Copy the picture into programme.mp4 even if its size changes. That is much faster, but not every player follows the change."`
	RawChunks       bool     `help:"Also write chunks/, which has all backstage and muted media. Do not publish it."`
	IncludeWithheld bool     `help:"Also put in the files what the export cannot prove to have been on air. Review those parts before you publish."`
}

// Run exports what it can read, and then fails if that is not proven complete.
func (command *recordingExportCommand) Run(ctx context.Context) error {
	recording, err := command.openArchive(ctx)
	if err != nil {
		return err
	}
	options := export.Options{
		Title: command.Title, OutputDirectory: command.Out, HasRawChunks: command.RawChunks, IsTranscodingDisabled: command.NoTranscode, ReportProgress: printExportProgress,
	}
	options.IncludesWithheld = command.IncludeWithheld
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
	printProblems(summary.Verdict)
	if command.RawChunks {
		fmt.Println(filepath.Join(command.Out, export.ChunksDirectory))
	}
	for _, file := range summary.Files {
		fmt.Println(filepath.Join(command.Out, filepath.FromSlash(file.Path)))
	}
	if len(summary.Files) == 0 {
		fmt.Fprintln(os.Stderr, "No file has H.264 or Opus that was on air. --raw-chunks writes everything that was recorded.")
	}
	if len(summary.Withheld) > 0 && !command.IncludeWithheld {
		fmt.Fprintln(os.Stderr, "To get the withheld parts, export again with every server, or with --include-withheld and review them.")
	}
	if summary.IsComplete {
		fmt.Fprintf(os.Stderr, "Exported every saved chunk: %d chunks, %v on air.\n", summary.ChunkCount, time.Duration(summary.DurationSeconds)*time.Second)
	}
	return checkStatus(summary.Status, fmt.Sprintf("the export of %d chunks", summary.ChunkCount))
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
		for _, directory := range command.DataDirectory {
			command.Title = cmp.Or(command.Title, archive.ReadTitle(os.DirFS(directory), command.Meeting))
		}
		command.Title = cmp.Or(command.Title, command.Meeting)
		return archive.Open(ctx, command.Meeting, sources)
	}
	servers, meeting, err := command.resolveSources(ctx)
	if err != nil {
		return nil, err
	}
	for _, server := range servers {
		sources = append(sources, server)
	}
	meeting, title := cmp.Or(command.Meeting, meeting), ""
	for _, listed := range command.listMeetings(ctx) {
		if listed.Name == meeting {
			title = cmp.Or(title, listed.Title)
		} else if command.Meeting == "" && listed.State != "" && listed.State != console.PlannedState {
			return nil, fmt.Errorf("--meeting is missing, expected a name, since the servers have run both %s and %s", meeting, listed.Name)
		}
	}
	command.Title = cmp.Or(command.Title, title, meeting)
	return archive.Open(ctx, meeting, sources)
}

// listMeetings returns the servers' meetings, and then the deployment's without a state. A producer may not list the former.
func (flags *serverAccessFlags) listMeetings(ctx context.Context) []console.MeetingEntry {
	access, err := flags.resolveAccess(ctx)
	if err != nil {
		return nil
	}
	list, _ := access.fetchMeetings(ctx)
	return append(list.Meetings, console.MeetingEntry{Name: access.deployment.Meeting, Title: access.deployment.GetTitle()})
}

func printExportProgress(stage export.Stage, percent int) {
	if info, err := os.Stderr.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 && percent < 100 {
		fmt.Fprintf(os.Stderr, "%s: %d%%\r", stage, percent)
	} else if percent > 0 && percent%10 == 0 {
		fmt.Fprintf(os.Stderr, "%s: %d%%\n", stage, percent)
	}
}
