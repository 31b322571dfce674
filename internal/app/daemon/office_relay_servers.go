package daemon

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/driver/native"
)

// relayServerFile keeps the servers' URLs, one per line, in the user's profile, so that a relay can start while its link's server is down.
type relayServerFile struct {
	// name depends on the token, so a link of another deployment never uses these servers.
	name string
	// urls is the last list that was read or written.
	urls []string
}

func newRelayServerFile(token string) relayServerFile {
	digest := sha256.Sum256([]byte(token))
	return relayServerFile{name: fmt.Sprintf("servers-%x.txt", digest[:8])}
}

func getRelayDirectory() (string, error) {
	profile, err := os.UserConfigDir()
	return filepath.Join(profile, "meshrelay", "relay"), err
}

// loadURLs returns nothing before the first storeURLs.
func (file *relayServerFile) loadURLs() ([]string, error) {
	directory, err := getRelayDirectory()
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(filepath.Join(directory, file.name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	file.urls = strings.Fields(string(data))
	return file.urls, err
}

// storeURLs writes urls if they have changed.
func (file *relayServerFile) storeURLs(urls []string) error {
	if slices.Equal(urls, file.urls) {
		return nil
	}
	directory, err := getRelayDirectory()
	if err == nil {
		err = durable.CreateDirectory(directory, 0o700)
	}
	if err == nil {
		err = native.ReplaceFile(directory, file.name, []byte(strings.Join(urls, "\n")+"\n"))
	}
	if err == nil {
		file.urls = urls
	}
	return err
}
