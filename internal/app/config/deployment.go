package config

import (
	"cmp"
	"fmt"
	"math"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"example.com/meshrelay/internal/base/strictyaml"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/settings"
)

// MaxCellsPerServer bounds a server's attendee shards.
const MaxCellsPerServer = 64

const deploymentHeader = "The meshrelay deployment. It holds no secret: servers publish it to agents. Every server needs the same " +
	"copy, and a SIGHUP after a change. Keep the order of the regions."

// embedOriginPattern matches a host source of Content Security Policy with a scheme and without a path. A wildcard needs two further labels.
var embedOriginPattern = regexp.MustCompile(`^(?i:https?)://(\*\.[A-Za-z0-9-]+\.)?[A-Za-z0-9-]+(\.[A-Za-z0-9-]+)*(:\d{1,5})?/?$`)

// Deployment is the contents of deployment.yaml.
type Deployment struct {
	deployment.Deployment
	Meeting string
	// Title may be empty; see GetTitle.
	Title string
	// LinkURL is the origin that all servers share, or empty.
	LinkURL string
	// EmbedOrigins may frame the attendee's and the replay's page.
	EmbedOrigins []string
	Settings     settings.Settings
	// RetiredServers has the names of all servers that were retired.
	RetiredServers []string
	Parking        Parking
}

type deploymentFile struct {
	fileHeader     `yaml:",inline"`
	Meeting        string          `yaml:"meeting" comment:"Name of the first meeting. A token is valid for one meeting, and each meeting has its own recording. Once meshrelay meeting has started another, the servers ignore this key."`
	Title          string          `yaml:"title" comment:"What the pages call the meeting, such as 'Q3 all-hands'. Empty shows its name."`
	LinkURL        string          `yaml:"link_url,omitempty" comment:"Base URL of meeting links. Its host name resolves to every server, and every server's certificate has that name."`
	EmbedOrigins   []string        `yaml:"embed_origins,omitempty" comment:"Sites that may show the attendee's page and the replay in a frame, such as https://intranet.example.com or https://*.example.com."`
	AuthorityKey   key             `yaml:"authority_key" comment:"Public key that identifies the deployment. It verifies tokens unless token_keys is set."`
	TokenKeys      []key           `yaml:"token_keys,omitempty" comment:"Public keys that verify tokens, the latest first. meshrelay deployment rotate-key writes them."`
	Regions        []regionEntry   `yaml:"regions"`
	RetiredServers []string        `yaml:"retired_servers,omitempty" comment:"Names of retired servers. Speakers ignore an older file that lists one, so no name is used again."`
	Parking        Parking         `yaml:"parking,omitempty" comment:"meshrelay deployment park and resume write these keys. Do not change them."`
	Settings       changedSettings `yaml:"settings,omitempty"`
}

type regionEntry struct {
	Name           string `yaml:"name"`
	FallbackRegion string `yaml:"fallback_region,omitempty" comment:"Region on the same continent whose servers are used while none of this one answers."`
	IsParked       bool   `yaml:"parked,omitempty" comment:"The region has no servers until meshrelay deployment resume."`
	// ExpectedAttendees is in files of version 1. It is dropped on loading, since the servers count the audience.
	ExpectedAttendees int           `yaml:"expected_attendees,omitempty"`
	Servers           []serverEntry `yaml:"servers" comment:"A chunk is saved once two servers of the speaker's region hold it. Three keep saving while one is down."`
}

type serverEntry struct {
	Name          string    `yaml:"name"`
	ID            int       `yaml:"id" comment:"Number from 1 to 32 that identifies the server in its region. Never change it."`
	URL           string    `yaml:"url" comment:"Base URL of the server's pages and TCP fallback."`
	IngestAddress address   `yaml:"ingest_address" comment:"UDP address at which speakers and other servers reach the server."`
	CellAddresses []address `yaml:"cell_addresses,flow" comment:"UDP addresses at which attendees reach the server. Each is one cell. The server uses as many as its audience needs and its cores allow."`
	StaticKey     key       `yaml:"static_key" comment:"Public halves of the keys in server.key."`
	SigningKey    key       `yaml:"signing_key"`
}

// address is an IP address and port, with a parse error that shows the expected form.
type address struct{ netip.AddrPort }

// UnmarshalText implements encoding.TextUnmarshaler.
func (value *address) UnmarshalText(text []byte) error {
	parsed, err := netip.ParseAddrPort(strings.TrimSpace(string(text)))
	if err != nil {
		return fmt.Errorf("address is %q, expected IP:PORT, such as 192.0.2.1:7400 or \"[2001:db8::1]:7400\"", text)
	}
	value.AddrPort = netip.AddrPortFrom(parsed.Addr().Unmap(), parsed.Port())
	return nil
}

// GetTitle returns what the pages call the meeting.
func (source *Deployment) GetTitle() string {
	return cmp.Or(strings.TrimSpace(source.Title), source.Meeting)
}

// LoadDeployment reads the deployment file at path.
func LoadDeployment(path string) (*Deployment, error) {
	document, err := strictyaml.Load(path)
	if err != nil {
		return nil, err
	}
	return decodeDeployment(document)
}

func decodeDeployment(document *strictyaml.Document) (*Deployment, error) {
	file := deploymentFile{Settings: changedSettings(settings.GetDefaults())}
	if err := decodeDocument(document, &file, file.validate); err != nil {
		return nil, err
	}
	decoded := &Deployment{Meeting: file.Meeting, Title: file.Title, Settings: settings.Settings(file.Settings)}
	decoded.LinkURL, decoded.RetiredServers = strings.TrimRight(file.LinkURL, "/"), file.RetiredServers
	decoded.EmbedOrigins, decoded.Parking = file.EmbedOrigins, file.Parking
	decoded.AuthorityKey = file.AuthorityKey[:]
	for _, tokenKey := range file.TokenKeys {
		decoded.TokenKeys = append(decoded.TokenKeys, tokenKey[:])
	}
	for _, region := range file.Regions {
		var servers []deployment.Server
		for _, entry := range region.Servers {
			index := entry.ID - 1
			for len(servers) <= index {
				servers = append(servers, deployment.Server{IsVacant: true})
			}
			servers[index] = deployment.Server{
				Name: entry.Name, URL: strings.TrimRight(entry.URL, "/"), IngestAddress: entry.IngestAddress.AddrPort,
				StaticKey: entry.StaticKey, SigningKey: entry.SigningKey[:],
			}
			for _, cell := range entry.CellAddresses {
				servers[index].CellAddresses = append(servers[index].CellAddresses, cell.AddrPort)
			}
		}
		decoded.Regions = append(decoded.Regions, deployment.Region{Name: region.Name, FallbackRegion: region.FallbackRegion, Servers: servers})
	}
	return decoded, nil
}

// Encode returns the commented deployment file. It states only the settings that differ from their defaults.
func (source *Deployment) Encode() ([]byte, error) {
	encoded, err := strictyaml.Encode(deploymentHeader, source.convertToFile())
	if err != nil {
		return nil, err
	}
	footer, err := formatDefaultSettings()
	return append(encoded, footer...), err
}

func (source *Deployment) convertToFile() *deploymentFile {
	file := &deploymentFile{fileHeader: fileHeader{FormatVersion}, Meeting: source.Meeting, Title: source.Title, AuthorityKey: key(source.AuthorityKey), Settings: changedSettings(source.Settings)}
	file.LinkURL, file.EmbedOrigins, file.RetiredServers = source.LinkURL, source.EmbedOrigins, source.RetiredServers
	file.Parking = source.Parking
	for _, tokenKey := range source.TokenKeys {
		file.TokenKeys = append(file.TokenKeys, key(tokenKey))
	}
	for _, region := range source.Regions {
		var entries []serverEntry
		for index, server := range region.IterateServers() {
			entry := serverEntry{
				Name: server.Name, ID: index + 1, URL: server.URL, IngestAddress: address{server.IngestAddress},
				StaticKey: server.StaticKey, SigningKey: key(server.SigningKey),
			}
			for _, cell := range server.CellAddresses {
				entry.CellAddresses = append(entry.CellAddresses, address{cell})
			}
			entries = append(entries, entry)
		}
		file.Regions = append(file.Regions, regionEntry{Name: region.Name, FallbackRegion: region.FallbackRegion, IsParked: region.IsParked() && source.Parking.HomeRegion != "", Servers: entries})
	}
	return file
}

// FindServer returns the ID of the server with name, in any letter case.
func (source *Deployment) FindServer(name string) (id deployment.ServerID, isFound bool) {
	for regionIndex, region := range source.Regions {
		if index := slices.IndexFunc(region.Servers, func(server deployment.Server) bool { return !server.IsVacant && strings.EqualFold(server.Name, name) }); index >= 0 {
			return deployment.ServerID{Region: uint8(regionIndex), Index: uint8(index)}, true
		}
	}
	return deployment.ServerID{}, false
}

// ListsAnyServer reports whether the deployment has a server with one of names.
func (source *Deployment) ListsAnyServer(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		_, isListed := source.FindServer(name)
		return isListed
	})
}

// GetRegionNames returns the names of the regions, in order.
func (source *Deployment) GetRegionNames() []string {
	names := make([]string, len(source.Regions))
	for index, region := range source.Regions {
		names[index] = region.Name
	}
	return names
}

// GetServerURLs returns the URLs of all servers, which are also their origins.
func (source *Deployment) GetServerURLs() (urls []string) {
	for _, region := range source.Regions {
		for _, server := range region.IterateServers() {
			urls = append(urls, server.URL)
		}
	}
	return urls
}

// GetPageOrigins returns the origins at which the servers' pages are opened.
func (source *Deployment) GetPageOrigins() []string {
	if source.LinkURL == "" {
		return source.GetServerURLs()
	}
	return append(source.GetServerURLs(), source.LinkURL)
}

// FindRegion returns the index of the region with name, in any letter case.
func (source *Deployment) FindRegion(name string) (int, error) {
	names := source.GetRegionNames()
	if index := slices.IndexFunc(names, func(candidate string) bool { return strings.EqualFold(candidate, name) }); index >= 0 {
		return index, nil
	}
	return 0, fmt.Errorf("region is %q, expected one of: %s", name, strings.Join(names, ", "))
}

func (file *deploymentFile) validate() error {
	if err := cmp.Or(CheckName("meeting", file.Meeting), checkKey("authority_key", file.AuthorityKey), checkCount("regions", len(file.Regions), math.MaxUint8)); err != nil {
		return err
	}
	if len(file.TokenKeys) > maxTokenKeyCount {
		return checkCount("token_keys", len(file.TokenKeys), maxTokenKeyCount)
	}
	for index, tokenKey := range file.TokenKeys {
		if err := checkKey(fmt.Sprint("token_keys.", index), tokenKey); err != nil {
			return err
		}
	}
	if file.LinkURL != "" {
		if err := checkServerURL("link_url", file.LinkURL); err != nil {
			return err
		}
	}
	for index, origin := range file.EmbedOrigins {
		if !embedOriginPattern.MatchString(origin) {
			return newKeyError(fmt.Sprint("embed_origins.", index), "is %q, expected https://HOST[:PORT] or https://*.DOMAIN[:PORT], without a path", origin)
		}
	}
	firstUses := make(firstUseMap)
	for regionIndex, region := range file.Regions {
		keyPath := fmt.Sprintf("regions.%d.", regionIndex)
		if err := cmp.Or(
			CheckName(keyPath+"name", region.Name),
			firstUses.checkUnique(keyPath+"name", "region", region.Name),
			region.checkServerCount(keyPath, file.Parking),
		); err != nil {
			return err
		}
		for index := range region.Servers {
			entry, entryPath := &region.Servers[index], fmt.Sprintf("%sservers.%d.", keyPath, index)
			entry.ID = cmp.Or(entry.ID, index+1) // A file without IDs numbers its servers by position.
			if entry.ID < 1 || entry.ID > deployment.MaxServersPerRegion {
				return newKeyError(entryPath+"id", "is %d, expected 1 to %d", entry.ID, deployment.MaxServersPerRegion)
			}
			if err := cmp.Or(entry.validate(entryPath, firstUses), firstUses.checkUnique(entryPath+"id", keyPath, strconv.Itoa(entry.ID))); err != nil {
				return err
			}
		}
	}
	for index, name := range file.RetiredServers {
		keyPath := fmt.Sprint("retired_servers.", index)
		if err := cmp.Or(CheckName(keyPath, name), firstUses.checkUnique(keyPath, "server", name)); err != nil {
			return err
		}
	}
	return cmp.Or(file.validateParking(), file.resolveFallbackRegions(), file.Settings.validate())
}

func (entry *serverEntry) validate(keyPath string, firstUses firstUseMap) error {
	checkAddress := func(keyPath string, value address) error {
		if !value.IsValid() || value.Addr().IsUnspecified() || value.Addr().IsMulticast() || value.Port() == 0 {
			return newKeyError(keyPath, "is %q, expected the IP:PORT at which others reach the server", value.String())
		}
		return firstUses.checkUnique(keyPath, "address", value.String())
	}
	errs := []error{
		CheckName(keyPath+"name", entry.Name),
		firstUses.checkUnique(keyPath+"name", "server", entry.Name),
		checkServerURL(keyPath+"url", entry.URL),
		checkAddress(keyPath+"ingest_address", entry.IngestAddress),
		checkCount(keyPath+"cell_addresses", len(entry.CellAddresses), MaxCellsPerServer),
		checkKey(keyPath+"static_key", entry.StaticKey),
		// Two entries with one key would let one server's acknowledgment count twice.
		firstUses.checkUnique(keyPath+"static_key", "key", fmt.Sprintf("%x", entry.StaticKey[:])),
		checkKey(keyPath+"signing_key", entry.SigningKey),
	}
	for index, cell := range entry.CellAddresses {
		errs = append(errs, checkAddress(fmt.Sprintf("%scell_addresses.%d", keyPath, index), cell))
	}
	return cmp.Or(errs...)
}

// firstUseMap maps a kind and a value to the key path that first had that value.
type firstUseMap map[[2]string]string

func (firstUses firstUseMap) checkUnique(keyPath, kind, value string) error {
	use := [2]string{kind, strings.ToLower(value)}
	if firstKeyPath, isUsed := firstUses[use]; isUsed {
		return newKeyError(keyPath, "is %q like %s, expected a unique value", value, firstKeyPath)
	}
	firstUses[use] = keyPath
	return nil
}

func checkCount(keyPath string, count, highest int) error {
	if count < 1 || count > highest {
		return newKeyError(keyPath, "has %d entries, expected 1 to %d", count, highest)
	}
	return nil
}

func checkServerURL(keyPath, text string) error {
	parsed, err := url.Parse(text)
	if err != nil || !isHTTPURL(parsed) || strings.Trim(parsed.Path, "/") != "" || parsed.RawQuery != "" || parsed.Fragment != "" || parsed.User != nil {
		return newKeyError(keyPath, "is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", text)
	}
	return nil
}

func isHTTPURL(parsed *url.URL) bool {
	return (parsed.Scheme == "http" || parsed.Scheme == "https") && parsed.Hostname() != ""
}
