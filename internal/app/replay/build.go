package replay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
)

// IncompletePrefix starts the failure of a build that control.ReplayState.AllowsIncomplete would permit.
const IncompletePrefix = "parts of the recording are missing: "

// verificationTimeout lets the regions seal a meeting that has just ended, and connected speakers send their last media.
const verificationTimeout = 10 * time.Second

// errUnverified ends an attempt whose export can still become complete.
var errUnverified = errors.New("the recording is not yet proven complete")

// recordingError is a failure that every builder would have, since enough servers were read.
type recordingError struct{ error }

var errNothingPlayable = errors.New("the recording has no playable picture or sound that was on air")

// errBetterBuilder ends a build that has lost sources since its start.
var errBetterBuilder = errors.New("this server has lost a region that another server reaches")

// FindFFmpeg returns the path of the program that a build on the server with serverName needs.
func FindFFmpeg(serverName string) (string, error) {
	path, err := exec.LookPath("ffmpeg")
	if err != nil {
		return "", fmt.Errorf("server %s needs ffmpeg to publish a replay; ask the operator to install it: %w", serverName, err)
	}
	return path, nil
}

// buildFiles repeats attemptBuild while its export is unverified, until one has started after verificationTimeout.
func (library *Library) buildFiles(ctx context.Context, meeting control.MeetingState) error {
	for deadline := time.Now().Add(verificationTimeout); ; {
		err := library.attemptBuild(ctx, meeting, !time.Now().Before(deadline))
		if errors.Is(err, errUnverified) && timeutil.SleepUnlessDone(ctx, minRetryDelay) {
			continue
		}
		if err != nil {
			library.progress.Delete(meeting.Replay.RequestID)
		}
		return err
	}
}

// attemptBuild exports the meeting from all servers, and logs the digest of the result.
func (library *Library) attemptBuild(ctx context.Context, meeting control.MeetingState, isLastAttempt bool) error {
	library.progress.Store(meeting.Replay.RequestID, newProgress(export.ReadingStage, 0))
	token, err := library.issueServerToken()
	if err != nil {
		return err
	}
	var sources []archive.Source
	for _, server := range archive.GetServerSources(library.config.Deployment, token, library.config.Client) {
		sources = append(sources, server)
	}
	recording, err := archive.Open(ctx, meeting.Name, sources)
	if err != nil {
		return err
	}
	var lacksSources bool
	digest, err := library.storeFiles(meeting.Replay, func(directory string) (contents manifest, digest string, err error) {
		summary, err := library.exportRecording(ctx, meeting, recording, directory)
		if err != nil {
			return contents, "", err
		}
		lacksSources = !summary.IsComplete && !library.hasReadEnoughSources(summary.Servers)
		if lacksSources && library.defersPartialExport(ctx, meeting.Replay) {
			return contents, "", errBetterBuilder
		}
		if !library.acceptsExport(meeting.Replay, summary.Status, lacksSources) {
			if summary.Status == archive.Unverified && !lacksSources && !isLastAttempt {
				return contents, "", errUnverified
			}
			err = errors.New(IncompletePrefix + strings.Join(summary.Problems, "; "))
		} else if contents, digest, err = convertExport(ctx, directory, summary); !errors.Is(err, errNothingPlayable) {
			return contents, digest, err
		}
		if !lacksSources {
			err = recordingError{err}
		}
		return contents, "", err
	})
	if err == nil {
		var entries []control.Entry
		for _, log := range recording.ReadControlLogs(ctx) {
			entries = append(entries, log.Entries...)
		}
		err = library.recordRemovals(meeting, listRemovals(entries))
	}
	if err = errors.Join(err, ctx.Err()); err == nil {
		result := control.NewReplayResult(control.RecordReplay, meeting, digest)
		if lacksSources {
			result = control.NewPartialReplayResult(meeting, digest)
		}
		_, err = library.config.SubmitAction(serverActor, result)
	}
	return err
}

// acceptsExport reports whether an export with status becomes the replay. A producer accepts the absence of servers only as
// the server that took the request sees it, and only for the first build.
func (library *Library) acceptsExport(replay control.ReplayState, status archive.Status, lacksSources bool) bool {
	if lacksSources {
		return replay.AllowsIncomplete && !replay.IsPublished() && replay.Builder == library.getServerName(library.config.ID)
	}
	// A stored publication can be of an unverified export, and is built again if all its copies are lost.
	return replay.AllowsIncomplete || status == archive.Complete || status == archive.Unverified && replay.IsPublished()
}

func (library *Library) exportRecording(ctx context.Context, meeting control.MeetingState, recording *archive.Archive, directory string) (export.Summary, error) {
	ffmpegPath, err := FindFFmpeg(library.config.Deployment.GetServer(library.config.ID).Name)
	if err != nil {
		return export.Summary{}, err
	}
	return export.WriteFiles(ctx, recording, export.Options{
		OutputDirectory: directory, Title: library.config.GetTitle(meeting), FFmpegPath: ffmpegPath,
		ReportProgress: func(stage export.Stage, percent int) {
			library.progress.Store(meeting.Replay.RequestID, newProgress(stage, percent))
		},
	})
}

// convertExport removes all files of the export in directory but the mixed programme, its languages and its captions, and adds their manifest.
func convertExport(ctx context.Context, directory string, summary export.Summary) (contents manifest, digest string, err error) {
	contents = manifest{Chapters: summary.Chapters, AutomaticLanguages: summary.AutomaticLanguages, Digests: map[string]string{}}
	if !summary.IsComplete || len(summary.AcceptedLosses) > 0 { // The other warnings of a complete export are about its sources, such as a server that was down.
		contents.Problems = summary.Problems
	}
	videoNames := []string{export.MixedFileName}
	for _, file := range summary.Files {
		if file.Path == export.GetLanguageFileName(file.Language) {
			contents.Languages, videoNames = append(contents.Languages, file.Language), append(videoNames, file.Path)
		}
	}
	entries, err := os.ReadDir(directory)
	if err != nil {
		return contents, "", err
	}
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if _, isCaption := getCaptionLanguage(entry.Name()); isCaption || slices.Contains(videoNames, entry.Name()) {
			contents.Digests[entry.Name()], err = hashFile(ctx, path)
		} else {
			err = os.RemoveAll(path)
		}
		if err != nil {
			return contents, "", err
		}
	}
	if contents.Digests[export.MixedFileName] == "" {
		return contents, "", errNothingPlayable
	}
	path := filepath.Join(directory, manifestFileName)
	data, err := json.Marshal(contents)
	if err == nil {
		err = os.WriteFile(path, data, 0o600)
	}
	if err == nil {
		digest, err = hashFile(ctx, path)
	}
	return contents, digest, err
}

// listRemovals returns the distinct pseudonyms of the participants that entries remove.
func listRemovals(entries []control.Entry) (pseudonyms []string) {
	for _, entry := range entries {
		if entry.Kind == control.RevokeSubject {
			pseudonyms = append(pseudonyms, control.GetPseudonym(entry.Text))
		}
	}
	slices.Sort(pseudonyms)
	return slices.Compact(pseudonyms)
}
