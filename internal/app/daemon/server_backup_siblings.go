package daemon

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/recording/segment"
)

// configPathFileName is the file of a data directory that has the path of the server.yaml of the last start. A backup omits it.
const configPathFileName = ".config-path"

// storeConfigPath lets a backup that is given only the data directory ask the other servers.
func storeConfigPath(mode serverMode, logger *slog.Logger) {
	loaded := mode.configured
	stored, _ := os.ReadFile(filepath.Join(loaded.DataDirectory, configPathFileName)) // An unreadable file is replaced.
	if string(stored) == loaded.Path {
		return
	}
	if err := mode.directoryLock.ReplaceFile(configPathFileName, []byte(loaded.Path)); err != nil {
		logger.Warn("the path of the configuration was not stored; a backup needs --config", "error", err)
	}
}

// loadBackupConfig returns the configuration of the server that has identity and dataDirectory, with the keys that it uses. given may be nil.
func loadBackupConfig(given *config.LoadedServer, identity segment.Identity, dataDirectory string) (*config.LoadedServer, error) {
	if given == nil || given.Name != identity.GetServerName() {
		path, err := os.ReadFile(filepath.Join(dataDirectory, configPathFileName))
		if err == nil {
			given, err = config.LoadServerWithData(string(path), dataDirectory)
		}
		if err == nil && given.Name != identity.GetServerName() {
			err = fmt.Errorf("%s is of server %s", path, given.Name)
		}
		if err != nil {
			return nil, fmt.Errorf("expected --config with the server.yaml of %s: %w", identity.GetServerName(), err)
		}
	}
	running, _ := restoreRunningKeys(given, slog.New(slog.DiscardHandler))
	return running, nil
}

func fetchSiblingLogs(ctx context.Context, given *config.LoadedServer, identity segment.Identity, dataDirectory string) (archive.SiblingLogs, error) {
	// In a region of at most two servers, each has all that the region has confirmed.
	names := slices.DeleteFunc(slices.Clone(identity.Regions[identity.Region].Servers), func(name string) bool { return name == segment.VacantName })
	unasked := archive.SiblingLogs{IsSufficient: len(names) <= 2}
	loaded, err := loadBackupConfig(given, identity, dataDirectory)
	if err != nil {
		return unasked, err
	}
	trust, err := loadPeerTrust(loaded)
	if err != nil {
		return unasked, err
	}
	refiller := archive.Refiller{
		Deployment: &loaded.Deployment.Deployment, ID: loaded.ID, SigningKey: loaded.Secrets.SigningKey, Client: trust.NewClient(), Files: os.DirFS(dataDirectory),
		OpenLocalDirectory: func(server string) fs.FS { return openLocalDirectory(loaded, identity, server) },
	}
	defer refiller.Client.CloseIdleConnections()
	return refiller.FetchSiblingLogs(ctx)
}

// openLocalDirectory is archive.Refiller.OpenLocalDirectory for the server that has loaded and own. A directory counts only if its
// server last ran on it at its present URL.
func openLocalDirectory(loaded *config.LoadedServer, own segment.Identity, server string) fs.FS {
	sibling, err := config.LoadServerWithData(config.GetServerConfigPath(filepath.Dir(loaded.DeploymentFile), server), "")
	if err != nil {
		return nil
	}
	files := os.DirFS(sibling.DataDirectory)
	identity, err := archive.ReadIdentity(files)
	if err != nil || !identity.HasSameOrigin(own) || identity.GetServerName() != server || identity.URL != sibling.Deployment.GetServer(sibling.ID).URL {
		return nil
	}
	return files
}
