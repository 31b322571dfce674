package daemon

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/server/rewindstore"
)

// recoveryDirectoryName is in the root of an empty ext4 file system.
const recoveryDirectoryName = "lost+found"

// BackUpDataDirectory copies dataDirectory, whose server may be running, to the new or empty outputDirectory. Both paths are absolute.
// It compares the copy with the other servers of the region, which loaded names. With nil, it reads the file with which the server last started.
func BackUpDataDirectory(
	ctx context.Context, loaded *config.LoadedServer, dataDirectory, outputDirectory string, reportMeeting func(name string),
) (archive.Verdict, error) {
	identity, err := archive.ReadIdentity(os.DirFS(dataDirectory))
	if err != nil {
		return archive.Verdict{}, fmt.Errorf("%s has no valid identity, expected a server's data directory: %w", dataDirectory, err)
	}
	archive.WaitForSeals(ctx, os.DirFS(dataDirectory), identity.GetRegionName())
	waitForCurrentMarker(ctx, dataDirectory)
	options := archive.CopyOptions{ReportMeeting: reportMeeting}
	var siblingError error
	options.Siblings, siblingError = fetchSiblingLogs(ctx, loaded, identity, dataDirectory)
	verdict, err := copyDataDirectory(ctx, dataDirectory, outputDirectory, options)
	switch {
	case !options.Siblings.IsSufficient:
		verdict.AddProblem(archive.Unverified, "the copy can lack meetings and commands that this server has missed; "+
			"repeat the command while another server of region %s runs and has caught up: %v", identity.GetRegionName(), siblingError)
	case siblingError != nil:
		verdict.AddProblem(archive.Complete, "the copy was not compared with every other server of the region: %v", siblingError)
	}
	return verdict, err
}

// RestoreDataDirectory copies backupDirectory to the new or empty data directory of a stopped server. Both paths are absolute.
func RestoreDataDirectory(
	ctx context.Context, loaded *config.LoadedServer, backupDirectory string, reset control.ScheduleReset, reportMeeting func(name string),
) (archive.Verdict, error) {
	identity, err := archive.ReadIdentity(os.DirFS(backupDirectory))
	if err != nil {
		return archive.Verdict{}, fmt.Errorf("%s has no valid identity, expected a backup that has finished: %w", backupDirectory, err)
	}
	if expected := loaded.Deployment.Regions[loaded.ID.Region].Name; identity.GetRegionName() != expected {
		return archive.Verdict{}, fmt.Errorf("%s is a backup of server %s in region %s, expected one of region %s",
			backupDirectory, identity.GetServerName(), identity.GetRegionName(), expected)
	}
	verdict, err := copyDataDirectory(ctx, backupDirectory, loaded.DataDirectory, archive.CopyOptions{IsRestore: true, ScheduleReset: reset, ReportMeeting: reportMeeting})
	if identity.GetDeploymentID() != segment.ComputeDeploymentID(&loaded.Deployment.Deployment) {
		verdict.AddProblem(archive.Complete, "the backup has other keys than the deployment, so the server can refuse it; %s", adoptionHint)
	}
	return verdict, err
}

// copyDataDirectory sets the fields of options that describe the two directories.
func copyDataDirectory(ctx context.Context, sourceDirectory, targetDirectory string, options archive.CopyOptions) (archive.Verdict, error) {
	if relativePath, err := filepath.Rel(sourceDirectory, targetDirectory); err == nil && filepath.IsLocal(relativePath) {
		return archive.Verdict{}, fmt.Errorf("%s is in %s, expected a directory outside it", targetDirectory, sourceDirectory)
	}
	lock, err := native.AcquireDirectoryLock(targetDirectory)
	if err != nil {
		return archive.Verdict{}, err
	}
	defer lock.Release()
	entries, err := os.ReadDir(targetDirectory)
	if err != nil {
		return archive.Verdict{}, err
	}
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != recoveryDirectoryName }) {
		return archive.Verdict{}, fmt.Errorf("%s has %d entries, expected a new or empty directory; move them away first", targetDirectory, len(entries))
	}
	isOutdated := hasFile(filepath.Join(sourceDirectory, outdatedMarkerName))
	options.Source, options.ExcludedDirectories = os.DirFS(sourceDirectory), []string{rehearsalDirectoryName, recoveryDirectoryName, rewindstore.DirectoryName}
	options.WriteFile = func(path string, data []byte) error {
		if options.IsRestore && control.IsFileName(path) {
			data = control.MarkRestoredFile(data)
		}
		path = filepath.Join(targetDirectory, filepath.FromSlash(path))
		if err := durable.CreateDirectory(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		return durable.CreateFile(path, 0o600, data)
	}
	verdict, err := archive.CopyDirectory(ctx, options)
	if err == nil && options.IsRestore {
		err = writeRestoreRecord(targetDirectory, sourceDirectory)
	}
	if err != nil {
		return verdict, fmt.Errorf("the copy in %s is unfinished; empty it and repeat the command: %w", targetDirectory, err)
	}
	if isOutdated {
		verdict.AddProblem(archive.Unverified, "the server's disk was full or failing, or is new, so the copy can lack whole meetings; use another server of its region")
	}
	return verdict, nil
}
