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

// obtainFiles makes one attempt to store the meeting's replay: from the disk, from another server or, if canBuild and it is the builder, from the recording.
func (library *Library) obtainFiles(ctx context.Context, meeting control.MeetingState, canBuild bool) {
	if meeting.Replay.IsPublished() && library.loadFiles(ctx, meeting.Replay) {
		return
	}
	startTime, err := time.Now(), errNoCopy
	if meeting.Replay.IsPublished() {
		err = library.copyFiles(ctx, meeting.Replay)
	}
	if errors.Is(err, errNoCopy) && canBuild && library.isBuilder(ctx, meeting.Replay) {
		err = library.buildFiles(ctx, meeting)
		if err != nil && !errors.Is(err, errBetterBuilder) && !meeting.Replay.IsPublished() {
			err = errors.Join(err, library.recordFailure(ctx, meeting, err))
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

// recordFailure ends the request if cause is a recordingError, and otherwise passes it to the next server. A server that is stopping
// records nothing, so that it can build again. Its ffmpeg can get the signal first, so this waits for minRetryDelay.
func (library *Library) recordFailure(ctx context.Context, meeting control.MeetingState, cause error) error {
	action := control.NewReplayResult(control.RecordReplayFailure, meeting, cause.Error())
	if _, isFinal := errors.AsType[recordingError](cause); !isFinal {
		timeutil.SleepUnlessDone(ctx, minRetryDelay)
		action = control.NewBuilderFailure(meeting, library.getServerName(library.config.ID), cause.Error())
	}
	if ctx.Err() != nil || library.config.GetControl() == nil {
		return ctx.Err()
	}
	_, err := library.config.SubmitAction(serverActor, action)
	return err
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
		library.stored.Delete(getDirectoryName(replay))
		library.damagedCount.Add(1)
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
