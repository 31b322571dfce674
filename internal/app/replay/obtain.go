package replay

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/protocol/control"
)

// A failed attempt is followed by a pause of retryFactor times its duration, and of at least minRetryDelay. So a full
// disk costs little bandwidth, and a server that starts is asked again soon.
const retryFactor, minRetryDelay = 4, time.Second

// obtainFiles makes one attempt to store the meeting's replay: from the disk, from another server or, if isBuilder, from the recording.
func (library *Library) obtainFiles(ctx context.Context, meeting control.MeetingState, isBuilder bool) {
	if meeting.Replay.IsPublished() && library.loadFiles(ctx, meeting.Replay) {
		return
	}
	startTime, err := time.Now(), errNoCopy
	if meeting.Replay.IsPublished() {
		err = library.copyFiles(ctx, meeting.Replay)
	}
	if errors.Is(err, errNoCopy) && isBuilder {
		err = library.buildFiles(ctx, meeting)
		if err != nil && ctx.Err() == nil && !meeting.Replay.IsPublished() {
			_, submitError := library.config.SubmitAction(serverActor, control.NewReplayResult(control.RecordReplayFailure, meeting, err.Error()))
			err = errors.Join(err, submitError)
		}
	}
	if err == nil || ctx.Err() != nil {
		return
	}
	if !errors.Is(err, errNoCopy) {
		library.config.Logger.Warn("replay was not stored", "meeting", meeting.Name, "error", err)
	}
	timeutil.SleepUnlessDone(ctx, max(retryFactor*time.Since(startTime), minRetryDelay))
}

// loadFiles reports whether the disk has the intact files of replay. It removes damaged ones.
func (library *Library) loadFiles(ctx context.Context, replay control.ReplayState) bool {
	directory := filepath.Join(library.config.Directory, getDirectoryName(replay))
	if _, err := os.Stat(directory); err != nil {
		return false
	}
	library.verificationMutex.Lock()
	defer library.verificationMutex.Unlock()
	contents, err := verifyFiles(ctx, directory, replay.Digest, func(string) error { return nil })
	if err == nil {
		library.stored.Store(getDirectoryName(replay), newStoredReplay(directory, contents))
	} else if ctx.Err() == nil {
		library.config.Logger.Warn("replay is damaged, and is replaced", "directory", directory, "error", errors.Join(err, os.RemoveAll(directory)))
	}
	return err == nil
}

// storeFiles calls writeFiles with an empty directory, which it then makes the durable copy of replay with the returned digest.
func (library *Library) storeFiles(replay control.ReplayState, writeFiles func(directory string) (manifest, string, error)) (digest string, err error) {
	if err := durable.CreateDirectory(library.config.Directory, 0o750); err != nil {
		return "", err
	}
	temporary, err := os.MkdirTemp(library.config.Directory, replay.RequestID.String()+"-unfinished-")
	if err != nil {
		return "", err
	}
	defer func() { _ = os.RemoveAll(temporary) }() // updateDirectory repeats it.
	var contents manifest
	if contents, replay.Digest, err = writeFiles(temporary); err != nil {
		return "", err
	}
	directory := filepath.Join(library.config.Directory, getDirectoryName(replay))
	if err := durable.SyncTree(temporary); err != nil {
		return "", err
	}
	if err := errors.Join(os.Rename(temporary, directory), durable.SyncDirectory(library.config.Directory)); err != nil {
		return "", err
	}
	library.stored.Store(getDirectoryName(replay), newStoredReplay(directory, contents))
	return replay.Digest, nil
}

func (library *Library) issueServerToken() (string, error) {
	return archive.IssueReplayToken(library.config.SigningKey, library.config.Deployment.GetServer(library.config.ID).Name)
}
