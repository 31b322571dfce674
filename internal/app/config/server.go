package config

import (
	"cmp"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/server/subnet"
)

const serverHeader = "Configuration of one meshrelay server. Paths are relative to this file. Start it with: meshrelay server --config server.yaml"

// WebRTCPortOffset keeps the default WebRTC port clear of the ingest and cell ports of a host's servers.
const WebRTCPortOffset = 1000

// Server is the contents of server.yaml.
type Server struct {
	fileHeader        `yaml:",inline"`
	Name              string                    `yaml:"name" comment:"This server's name in the deployment file."`
	DeploymentFile    string                    `yaml:"deployment_file" comment:"The deployment, which all servers share."`
	KeyFile           string                    `yaml:"key_file" comment:"This server's secret keys."`
	DataDirectory     string                    `yaml:"data_directory" comment:"Holds the recording and control state of every meeting."`
	Listen            Listen                    `yaml:"listen" comment:"Local addresses. An empty one uses the advertised port: for UDP on the advertised IP address if this host has it, and otherwise on all addresses. Set them behind a port forward."`
	TLS               TLS                       `yaml:"tls" comment:"Certificate for the host name of the server's https URL, in PEM. A renewed file is read without a restart. Leave both empty for an http URL, or behind a proxy that terminates TLS."`
	TrustForwardedFor bool                      `yaml:"trust_forwarded_for" comment:"Set it if only a reverse proxy can reach listen.http, and it sets X-Forwarded-For. Without it, pages behind that proxy cannot share."`
	ServerAddresses   map[string]netip.AddrPort `yaml:"server_addresses" comment:"Server name to IP:PORT, where this server reaches another at an address other than its ingest_address, as over a private backbone."`
	StartLive         bool                      `yaml:"start_live" comment:"If true, the meeting is live from the start with every speaker on stage, and needs no producer."`
	SubnetMapFile     string                    `yaml:"subnet_map_file" comment:"CSV file with the columns subnet, site, region and peering (on, off or receive-only). Every server needs the same copy. Without one, offices are found by their public address."`
	SignIn            SignIn                    `yaml:"sign_in" comment:"Sign-in by OpenID Connect, as an alternative to personal links."`
}

// Listen holds a server's local addresses.
type Listen struct {
	HTTP    string           `yaml:"http" comment:"[HOST]:PORT of the pages and the TCP fallback."`
	Ingest  netip.AddrPort   `yaml:"ingest" comment:"IP:PORT for ingest_address."`
	Cells   []netip.AddrPort `yaml:"cells,flow" comment:"IP:PORT for each of cell_addresses."`
	WebRTC  netip.AddrPort   `yaml:"webrtc" comment:"IP:PORT, UDP and TCP, for browsers that watch without the agent. The default port is that of ingest_address plus 1000. Browsers are told the IP address of ingest_address and this port."`
	ACME    string           `yaml:"acme" comment:"[HOST]:PORT at which the server answers ACME challenges, if tls.acme is set. The default is :80."`
	Metrics string           `yaml:"metrics" comment:"[HOST]:PORT of Prometheus metrics, over plain HTTP without authentication. Empty turns them off."`
}

// TLS names a certificate chain and its key.
type TLS struct {
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
	CAFile          string `yaml:"ca_file" comment:"PEM certificates to trust for the other servers' URLs, besides the system's. Empty trusts the chain in certificate_file."`
	ACME            ACME   `yaml:"acme" comment:"Orders and renews the certificate, in place of certificate_file and key_file. It needs TCP port 80."`
}

// LoadedServer is a server's configuration, with paths and listen addresses resolved, and the files that it names.
type LoadedServer struct {
	Server
	// Path is the absolute path of the file.
	Path string
	ID   deployment.ServerID
	// Deployment has the advertised addresses. See GetDeploymentView.
	Deployment *Deployment
	Secrets    deployment.ServerSecrets
	// Subnets is nil without a SubnetMapFile.
	Subnets *subnet.Map
	// StartPolicy comes from the command line, and from no file, so that a forced start does not repeat itself.
	StartPolicy control.StartPolicy
	// HasCaughtUpBefore is true if the server has caught up on its data directory at some time. It comes from no configuration file.
	HasCaughtUpBefore bool
}

// GetServerDefaults returns the values of the keys that server.yaml omits.
func GetServerDefaults() Server {
	return Server{
		fileHeader:     fileHeader{FormatVersion},
		DeploymentFile: "../../" + DeploymentFileName,
		KeyFile:        serverKeyFileName,
		DataDirectory:  "data",
		SignIn:         getSignInDefaults(),
	}
}

// LoadServer reads the server configuration at path, its deployment file and its key file.
func LoadServer(path string) (*LoadedServer, error) {
	loaded := &LoadedServer{Server: GetServerDefaults()}
	err := loadFile(path, &loaded.Server, func() (err error) {
		resolvePaths(path, append(loaded.listFilePaths(), &loaded.DataDirectory)...)
		if loaded.Deployment, err = LoadDeployment(loaded.DeploymentFile); err != nil {
			return newKeyError("deployment_file", "is unusable: %v", err)
		}
		if err := loaded.validate(); err != nil {
			return err
		}
		if loaded.Secrets, err = loadServerSecrets(loaded.KeyFile, loaded.Deployment.GetServer(loaded.ID)); err != nil {
			return newKeyError("key_file", "is unusable: %v", err)
		}
		if loaded.SubnetMapFile != "" {
			if loaded.Subnets, err = subnet.Load(loaded.SubnetMapFile, loaded.Deployment.GetRegionNames()); err != nil {
				return newKeyError("subnet_map_file", "is unusable: %v", err)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if loaded.Path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	if loaded.TLS.ACME.DirectoryURL != "" {
		loaded.Listen.ACME = cmp.Or(loaded.Listen.ACME, defaultACMEAddress)
	}
	loaded.Listen.applyDefaults(loaded.Deployment.GetServer(loaded.ID), len(loaded.ServerAddresses) > 0 || loaded.hasPeerOfOtherFamily())
	return loaded, nil
}

// GetDeploymentView returns a copy of the deployment with ServerAddresses applied.
func (loaded *LoadedServer) GetDeploymentView() *deployment.Deployment {
	view := loaded.Deployment.Deployment
	view.Regions = slices.Clone(view.Regions)
	for index := range view.Regions {
		view.Regions[index].Servers = slices.Clone(view.Regions[index].Servers)
	}
	view.ResumedRegions = loaded.listResumedRegions()
	for name, override := range loaded.ServerAddresses {
		if id, isFound := loaded.Deployment.FindServer(name); isFound { // Otherwise it is retired.
			view.GetServer(id).IngestAddress = override
		}
	}
	return &view
}

// validate checks the configuration against its deployment, and sets ID.
func (loaded *LoadedServer) validate() error {
	var isFound bool
	if loaded.ID, isFound = loaded.Deployment.FindServer(loaded.Name); !isFound {
		return newKeyError("name", "is %q, expected the name of a server in %s", loaded.Name, loaded.DeploymentFile)
	}
	for _, name := range slices.Sorted(maps.Keys(loaded.ServerAddresses)) {
		_, isFound := loaded.Deployment.FindServer(name)
		if !isFound && !slices.Contains(loaded.Deployment.RetiredServers, name) || loaded.ServerAddresses[name].Port() == 0 {
			return newKeyError("server_addresses."+name, "is invalid, expected the name of a server in %s and its IP:PORT", loaded.DeploymentFile)
		}
	}
	if actual, expected := len(loaded.Listen.Cells), len(loaded.Deployment.GetServer(loaded.ID).CellAddresses); actual != 0 && actual != expected {
		return newKeyError("listen.cells", "has %d entries, expected none or %d, one for each of cell_addresses", actual, expected)
	}
	if (loaded.TLS.CertificateFile == "") != (loaded.TLS.KeyFile == "") {
		return newKeyError("tls", "has only one of certificate_file and key_file, expected both or neither")
	}
	if loaded.DataDirectory == "" {
		return newKeyError("data_directory", "is empty, expected a path")
	}
	return cmp.Or(loaded.validateACME(), checkListenAddress("listen.http", loaded.Listen.HTTP), checkListenAddress("listen.metrics", loaded.Listen.Metrics), loaded.SignIn.validate())
}

// checkListenAddress accepts [HOST]:PORT and the empty string.
func checkListenAddress(keyPath, text string) error {
	_, port, _ := net.SplitHostPort(text)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil && text != "" {
		return newKeyError(keyPath, "is %q, expected [HOST]:PORT, such as \":443\" or 127.0.0.1:8080", text)
	}
	return nil
}

// isLocalAddress reports whether an interface of this host has ip.
func isLocalAddress(ip netip.Addr) bool {
	addresses, _ := net.InterfaceAddrs() // After a failure, the server listens on all addresses.
	return slices.ContainsFunc(addresses, func(address net.Addr) bool {
		prefix, err := netip.ParsePrefix(address.String())
		return err == nil && prefix.Addr() == ip
	})
}

// hasPeerOfOtherFamily reports whether the deployment has ingest addresses of both IPv4 and IPv6.
func (loaded *LoadedServer) hasPeerOfOtherFamily() bool {
	isIPv4 := loaded.Deployment.GetServer(loaded.ID).IngestAddress.Addr().Is4()
	return slices.ContainsFunc(loaded.Deployment.Regions, func(region deployment.Region) bool {
		return slices.ContainsFunc(region.ListServers(), func(server deployment.Server) bool { return server.IngestAddress.Addr().Is4() != isIPv4 })
	})
}

// applyDefaults derives each empty address from the advertised one. A UDP port is bound to its
// advertised IP address if the host has it, so that all of its packets leave from there. With a private
// backbone, or with servers of both address families, the ingest port needs all addresses.
func (listen *Listen) applyDefaults(advertised *deployment.Server, hasSeveralIngestAddresses bool) {
	deriveAddress := func(address netip.AddrPort) netip.AddrPort {
		needsAllAddresses := hasSeveralIngestAddresses && address == advertised.IngestAddress
		if address.Addr().IsLoopback() || isLocalAddress(address.Addr()) && !needsAllAddresses {
			return address
		}
		return netip.AddrPortFrom(netip.IPv4Unspecified(), address.Port())
	}
	if !listen.Ingest.IsValid() {
		listen.Ingest = deriveAddress(advertised.IngestAddress)
	}
	// Answers name the port, so on loopback, where no firewall needs to know it, any free one serves.
	if ingest := advertised.IngestAddress; !listen.WebRTC.IsValid() && ingest.Addr().IsLoopback() {
		listen.WebRTC = netip.AddrPortFrom(ingest.Addr(), 0)
	} else if !listen.WebRTC.IsValid() {
		listen.WebRTC = deriveAddress(netip.AddrPortFrom(ingest.Addr(), ingest.Port()+WebRTCPortOffset))
	}
	if len(listen.Cells) == 0 {
		listen.Cells = make([]netip.AddrPort, len(advertised.CellAddresses))
	}
	for index, cell := range listen.Cells {
		if !cell.IsValid() {
			listen.Cells[index] = deriveAddress(advertised.CellAddresses[index])
		}
	}
	if parsed, err := url.Parse(advertised.URL); err == nil && listen.HTTP == "" {
		host := ""
		if advertised.IngestAddress.Addr().IsLoopback() {
			host = advertised.IngestAddress.Addr().String()
		}
		listen.HTTP = net.JoinHostPort(host, cmp.Or(parsed.Port(), map[string]string{"http": "80", "https": "443"}[parsed.Scheme]))
	}
}
