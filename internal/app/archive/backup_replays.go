package archive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// ReplayDirectoryName is the directory of the replays in a data directory.
	ReplayDirectoryName = "replays"
	// ReplayManifestName is the file of a replay whose SHA-256 is control.ReplayState.Digest.
	ReplayManifestName = "replay.json"
)

// replayDigests is the part of a replay's manifest that identifies its other files.
type replayDigests struct {
	// Digests has the SHA-256 of each file, by name.
	Digests map[string]string `json:"digests"`
}

// GetReplayName returns the directory of replay in ReplayDirectoryName. It starts with the request's ID and a hyphen, as the names of
// its temporary directories do.
func GetReplayName(replay control.ReplayState) string {
	return replay.RequestID.String() + "-" + replay.Digest
}

// copiedReplays describes the files of a copy in ReplayDirectoryName, by path.
type copiedReplays map[string]copiedReplayFile

type copiedReplayFile struct {
	digest string
	// manifest is empty unless the file is a ReplayManifestName.
	manifest replayDigests
}

// addFile ignores a file outside ReplayDirectoryName.
func (replays copiedReplays) addFile(filePath string, data []byte) {
	if !strings.HasPrefix(filePath, ReplayDirectoryName+"/") {
		return
	}
	digest := sha256.Sum256(data)
	file := copiedReplayFile{digest: hex.EncodeToString(digest[:])}
	if path.Base(filePath) == ReplayManifestName {
		_ = json.Unmarshal(data, &file.manifest) // The digest shows any damage.
	}
	replays[filePath] = file
}

// findInvalidFile returns the path of a file of the published replay that is absent or has another digest, or "".
func (replays copiedReplays) findInvalidFile(replay control.ReplayState) string {
	directory := path.Join(ReplayDirectoryName, GetReplayName(replay))
	manifestPath := path.Join(directory, ReplayManifestName)
	if replays[manifestPath].digest != replay.Digest {
		return manifestPath
	}
	digests := replays[manifestPath].manifest.Digests
	for _, name := range slices.Sorted(maps.Keys(digests)) {
		if filePath := path.Join(directory, name); replays[filePath].digest != digests[name] {
			return filePath
		}
	}
	return ""
}

// checkReplay reports a replay that the installation's log has published, and that the copy does not have intact.
func (job *directoryCopy) checkReplay(state control.MeetingState) {
	if !state.Replay.IsPublished() || state.IsDeleted {
		return
	}
	if filePath := job.replays.findInvalidFile(state.Replay); filePath != "" {
		job.verdict.AddProblem(Unverified, "the copy lacks the published replay of meeting %s, since %s is absent or damaged; a running server "+
			"copies or rebuilds it, so repeat the command then, or use another server of region %s", state.Name, filePath, job.region)
	}
}

// waitForReplays waits until ctx ends for the data directory files to have each published replay, which its server can still be copying.
func waitForReplays(ctx context.Context, files fs.FS) {
	for isWaiting := true; isWaiting && lacksReplay(files); {
		isWaiting = timeutil.SleepUnlessDone(ctx, sealPollInterval)
	}
}

// lacksReplay reports whether the data directory files lacks a replay that its installation's log has published.
func lacksReplay(files fs.FS) bool {
	isPending := func(state control.MeetingState) bool {
		if !state.Replay.IsPublished() || state.IsDeleted || IsMeetingDeleted(files, state.Name) {
			return false
		}
		_, err := fs.Stat(files, path.Join(ReplayDirectoryName, GetReplayName(state.Replay)))
		return err != nil
	}
	data, _ := fs.ReadFile(files, control.InstallationFileName) // The callers check that log by itself.
	installation, _ := control.ParseFile(data)
	return slices.ContainsFunc(installation.GetSchedule().Meetings, isPending)
}
