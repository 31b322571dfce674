package segment

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// EndedGeneration is the Seal.Generation of a meeting that has ended, and so cannot resume.
const EndedGeneration = math.MaxUint32

// SignerID names a region or one server in a Seal. Unlike an index, it survives the removal of another region.
type SignerID uint32

// GetSignerID returns the CRC-32 of name, which is a region's name, or for a server that name, a slash and its index.
func GetSignerID(name string) SignerID { return SignerID(crc32.ChecksumIEEE([]byte(name))) }

// GetRestoredName returns the name under which region signs if Ledger.IsRestored is set. That signature covers the chunks that its
// servers hold, and not those that the restore can have lost.
func GetRestoredName(region string) string { return region + "/restored" }

// Seal states what the regions have recorded of a meeting. The servers of all regions merge their copies, so it outlives
// the disks of any one region.
type Seal struct {
	// Generation rises when a meeting resumes that was sealed without an end, which voids the earlier Signers.
	Generation uint32 `json:"generation"`
	// Signers has, in ascending order, the regions that have added all their saved chunks to Chunks after the meeting was over,
	// and the servers that could add only their own.
	Signers []SignerID `json:"regions"`
	// Chunks has the on-air media of all regions, and can have off-air media. It grows during the meeting, and with each later resend.
	Chunks ranges.Set `json:"chunks"`
	// Origins tells which regions have recorded each epoch of Chunks.
	Origins []Origin `json:"-"`
}

// Origin states that Region has recorded chunks of Epoch.
type Origin struct {
	Epoch  media.Epoch
	Region SignerID
}

// GetRegionChunks returns the chunks that only the region with name has recorded.
func (seal Seal) GetRegionChunks(name string) ranges.Set {
	region := GetSignerID(name)
	return slices.DeleteFunc(slices.Clone(seal.Chunks), func(part ranges.Range) bool {
		isOtherOrigin := func(origin Origin) bool { return origin.Epoch == part.Stream.Epoch && origin.Region != region }
		return !slices.Contains(seal.Origins, Origin{part.Stream.Epoch, region}) || slices.ContainsFunc(seal.Origins, isOtherOrigin)
	})
}

// IsEmpty reports whether seal states nothing.
func (seal Seal) IsEmpty() bool {
	return seal.Generation == 0 && len(seal.Signers)+len(seal.Chunks) == 0
}

// HasRegion reports whether the region with name has sealed the meeting.
func (seal Seal) HasRegion(name string) bool { return slices.Contains(seal.Signers, GetSignerID(name)) }

// MergeSeal adds the statements of other, and reports whether seal has changed. It does not retain other's slices.
func (seal *Seal) MergeSeal(other Seal) (hasChanged bool) {
	if added := other.Chunks.GetDifference(seal.Chunks); len(added) > 0 {
		seal.Chunks.AddSet(added)
		hasChanged = true
	}
	for _, origin := range other.Origins {
		if !slices.Contains(seal.Origins, origin) {
			seal.Origins, hasChanged = append(seal.Origins, origin), true
		}
	}
	if other.Generation > seal.Generation {
		seal.Generation, seal.Signers, hasChanged = other.Generation, nil, true
	}
	for _, signer := range other.Signers {
		if index, isFound := slices.BinarySearch(seal.Signers, signer); !isFound && other.Generation == seal.Generation {
			seal.Signers, hasChanged = slices.Insert(seal.Signers, index, signer), true
		}
	}
	return hasChanged
}

// ComputeDigest returns the CRC-32 of the encoding of Chunks.
func (seal Seal) ComputeDigest() uint32 { return crc32.ChecksumIEEE(appendWholeSet(nil, seal.Chunks)) }

// AppendSeal appends the encoding of seal to buffer.
func AppendSeal(buffer []byte, seal Seal) []byte {
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint32(buffer, seal.Generation), uint64(len(seal.Signers)))
	for _, signer := range seal.Signers {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(signer))
	}
	buffer = appendWholeSet(buffer, seal.Chunks)
	for _, origin := range seal.Origins {
		buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(origin.Epoch)), uint32(origin.Region))
	}
	return buffer
}

// ReadSeal reads the rest of reader, which AppendSeal wrote.
func ReadSeal(reader *binenc.Reader) (seal Seal, err error) {
	seal.Generation = reader.ReadUint32()
	for count := reader.ReadUvarint(); count > 0 && reader.GetError() == nil; count-- {
		seal.Signers = append(seal.Signers, SignerID(reader.ReadUint32()))
	}
	seal.Chunks, err = ranges.ReadSet(reader)
	for reader.GetRemainingBytes() > 0 && reader.GetError() == nil {
		seal.Origins = append(seal.Origins, Origin{Epoch: media.Epoch(reader.ReadUint64()), Region: SignerID(reader.ReadUint32())})
	}
	return seal, cmp.Or(err, reader.GetError())
}
