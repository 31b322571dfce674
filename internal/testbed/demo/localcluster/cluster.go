// Package localcluster runs a deployment on loopback, each server its own `meshrelay server` process.
// Packets between regions cross a proxy that counts them, and can delay and drop them.
package localcluster

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/app/config"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/deployment"
)

const tokenLifetime = 24 * time.Hour

var loopback = netip.MustParseAddr("127.0.0.1")

// Config is the input of Start.
type Config struct {
	// Executable is the path of the meshrelay program.
	Executable string
	// Directory receives the configuration, and each server's data and log.
	Directory        string
	Meeting          string
	RegionNames      []string
	ServersPerRegion int
	// BackboneDelay is the one-way delay between regions, and BackboneLoss the share of packets lost.
	BackboneDelay time.Duration
	BackboneLoss  float64
	// FallbackRegions has entries of the form REGION=FALLBACK.
	FallbackRegions []string
	// EditCluster may change the configuration before it is written. It may be nil.
	EditCluster func(cluster *config.Cluster)
}

// Cluster is a running deployment whose meeting is live from the start.
type Cluster struct {
	*config.Cluster
	// Processes is in the order of Servers.
	Processes []*Process
	Backbone  *Backbone
	// Speakers has the results of AddSpeaker.
	Speakers              []auth.Claims
	directory, executable string
}

// Start writes the configuration, starts the servers and waits until they are ready. The caller calls Stop.
func Start(ctx context.Context, clusterConfig Config) (*Cluster, error) {
	spec, err := BuildSpec(clusterConfig)
	if err != nil {
		return nil, err
	}
	files, err := config.NewCluster(spec)
	if err != nil {
		return nil, err
	}
	if err := files.Deployment.SetFallbackRegions(clusterConfig.FallbackRegions); err != nil {
		return nil, err
	}
	cluster := &Cluster{Cluster: files, directory: clusterConfig.Directory, executable: clusterConfig.Executable, Backbone: newBackbone(clusterConfig)}
	if err := cluster.startServers(ctx, clusterConfig); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (cluster *Cluster) startServers(ctx context.Context, clusterConfig Config) error {
	for index := range cluster.Servers {
		cluster.Servers[index].StartLive = true
	}
	if err := cluster.Backbone.connectServers(cluster.Cluster); err != nil {
		return err
	}
	if clusterConfig.EditCluster != nil {
		clusterConfig.EditCluster(cluster.Cluster)
	}
	if err := cluster.Write(cluster.directory); err != nil {
		return err
	}
	return cluster.StartProcesses(ctx)
}

// StartProcesses starts all servers, of which none is running, and waits until they are ready.
func (cluster *Cluster) StartProcesses(ctx context.Context) error {
	cluster.Processes = nil
	for _, server := range cluster.Servers {
		process, err := startProcess(cluster.executable, config.GetServerConfigPath(cluster.directory, server.Name))
		if err != nil {
			return fmt.Errorf("start server %s: %w", server.Name, err)
		}
		cluster.Processes = append(cluster.Processes, process)
	}
	for index, server := range cluster.Servers {
		if err := cluster.Processes[index].waitUntilReady(ctx, cluster.Deployment.GetServer(server.ID).URL, cluster.Agent.CAFile); err != nil {
			return fmt.Errorf("start server %s: %w", server.Name, err)
		}
	}
	return nil
}

// StartAddedServer starts a server that was added to the cluster's directory, and waits until it is ready at serverURL.
func (cluster *Cluster) StartAddedServer(ctx context.Context, name, serverURL string) error {
	process, err := startProcess(cluster.executable, config.GetServerConfigPath(cluster.directory, name))
	if err != nil {
		return err
	}
	cluster.Processes = append(cluster.Processes, process)
	return process.waitUntilReady(ctx, serverURL, cluster.Agent.CAFile)
}

// IssueToken signs claims for the cluster's meeting.
func (cluster *Cluster) IssueToken(claims auth.Claims) (string, error) {
	if claims.Expiry = time.Now().Add(tokenLifetime); claims.Role != auth.Relay {
		claims.Meeting = cluster.Deployment.Meeting
	}
	return auth.IssueToken(suite.Standard{}, cluster.AuthorityKey, claims)
}

// GetAgentConfig returns the configuration of an agent that uses free loopback ports.
func (cluster *Cluster) GetAgentConfig() config.Agent {
	agent := cluster.Agent
	agent.ListenHTTP, agent.ListenUDP = netip.AddrPortFrom(loopback, 0), netip.AddrPortFrom(loopback, 0)
	return agent
}

// GetDataDirectories returns each server's data directory.
func (cluster *Cluster) GetDataDirectories() map[deployment.ServerID]string {
	directories := map[deployment.ServerID]string{}
	for _, server := range cluster.Servers {
		directories[server.ID] = filepath.Join(filepath.Dir(config.GetServerConfigPath(cluster.directory, server.Name)), server.DataDirectory)
	}
	return directories
}

// Stop kills the servers, as a crash would. It is idempotent.
func (cluster *Cluster) Stop() {
	for _, process := range cluster.Processes {
		process.Kill()
	}
	cluster.Backbone.closeSockets()
}
