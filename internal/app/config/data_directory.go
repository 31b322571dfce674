package config

import (
	"fmt"
	"os"
	"path/filepath"
)

// The paths of the package's systemd unit, which replaces data_directory by the directory of its instance in unitStateDirectory.
const (
	unitPath            = "usr/lib/systemd/system/meshrelay-server@.service"
	unitConfigDirectory = "etc/meshrelay"
	unitStateDirectory  = "var/lib/meshrelay"
)

// LoadServerWithData is LoadServer with the data directory that the server runs on. That is dataDirectory if it is not empty.
// Otherwise, for a file of the package's systemd unit, it is the unit's.
func LoadServerWithData(path, dataDirectory string) (*LoadedServer, error) {
	loaded, err := LoadServer(path)
	if err != nil {
		return nil, err
	}
	if dataDirectory == "" {
		dataDirectory, err = findDataDirectory("/", path, loaded.DataDirectory)
	}
	loaded.DataDirectory = dataDirectory
	return loaded, err
}

// findDataDirectory selects between configured, the data_directory of the file at path, and that of the unit in the file system at root.
func findDataDirectory(root, path, configured string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	instance := filepath.Base(filepath.Dir(path))
	if path != GetServerConfigPath(filepath.Join(root, unitConfigDirectory), instance) {
		return configured, nil
	}
	unitDirectory := filepath.Join(root, unitStateDirectory, instance)
	unitInfo, unitErr := os.Stat(unitDirectory)
	configuredInfo, configuredErr := os.Stat(configured)
	_, unitFileErr := os.Stat(filepath.Join(root, unitPath))
	isDefault := configured == filepath.Join(filepath.Dir(path), GetServerDefaults().DataDirectory)
	switch {
	case unitErr == nil && configuredErr == nil && !os.SameFile(unitInfo, configuredInfo):
		return "", fmt.Errorf("%s of the systemd unit and %s of data_directory both exist, expected one; select the server's with --data-directory", unitDirectory, configured)
	case unitErr == nil, configuredErr != nil && unitFileErr == nil && isDefault:
		return unitDirectory, nil
	default:
		return configured, nil
	}
}
