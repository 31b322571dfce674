package config

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"

	"example.com/meshrelay/internal/base/strictyaml"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/settings"
)

// The names of the files that Cluster.Write creates.
const (
	DeploymentFileName   = "deployment.yaml"
	AuthorityKeyFileName = "authority.key"
	AgentFileName        = "agent.yaml"
	serverKeyFileName    = "server.key"
)

// ClusterSpec is the input of NewCluster.
type ClusterSpec struct {
	Meeting string
	Regions []RegionSpec
}

// RegionSpec lists the servers of one region.
type RegionSpec struct {
	Name    string
	Servers []ServerSpec
}

// ServerSpec holds a server's advertised addresses, as in deployment.Server.
type ServerSpec struct {
	// Name defaults to the region's name and the server's position from 1, as in "europe-1".
	Name          string
	URL           string
	IngestAddress netip.AddrPort
	CellAddresses []netip.AddrPort
}

// Cluster is the configuration and keys of a new deployment. The caller may edit it before Write.
type Cluster struct {
	Deployment   *Deployment
	AuthorityKey ed25519.PrivateKey
	// Servers lists the servers of all regions, in order.
	Servers []ClusterServer
	Agent   Agent
}

// ClusterServer is one server of a Cluster.
type ClusterServer struct {
	Server
	ID      deployment.ServerID
	Secrets deployment.ServerSecrets
}

// NewCluster validates spec, and generates keys and default configurations for it.
func NewCluster(spec ClusterSpec) (*Cluster, error) {
	cluster := &Cluster{Deployment: &Deployment{Meeting: spec.Meeting, Settings: settings.GetDefaults()}, Agent: GetAgentDefaults()}
	for regionIndex, regionSpec := range spec.Regions {
		region := deployment.Region{Name: regionSpec.Name}
		for index, serverSpec := range regionSpec.Servers {
			server := ClusterServer{Server: GetServerDefaults(), ID: deployment.ServerID{Region: uint8(regionIndex), Index: uint8(index)}}
			server.Name = cmp.Or(serverSpec.Name, fmt.Sprintf("%s-%d", region.Name, index+1))
			cluster.Servers = append(cluster.Servers, server)
			cluster.Agent.Servers = append(cluster.Agent.Servers, serverSpec.URL)
			region.Servers = append(region.Servers, deployment.Server{
				Name: server.Name, URL: serverSpec.URL, IngestAddress: serverSpec.IngestAddress, CellAddresses: serverSpec.CellAddresses,
			})
		}
		cluster.Deployment.Regions = append(cluster.Deployment.Regions, region)
	}
	keys := auth.GenerateDeploymentKeys(suite.Standard{}, rand.Reader, &cluster.Deployment.Deployment)
	if err := cluster.Deployment.convertToFile().validate(); err != nil {
		return nil, err
	}
	cluster.AuthorityKey = keys.AuthorityKey
	for index, server := range cluster.Servers {
		cluster.Servers[index].Secrets = keys.Servers[server.ID.Region][server.ID.Index]
	}
	return cluster, nil
}

// GetServerConfigPath returns where Cluster.Write puts the configuration of the server with name.
func GetServerConfigPath(directory, name string) string {
	return filepath.Join(directory, "servers", name, "server.yaml")
}

// Write creates the cluster's files under directory. It writes nothing if one of them exists.
func (cluster *Cluster) Write(directory string) error {
	files, err := cluster.encodeFiles(directory)
	if err != nil {
		return err
	}
	for _, file := range files {
		if _, err := os.Lstat(file.path); err == nil {
			return fmt.Errorf("%s exists; select an empty directory, since new keys would invalidate the issued tokens", file.path)
		}
	}
	return createFiles(files...)
}

type encodedFile struct {
	path string
	mode os.FileMode
	data []byte
}

func (cluster *Cluster) encodeFiles(directory string) ([]encodedFile, error) {
	data, err := cluster.Deployment.Encode()
	files := []encodedFile{{filepath.Join(directory, DeploymentFileName), publicFileMode, data}}
	addFile := func(path string, mode os.FileMode, header string, contents any) {
		if err == nil {
			data, err = strictyaml.Encode(header, contents)
			files = append(files, encodedFile{path, mode, data})
		}
	}
	header := fileHeader{FormatVersion}
	addFile(filepath.Join(directory, AuthorityKeyFileName), secretFileMode, authorityKeyHeader,
		authorityKeyFile{fileHeader: header, AuthorityKey: key(cluster.AuthorityKey.Seed())})
	addFile(filepath.Join(directory, AgentFileName), publicFileMode, agentHeader, cluster.Agent)
	for _, server := range cluster.Servers {
		serverFiles, serverErr := server.encodeFiles(directory)
		files, err = append(files, serverFiles...), cmp.Or(err, serverErr)
	}
	return files, err
}

func (server *ClusterServer) encodeFiles(directory string) ([]encodedFile, error) {
	data, err := strictyaml.Encode(serverHeader, server.Server)
	keyFile, keyErr := server.encodeKeyFile(directory)
	if err := cmp.Or(err, keyErr); err != nil {
		return nil, err
	}
	return []encodedFile{{GetServerConfigPath(directory, server.Name), publicFileMode, data}, keyFile}, nil
}

func (server *ClusterServer) encodeKeyFile(directory string) (encodedFile, error) {
	data, err := encodeServerSecrets(server.Name, server.Secrets)
	return encodedFile{filepath.Join(filepath.Dir(GetServerConfigPath(directory, server.Name)), serverKeyFileName), secretFileMode, data}, err
}

func encodeServerSecrets(name string, secrets deployment.ServerSecrets) ([]byte, error) {
	return strictyaml.Encode("Secret. Copy it only to the host of server "+name+".",
		serverKeyFile{fileHeader: fileHeader{FormatVersion}, StaticKey: secrets.StaticKey, SigningKey: key(secrets.SigningKey.Seed())})
}
