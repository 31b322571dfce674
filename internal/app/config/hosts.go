package config

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// Default ports. A host's further servers take the next free ones.
const (
	defaultHTTPPort    = 7480
	defaultHTTPSPort   = 443
	defaultMetricsPort = 9740
)

// HostList describes a deployment by host names, as `meshrelay init` takes it.
type HostList struct {
	Meeting string
	// Regions has entries of the form REGION=HOST,HOST,... A HOST is an IP address, a DNS name, which is
	// resolved once, or NAME@IP, where URLs use the name and UDP uses the address.
	Regions []string
	// CellCount is the number of cell addresses per server.
	CellCount int
	// UDPPort is the first UDP port on each host.
	UDPPort uint16
	// HTTPPort is the first TCP port on each host. 0 selects 443 with TLS and 7480 without.
	HTTPPort uint16
	// IsTLSDisabled selects http URLs. Loopback hosts never use TLS.
	IsTLSDisabled bool
	// ACME, if it names a directory, replaces the certificate files.
	ACME ACME
}

// NewClusterForHosts assigns ports to the hosts and calls NewCluster. Without ACME, servers with https URLs expect
// tls.crt and tls.key beside their configuration.
func NewClusterForHosts(ctx context.Context, hosts HostList) (*Cluster, error) {
	if err := cmp.Or(hosts.checkCellCount(), hosts.ACME.Validate()); err != nil {
		return nil, err
	}
	spec := ClusterSpec{Meeting: hosts.Meeting}
	serverCounts := make(map[netip.Addr]int)
	var ordinals []int // The position of each server among those of its host.
	for _, entry := range hosts.Regions {
		regionName, regionHosts, err := parseRegionHosts(entry)
		if err != nil {
			return nil, err
		}
		region := RegionSpec{Name: regionName}
		for _, host := range regionHosts {
			name, ip, err := resolveHost(ctx, host)
			if err != nil {
				return nil, fmt.Errorf("region %s: %w", region.Name, err)
			}
			server, err := hosts.assignPorts(name, ip, serverCounts[ip])
			if err != nil {
				return nil, fmt.Errorf("region %s: %w", region.Name, err)
			}
			region.Servers, ordinals = append(region.Servers, server), append(ordinals, serverCounts[ip])
			serverCounts[ip]++
		}
		spec.Regions = append(spec.Regions, region)
	}
	cluster, err := NewCluster(spec)
	if err != nil {
		return nil, err
	}
	for index := range cluster.Servers {
		server := &cluster.Servers[index]
		advertised := cluster.Deployment.GetServer(server.ID)
		if server.TLS.ACME = hosts.ACME; hosts.ACME.DirectoryURL != "" && (ordinals[index] > 0 || !strings.HasPrefix(advertised.URL, "https:")) {
			return nil, fmt.Errorf("server %s has the URL %s, expected for ACME an https URL and a host of its own", server.Name, advertised.URL)
		}
		server.applyHostDefaults(advertised.URL, advertised.IngestAddress.Addr(), ordinals[index])
	}
	return cluster, nil
}

// parseRegionHosts splits an entry of HostList.Regions.
func parseRegionHosts(entry string) (regionName string, hosts []string, err error) {
	regionName, hostList, hasHosts := strings.Cut(entry, "=")
	if !hasHosts {
		return "", nil, fmt.Errorf("region is %q, expected REGION=HOST,HOST,HOST", entry)
	}
	return strings.TrimSpace(regionName), strings.FieldsFunc(hostList, func(character rune) bool { return strings.ContainsRune(",; ", character) }), nil
}

func (hosts *HostList) checkCellCount() error {
	if hosts.CellCount < 1 || hosts.CellCount > MaxCellsPerServer {
		return fmt.Errorf("cell count is %d, expected 1 to %d", hosts.CellCount, MaxCellsPerServer)
	}
	return nil
}

// applyHostDefaults configures the server with serverURL, at position ordinal among those at ip.
func (server *Server) applyHostDefaults(serverURL string, ip netip.Addr, ordinal int) {
	metricsHost := "127.0.0.1"
	if ip.IsLoopback() { // Servers at different loopback addresses share a machine.
		metricsHost = ip.String()
	}
	server.Listen.Metrics = net.JoinHostPort(metricsHost, strconv.Itoa(defaultMetricsPort+ordinal))
	switch {
	case !strings.HasPrefix(serverURL, "https:"):
		server.TLS.ACME = ACME{}
	case server.TLS.ACME.DirectoryURL == "":
		server.TLS.CertificateFile, server.TLS.KeyFile = "tls.crt", "tls.key"
	}
}

// resolveHost returns the name for URLs and the IP address of a HOST. It prefers IPv4.
func resolveHost(ctx context.Context, host string) (name string, ip netip.Addr, err error) {
	name, ipText, hasAddress := strings.Cut(host, "@")
	if !hasAddress {
		ipText = name
	}
	if ip, err = netip.ParseAddr(ipText); err == nil {
		return name, ip.Unmap(), nil
	}
	if hasAddress || strings.ContainsAny(name, ":/") {
		return "", ip, fmt.Errorf("host is %q, expected NAME, IP or NAME@IP, without a scheme or port", host)
	}
	for _, network := range []string{"ip4", "ip6"} {
		var ips []netip.Addr
		if ips, err = net.DefaultResolver.LookupNetIP(ctx, network, name); err != nil {
			continue
		}
		if ip = ips[0].Unmap(); ip.IsLoopback() && name != "localhost" {
			return "", ip, fmt.Errorf("host %s resolves to %v on this machine, which others cannot reach; give its address as %s@IP", name, ip, name)
		}
		return name, ip, nil
	}
	return "", ip, fmt.Errorf("resolve host (or give its address as %s@IP): %w", name, err)
}

// assignPorts returns the addresses of the server at position ordinal among those of one host.
func (hosts *HostList) assignPorts(name string, ip netip.Addr, ordinal int) (ServerSpec, error) {
	scheme, httpPort := "https", defaultHTTPSPort
	if hosts.IsTLSDisabled || ip.IsLoopback() {
		scheme, httpPort = "http", defaultHTTPPort
	}
	if hosts.HTTPPort != 0 {
		httpPort = int(hosts.HTTPPort)
	}
	httpPort += ordinal
	ingestPort := int(hosts.UDPPort) + ordinal*(1+hosts.CellCount)
	if highestPort := max(httpPort, ingestPort+max(hosts.CellCount, WebRTCPortOffset)); highestPort > 65535 {
		return ServerSpec{}, fmt.Errorf("host %s needs port %d, expected at most 65535", name, highestPort)
	}
	server := ServerSpec{URL: scheme + "://" + net.JoinHostPort(name, strconv.Itoa(httpPort)), IngestAddress: netip.AddrPortFrom(ip, uint16(ingestPort))}
	if scheme == "https" {
		server.URL = strings.TrimSuffix(server.URL, ":443")
	}
	for shard := range hosts.CellCount {
		server.CellAddresses = append(server.CellAddresses, netip.AddrPortFrom(ip, uint16(ingestPort+1+shard)))
	}
	return server, nil
}
