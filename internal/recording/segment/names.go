package segment

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"

	"example.com/meshrelay/internal/deployment"
)

// MeetingID names a meeting in file names and between servers.
type MeetingID uint64

// GetMeetingID returns the first 8 bytes of the SHA-256 digest of a meeting's name.
func GetMeetingID(meeting string) MeetingID {
	digest := sha256.Sum256([]byte(meeting))
	return MeetingID(binary.BigEndian.Uint64(digest[:]))
}

// FileType is the extension of a server's recording file.
type FileType string

// The types of a meeting's files.
const (
	SegmentFile FileType = "seg"
	IndexFile   FileType = "idx"
	// TombstoneFile marks the meeting as deleted. Its sequence number is 0.
	TombstoneFile FileType = "deleted"
)

// FileName identifies one file of a meeting in a server's data directory.
type FileName struct {
	Meeting  MeetingID
	Sequence uint32
	Type     FileType
}

func (name FileName) String() string {
	return fmt.Sprintf("rec-%016x-%08x.%s", uint64(name.Meeting), name.Sequence, name.Type)
}

// GetIndexName returns the name of the index of the segment called name.
func (name FileName) GetIndexName() FileName {
	name.Type = IndexFile
	return name
}

var fileNamePattern = regexp.MustCompile(`^rec-([0-9a-f]{16})-([0-9a-f]{8})\.(seg|idx|deleted)$`)

// ParseFileName is the inverse of FileName.String.
func ParseFileName(text string) (name FileName, isValid bool) {
	match := fileNamePattern.FindStringSubmatch(text)
	if match == nil {
		return FileName{}, false
	}
	meeting, _ := strconv.ParseUint(match[1], 16, 64) // The pattern admits only valid numbers.
	sequence, _ := strconv.ParseUint(match[2], 16, 32)
	return FileName{Meeting: MeetingID(meeting), Sequence: uint32(sequence), Type: FileType(match[3])}, true
}

// EncodeTombstone returns the contents of a TombstoneFile. Only the file's existence has a meaning.
func EncodeTombstone() []byte { return appendEnvelope(nil, "MRDL", nil) }

// IdentityFileName is the name of the file that holds a data directory's Identity.
const IdentityFileName = "rec-server.json"

// Identity tells an export which server wrote a data directory, and which other servers exist.
type Identity struct {
	Version int `json:"version"`
	// Region and Server are indexes of Regions and of that region's Servers.
	Region  int           `json:"region"`
	Server  int           `json:"server"`
	Regions []RegionNames `json:"regions"`
}

// RegionNames names a region and its servers.
type RegionNames struct {
	Name    string   `json:"name"`
	Servers []string `json:"servers"`
}

// NewIdentity returns the identity of server id.
func NewIdentity(servers *deployment.Deployment, id deployment.ServerID) Identity {
	identity := Identity{Version: Version, Region: int(id.Region), Server: int(id.Index)}
	for _, region := range servers.Regions {
		names := RegionNames{Name: region.Name}
		for _, server := range region.Servers {
			names.Servers = append(names.Servers, server.Name)
		}
		identity.Regions = append(identity.Regions, names)
	}
	return identity
}

// EncodeIdentity returns the contents of an identity file.
func EncodeIdentity(identity Identity) []byte {
	data, err := json.Marshal(identity)
	if err != nil {
		panic(err) // Identity holds only strings and integers.
	}
	return append(data, '\n')
}

// ParseIdentity decodes an identity file.
func ParseIdentity(data []byte) (Identity, error) {
	var identity Identity
	switch err := json.Unmarshal(data, &identity); {
	case err != nil:
		return Identity{}, fmt.Errorf("parse %s: %w", IdentityFileName, err)
	case identity.Version != Version:
		return Identity{}, fmt.Errorf("parse %s: version is %d, expected %d", IdentityFileName, identity.Version, Version)
	case uint(identity.Region) >= uint(len(identity.Regions)) || uint(identity.Server) >= uint(len(identity.Regions[identity.Region].Servers)):
		return Identity{}, fmt.Errorf("parse %s: region is %d and server is %d, expected indexes of the listed regions and servers", IdentityFileName, identity.Region, identity.Server)
	}
	return identity, nil
}
