package config

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
)

// Directory is the operator's copy of an installation's files, as Cluster.Write created it.
type Directory struct {
	Path       string
	Deployment *Deployment
}

// OpenDirectory reads the deployment file under path.
func OpenDirectory(path string) (*Directory, error) {
	loaded, err := LoadDeployment(filepath.Join(path, DeploymentFileName))
	return &Directory{Path: path, Deployment: loaded}, err
}

// AddServer writes the files of a new server on host, and adds it to the deployment file. It takes the lowest free ID. The
// ports come from hosts, whose Meeting and Regions are not used. An empty name selects one that no server has had.
func (directory *Directory) AddServer(ctx context.Context, regionName, host, name string, hosts HostList) (ClusterServer, error) {
	regionIndex, err := directory.Deployment.FindUnparkedRegion(regionName)
	if err != nil {
		return ClusterServer{}, err
	}
	added, err := directory.createServer(ctx, regionIndex, host, name, hosts)
	if err == nil {
		err = added.createFiles(directory.Path)
	}
	if err != nil {
		return ClusterServer{}, err
	}
	return added, directory.WriteDeployment()
}

// createServer adds a server to directory.Deployment, and writes nothing.
func (directory *Directory) createServer(ctx context.Context, regionIndex int, host, name string, hosts HostList) (ClusterServer, error) {
	region := &directory.Deployment.Regions[regionIndex]
	spec, ordinal, err := directory.assignFreePorts(ctx, host, hosts)
	if err != nil {
		return ClusterServer{}, err
	}
	for number := 1; name == ""; number++ {
		if candidate := fmt.Sprintf("%s-%d", region.Name, number); !directory.isNameUsed(candidate) {
			name = candidate
		}
	}
	if directory.isNameUsed(name) {
		return ClusterServer{}, fmt.Errorf("name is %q, expected one that neither the deployment file nor %s has", name, filepath.Join(directory.Path, "servers"))
	}
	index := slices.IndexFunc(region.Servers, func(server deployment.Server) bool { return server.IsVacant })
	if index < 0 {
		index, region.Servers = len(region.Servers), append(region.Servers, deployment.Server{})
	}
	region.Servers[index] = deployment.Server{Name: name, URL: spec.URL, IngestAddress: spec.IngestAddress, CellAddresses: spec.CellAddresses}
	added := ClusterServer{Server: directory.copySiblingConfig(region), ID: deployment.ServerID{Region: uint8(regionIndex), Index: uint8(index)}}
	added.Name, added.Secrets = name, auth.GenerateServerKeys(suite.Standard{}, rand.Reader, &region.Servers[index])
	added.applyHostDefaults(spec.URL, spec.IngestAddress.Addr(), ordinal)
	return added, directory.Deployment.convertToFile().validate()
}

func (server *ClusterServer) createFiles(directory string) error {
	files, err := server.encodeFiles(directory)
	if err != nil {
		return err
	}
	return createFiles(files...)
}

func (directory *Directory) isNameUsed(name string) bool {
	_, isListed := directory.Deployment.FindServer(name)
	_, err := os.Lstat(filepath.Dir(GetServerConfigPath(directory.Path, name)))
	isRetired := slices.ContainsFunc(directory.Deployment.RetiredServers, func(retired string) bool { return strings.EqualFold(retired, name) })
	return isListed || isRetired || err == nil
}

// assignFreePorts returns the first addresses on host that no server of the deployment has, and their position.
func (directory *Directory) assignFreePorts(ctx context.Context, host string, hosts HostList) (spec ServerSpec, ordinal int, err error) {
	if err := hosts.checkCellCount(); err != nil {
		return spec, 0, err
	}
	name, ip, err := resolveHost(ctx, host)
	if err != nil {
		return spec, 0, err
	}
	var usedAddresses []netip.AddrPort
	for _, region := range directory.Deployment.Regions {
		for _, server := range region.IterateServers() {
			usedAddresses = append(append(usedAddresses, server.IngestAddress), server.CellAddresses...)
		}
	}
	isUsed := func(address netip.AddrPort) bool { return slices.Contains(usedAddresses, address) }
	for ; ; ordinal++ {
		spec, err = hosts.assignPorts(name, ip, ordinal)
		isTaken := isUsed(spec.IngestAddress) || slices.ContainsFunc(spec.CellAddresses, isUsed) || slices.Contains(directory.Deployment.GetServerURLs(), spec.URL)
		if err != nil || !isTaken {
			return spec, ordinal, err
		}
	}
}

// copySiblingConfig returns the defaults, with the keys that all servers must share taken from the first server.yaml of region,
// or else of the home region.
func (directory *Directory) copySiblingConfig(region *deployment.Region) Server {
	copied := GetServerDefaults()
	servers := region.ListServers()
	if home, err := directory.Deployment.FindRegion(directory.Deployment.Parking.HomeRegion); err == nil {
		servers = append(servers, directory.Deployment.Regions[home].ListServers()...)
	}
	for _, server := range servers {
		sibling := GetServerDefaults()
		if loadFile(GetServerConfigPath(directory.Path, server.Name), &sibling, func() error { return nil }) == nil {
			copied.StartLive, copied.SubnetMapFile, copied.SignIn = sibling.StartLive, sibling.SubnetMapFile, sibling.SignIn
			copied.TLS.CAFile, copied.TLS.ACME, copied.TrustForwardedFor = sibling.TLS.CAFile, sibling.TLS.ACME, sibling.TrustForwardedFor
			break
		}
	}
	return copied
}

func (directory *Directory) findServer(name string) (deployment.ServerID, error) {
	id, isFound := directory.Deployment.FindServer(name)
	if !isFound {
		return id, fmt.Errorf("server is %q, expected the name of a server in %s", name, filepath.Join(directory.Path, DeploymentFileName))
	}
	return id, nil
}

// RetireServer removes a server from the deployment file, and returns its entry and the number that remain in its region. The others keep their IDs.
func (directory *Directory) RetireServer(name string) (retired deployment.Server, remainingCount int, err error) {
	id, err := directory.findServer(name)
	if err != nil {
		return retired, 0, err
	}
	region := &directory.Deployment.Regions[id.Region]
	if region.CountServers() == 1 {
		return retired, 0, fmt.Errorf("%s is the only server of region %s, and has its only recordings; add another first", name, region.Name)
	}
	retired, region.Servers[id.Index] = region.Servers[id.Index], deployment.Server{IsVacant: true}
	directory.Deployment.RetiredServers = append(directory.Deployment.RetiredServers, retired.Name)
	return retired, region.CountServers(), directory.WriteDeployment()
}

// ReplaceServerKey gives a server new keys, and returns the path of its key file.
func (directory *Directory) ReplaceServerKey(name string) (string, error) {
	id, err := directory.findServer(name)
	if err != nil {
		return "", err
	}
	entry := directory.Deployment.GetServer(id)
	server := ClusterServer{Server: Server{Name: entry.Name}, Secrets: auth.GenerateServerKeys(suite.Standard{}, rand.Reader, entry)}
	file, err := server.encodeKeyFile(directory.Path)
	if err == nil {
		err = replaceFile(file)
	}
	if err != nil {
		return "", err
	}
	return file.path, directory.WriteDeployment()
}

// WriteDeployment replaces the deployment file. Comments that the operator added are lost.
func (directory *Directory) WriteDeployment() error {
	data, err := directory.Deployment.Encode()
	if err != nil {
		return err
	}
	return replaceFile(encodedFile{filepath.Join(directory.Path, DeploymentFileName), publicFileMode, data})
}

// replaceFile leaves either the earlier contents or the new ones.
func replaceFile(file encodedFile) error {
	temporaryPath := file.path + ".new"
	if err := os.Remove(temporaryPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := createFiles(encodedFile{temporaryPath, file.mode, file.data}); err != nil {
		return err
	}
	if err := os.Rename(temporaryPath, file.path); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(file.path))
}
