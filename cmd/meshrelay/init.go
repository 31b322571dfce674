package main

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"

	"example.com/meshrelay/internal/app/config"
)

type initCommand struct {
	Directory string   `arg:"" type:"path" help:"Directory that receives the files."`
	Region    []string `required:"" sep:"none" placeholder:"NAME=HOST,HOST,HOST" help:"A region and its servers; repeat the flag for each region. A HOST is a DNS name, an IP address or NAME@IP."`
	Fallback  []string `placeholder:"REGION=FALLBACK" help:"A region on the same continent whose servers REGION uses while none of its own answers; repeat the flag for each region."`
	Meeting   string   `default:"all-hands" help:"Name of the first meeting."`
	Title     string   `help:"What the pages call the meeting. The default is its name."`
	LinkURL   string   `name:"link-url" placeholder:"URL" help:"Base URL of all links, whose host name leads to any server. Links then outlast the servers."`
	portFlags
	ACMEDirectory string   `name:"acme-directory" placeholder:"URL" help:"Servers order and renew their certificates at this ACME directory, whose terms you accept."`
	ACMEEmail     string   `name:"acme-email" placeholder:"ADDRESS" help:"Contact of the ACME accounts."`
	Set           []string `sep:"none" placeholder:"KEY=VALUE" help:"Change a relay setting."`
}

// portFlags select the addresses of new servers.
type portFlags struct {
	Cells    int    `default:"16" help:"UDP ports for attendees per server. A server uses one per 2,500 attendees, as far as it has cores."`
	UDPPort  uint16 `name:"udp-port" default:"7400" help:"First UDP port on each host."`
	HTTPPort uint16 `name:"http-port" placeholder:"443" help:"TCP port of the pages and the fallback. Without TLS the default is 7480."`
	NoTLS    bool   `name:"no-tls" help:"Use http URLs. Tokens then cross the network unencrypted, and browsers refuse the camera."`
}

func (flags portFlags) getHostList() config.HostList {
	return config.HostList{CellCount: flags.Cells, UDPPort: flags.UDPPort, HTTPPort: flags.HTTPPort, IsTLSDisabled: flags.NoTLS}
}

// Run writes the files and prints the next steps.
func (command *initCommand) Run(ctx context.Context) error {
	hosts := command.getHostList()
	hosts.Meeting, hosts.Regions = command.Meeting, command.Region
	hosts.ACME = config.ACME{DirectoryURL: command.ACMEDirectory, Email: command.ACMEEmail}
	cluster, err := config.NewClusterForHosts(ctx, hosts)
	if err != nil {
		return err
	}
	cluster.Deployment.Title, cluster.Deployment.LinkURL = command.Title, strings.TrimRight(command.LinkURL, "/")
	if err := cluster.Deployment.SetFallbackRegions(command.Fallback); err != nil {
		return err
	}
	if err := cluster.Deployment.Settings.ApplyAssignments(command.Set); err != nil {
		return err
	}
	if err := cluster.EnableRehearsals(); err != nil {
		return err
	}
	if err := cluster.Write(command.Directory); err != nil {
		return err
	}
	fmt.Printf("Wrote meeting %q to %s. Keep %s secret: it issues tokens.\n", command.Meeting, command.Directory, config.AuthorityKeyFileName)
	fmt.Printf("Each host needs %s and its own directory under servers/, in the same layout.\n", config.DeploymentFileName)
	for _, region := range cluster.Deployment.Regions {
		if len(region.Servers) < 2 {
			fmt.Printf("Region %s has one server, so nothing that its speakers send will count as saved.\n", region.Name)
		}
	}
	for _, server := range cluster.Servers {
		printServer(command.Directory, cluster.Deployment, server)
	}
	fmt.Printf("\nThen issue a link to the console:\n  meshrelay token %s --subject YOUR_EMAIL --role producer\n", command.Directory)
	return nil
}

// printServer says which ports and files a new server needs, and how to start it.
func printServer(directory string, servers *config.Deployment, server config.ClusterServer) {
	advertised, path := servers.GetServer(server.ID), config.GetServerConfigPath(directory, server.Name)
	port := int(advertised.IngestAddress.Port())
	ports := fmt.Sprintf("UDP ports %d to %d", port, port+len(advertised.CellAddresses))
	if !advertised.IngestAddress.Addr().IsLoopback() { // On loopback, WebRTC takes any free port.
		ports += fmt.Sprintf(", UDP and TCP port %d", port+config.WebRTCPortOffset)
	}
	if server.TLS.ACME.DirectoryURL != "" {
		ports += ", TCP port 80"
	}
	fmt.Printf("\n%s: %s, %s\n", server.Name, advertised.URL, ports)
	if server.TLS.CertificateFile != "" {
		fmt.Printf("  put %s and %s in %s\n", server.TLS.CertificateFile, server.TLS.KeyFile, filepath.Dir(path))
	}
	fmt.Printf("  meshrelay server --config %s\n", path)
}
