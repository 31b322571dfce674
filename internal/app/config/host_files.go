package config

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// listFilePaths returns the keys of server.yaml that name a file which the server reads.
func (server *Server) listFilePaths() []*string {
	return []*string{
		&server.DeploymentFile, &server.KeyFile, &server.TLS.CertificateFile, &server.TLS.KeyFile, &server.TLS.CAFile, &server.SubnetMapFile,
		&server.SignIn.ClientSecretFile, &server.SignIn.CAFile, &server.SignIn.AuthorityKeyFile, &server.SignIn.SpeakersFile,
	}
}

// ListHostFiles returns the paths, relative to the operator's directory, that the host of the server with name needs: its server.yaml, and
// each file that has a relative path there. An absolute path names a file of the host.
func ListHostFiles(directory, name string) ([]string, error) {
	server, configPath := GetServerDefaults(), GetServerConfigPath("", name)
	if err := loadFile(filepath.Join(directory, configPath), &server, func() error { return nil }); err != nil {
		return nil, err
	}
	if server.SignIn.Issuer == "" { // Its defaults name the authority key, which no other server may get.
		server.SignIn = SignIn{}
	}
	if _, err := os.Stat(filepath.Join(directory, filepath.Dir(configPath), server.SignIn.SpeakersFile)); err != nil {
		server.SignIn.SpeakersFile = "" // It exists only from the first speaker's link on.
	}
	paths := []string{configPath}
	for _, path := range server.listFilePaths() {
		if *path == "" || filepath.IsAbs(*path) {
			continue
		}
		resolved := filepath.Join(filepath.Dir(configPath), *path)
		if !filepath.IsLocal(resolved) {
			return nil, fmt.Errorf("%s names %s, expected a file within %s, or an absolute path on the host", configPath, *path, directory)
		}
		paths = append(paths, resolved)
	}
	slices.Sort(paths)
	return slices.Compact(paths), nil
}

// ReplaceSecretFile atomically writes a file that only its owner can read.
func ReplaceSecretFile(path string, data []byte) error {
	return replaceFile(encodedFile{path, secretFileMode, data})
}
