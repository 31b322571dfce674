package segment

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/deployment"
)

// IdentityVersion is the version of an identity file.
const IdentityVersion = 1

// IdentityFileName is the name of the file that holds a data directory's Identity.
const IdentityFileName = "rec-server.json"

// IdentityFileNames has IdentityFileName and the name of its copy. No other server could restore the file.
var IdentityFileNames = [...]string{IdentityFileName, "rec-server-copy.json"}

// Identity names the deployment and the server that wrote a data directory, and the other servers.
type Identity struct {
	Version int `json:"version"`
	// Region and Server are indexes of Regions and of that region's Servers.
	Region  int           `json:"region"`
	Server  int           `json:"server"`
	Regions []RegionNames `json:"regions"`
	// Deployments has the ID of each deployment that has used the directory, the latest last. Every replacement of
	// the keys adds one.
	Deployments []DeploymentID `json:"deployments"`
	// URL is the server's URL.
	URL string `json:"url"`
	// BackupFiles has, in a backup, the size in bytes of each file other than the identity, the segments and their indexes, by path.
	BackupFiles map[string]int64 `json:"backup_files,omitempty"`
}

// identityFile adds a checksum, which files without Deployments lack too.
type identityFile struct {
	Identity
	Checksum uint32 `json:"checksum"`
}

func encodeJSON(value any) []byte {
	data, err := json.Marshal(value)
	if err != nil {
		panic(err) // An identity holds only strings and integers.
	}
	return data
}

func (identity Identity) computeChecksum() uint32 { return crc32.ChecksumIEEE(encodeJSON(identity)) }

// DeploymentID is the first 8 bytes of the SHA-256 digest of a deployment's authority key, in hexadecimal.
type DeploymentID string

// ComputeDeploymentID returns the ID of servers.
func ComputeDeploymentID(servers *deployment.Deployment) DeploymentID {
	digest := sha256.Sum256(servers.AuthorityKey)
	return DeploymentID(hex.EncodeToString(digest[:8]))
}

// UnnamedDeployment stands for the deployment of a directory that was written before identities had Deployments.
const UnnamedDeployment DeploymentID = "unnamed"

// GetDeploymentID returns the ID of the latest deployment that has used the directory.
func (identity Identity) GetDeploymentID() DeploymentID {
	return identity.Deployments[len(identity.Deployments)-1]
}

// HasSameOrigin reports whether the two directories have been part of one deployment. UnnamedDeployment is no
// evidence of that if both have had a named one.
func (identity Identity) HasSameOrigin(other Identity) bool {
	isNamed := identity.GetDeploymentID() != UnnamedDeployment && other.GetDeploymentID() != UnnamedDeployment
	return slices.ContainsFunc(identity.Deployments, func(id DeploymentID) bool {
		return slices.Contains(other.Deployments, id) && (id != UnnamedDeployment || !isNamed)
	})
}

// GetServerName returns the name of the server that wrote the directory.
func (identity Identity) GetServerName() string {
	return identity.Regions[identity.Region].Servers[identity.Server]
}

// GetRegionName returns the name of that server's region.
func (identity Identity) GetRegionName() string { return identity.Regions[identity.Region].Name }

// VacantName stands at the index of a retired server. It is no valid name.
const VacantName = "-"

// RegionNames names a region and its servers.
type RegionNames struct {
	Name    string   `json:"name"`
	Servers []string `json:"servers"`
}

// NewIdentity returns the identity of server id.
func NewIdentity(servers *deployment.Deployment, id deployment.ServerID) Identity {
	identity := Identity{
		Version: IdentityVersion, Region: int(id.Region), Server: int(id.Index),
		Deployments: []DeploymentID{ComputeDeploymentID(servers)}, URL: servers.GetServer(id).URL,
	}
	for _, region := range servers.Regions {
		names := RegionNames{Name: region.Name}
		for _, server := range region.Servers {
			if server.IsVacant {
				server.Name = VacantName
			}
			names.Servers = append(names.Servers, server.Name)
		}
		identity.Regions = append(identity.Regions, names)
	}
	return identity
}

// EncodeIdentity returns the contents of an identity file.
func EncodeIdentity(identity Identity) []byte {
	if len(identity.Deployments) == 0 {
		identity.Deployments = []DeploymentID{UnnamedDeployment}
	}
	return append(encodeJSON(identityFile{Identity: identity, Checksum: identity.computeChecksum()}), '\n')
}

// ParseIdentity decodes an identity file.
func ParseIdentity(data []byte) (Identity, error) {
	var file identityFile
	err := json.Unmarshal(data, &file)
	identity := file.Identity
	switch {
	case err != nil:
		return Identity{}, fmt.Errorf("parse %s: %w", IdentityFileName, err)
	case identity.Version != IdentityVersion:
		return Identity{}, fmt.Errorf("parse %s: version is %d, expected %d", IdentityFileName, identity.Version, IdentityVersion)
	case uint(identity.Region) >= uint(len(identity.Regions)) || uint(identity.Server) >= uint(len(identity.Regions[identity.Region].Servers)):
		return Identity{}, fmt.Errorf("parse %s: region is %d and server is %d, expected indexes of the listed regions and servers",
			IdentityFileName, identity.Region, identity.Server)
	case len(identity.Deployments) == 0 && file.Checksum == 0:
		identity.Deployments = []DeploymentID{UnnamedDeployment}
	case len(identity.Deployments) == 0 || file.Checksum != identity.computeChecksum():
		return Identity{}, fmt.Errorf("parse %s: %w", IdentityFileName, record.ErrDamaged)
	}
	return identity, nil
}
