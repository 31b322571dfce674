// Package cloudinit writes the user data with which a Debian or Ubuntu host becomes one server at its first boot.
package cloudinit

import (
	"bytes"
	"compress/gzip"
	"encoding/base64"
	"fmt"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/packaging"
)

const (
	// FileName is that of the user data, in the server's directory.
	FileName = "cloud-init.yaml"
	// configDirectory is where the package's systemd unit expects the layout of the operator's directory.
	configDirectory    = "/etc/meshrelay"
	kernelSettingsPath = "/etc/sysctl.d/60-meshrelay.conf"
	packagePath        = "/var/tmp/meshrelay.deb"
)

var digestPattern = regexp.MustCompile(`^[0-9a-fA-F]{64}$`)

// Package says where a host gets the Debian package. With the zero value, the host's image must have it installed.
type Package struct {
	URL string
	// SHA256 is the package's digest in hexadecimal.
	SHA256 string
}

// Validate returns an error unless both fields are valid, or both empty.
func (source Package) Validate() error {
	switch parsed, err := url.Parse(source.URL); {
	case source == Package{}:
		return nil
	case err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Host == "":
		return fmt.Errorf("--package-url is %q, expected the http or https URL of the Debian package", source.URL)
	case !digestPattern.MatchString(source.SHA256):
		return fmt.Errorf("--package-sha256 is %q, expected the 64 hexadecimal digits that sha256sum prints for the package", source.SHA256)
	}
	return nil
}

type cloudConfig struct {
	WriteFiles []writtenFile `yaml:"write_files"`
	Packages   []string      `yaml:"packages,omitempty"`
	// Commands has lists of words, which no shell interprets.
	Commands [][]string `yaml:"runcmd"`
}

type writtenFile struct {
	Path        string `yaml:"path"`
	Permissions string `yaml:"permissions"`
	Encoding    string `yaml:"encoding"`
	Content     string `yaml:"content"`
}

// addFile compresses data, since some providers take only 16 KiB of user data.
func (userData *cloudConfig) addFile(hostPath string, data []byte) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(data) // A buffer accepts every write.
	_ = writer.Close()
	userData.WriteFiles = append(userData.WriteFiles, writtenFile{Path: hostPath, Permissions: "0640", Encoding: "gz+b64", Content: base64.StdEncoding.EncodeToString(compressed.Bytes())})
}

// installScript takes the server's name, and the package's URL and digest, which may be empty. cloud-init would go on after a failed
// entry of runcmd, so all steps are one script. The account meshrelay exists only after the installation.
const installScript = `set -eu
if [ -n "$2" ]; then
  curl --fail --silent --show-error --location --globoff --retry 10 --retry-connrefused --output ` + packagePath + ` "$2"
  echo "$3  ` + packagePath + `" | sha256sum --check
  DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=300 install --yes ` + packagePath + `
fi
chgrp -R meshrelay ` + configDirectory + `
sysctl --load ` + kernelSettingsPath + `
systemctl enable --now --no-block "meshrelay-server@$1"
`

// WriteFile writes the user data of the server with name in the operator's directory, with the mode 0600, and returns its path.
func WriteFile(directory, name string, installation Package) (string, error) {
	relativePaths, err := config.ListHostFiles(directory, name)
	if err != nil {
		return "", err
	}
	userData := cloudConfig{Commands: [][]string{{"sh", "-c", installScript, "install", name, installation.URL, strings.ToLower(installation.SHA256)}}}
	if installation.URL != "" { // A server needs ffmpeg to build a replay.
		userData.Packages = []string{"curl", "ffmpeg"}
	}
	userData.addFile(kernelSettingsPath, packaging.KernelSettings)
	for _, relativePath := range relativePaths {
		data, err := os.ReadFile(filepath.Join(directory, relativePath))
		if err != nil {
			return "", fmt.Errorf("the server.yaml of %s names a file that its host needs: %w", name, err)
		}
		userData.addFile(path.Join(configDirectory, filepath.ToSlash(relativePath)), data)
	}
	encoded, err := yaml.Marshal(userData)
	if err != nil {
		return "", err
	}
	outputPath := filepath.Join(filepath.Dir(config.GetServerConfigPath(directory, name)), FileName)
	header := "#cloud-config\n# Secret: it holds the keys of server " + name + ". Give it only to that host.\n"
	return outputPath, config.ReplaceSecretFile(outputPath, append([]byte(header), encoded...))
}
