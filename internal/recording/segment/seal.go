package segment

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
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

// GetParkedName returns the name under which the home region notes that region was parked. As a signer it states that the home region
// holds all that region had of the meeting. As an origin it has the chunks that region no longer holds.
func GetParkedName(region string) string { return region + "/parked" }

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
	// Origins has, in ascending order of regions, the part of Chunks that each has recorded. A ledger of version 1 does not tell
	// that of an epoch in two regions.
	Origins []Origin `json:"-"`
	// Closings has the records that a region has of the speakers whom another region has recorded. A backup of that one needs them.
	Closings recording.ClosingRecords `json:"-"`
	// Reports is the counterpart of Closings in a ledger of version 2: the chunks of the paused, the ended and the earlier starts.
	Reports [3]ranges.Set `json:"-"`
}

// Origin states that Region has recorded Chunks.
type Origin struct {
	Region SignerID
	Chunks ranges.Set
}

// GetRegionChunks returns the chunks that the region with name has recorded.
func (seal Seal) GetRegionChunks(name string) ranges.Set {
	if index := slices.IndexFunc(seal.Origins, func(origin Origin) bool { return origin.Region == GetSignerID(name) }); index >= 0 {
		return seal.Origins[index].Chunks
	}
	return nil
}

// GetChunksWithoutOrigin returns the part of Chunks that Origins lacks.
func (seal Seal) GetChunksWithoutOrigin() ranges.Set {
	chunks := seal.Chunks
	for _, origin := range seal.Origins {
		chunks = chunks.GetDifference(origin.Chunks)
	}
	return chunks
}

// ListRecordingRegions returns the regions that have recorded speaker.
func (seal Seal) ListRecordingRegions(speaker media.SpeakerID) (regions []SignerID) {
	for _, origin := range seal.Origins {
		if slices.ContainsFunc(origin.Chunks, func(part ranges.Range) bool { return part.Stream.Speaker == speaker }) {
			regions = append(regions, origin.Region)
		}
	}
	return regions
}

// HasOtherRegion reports whether another region than the one with name has recorded speaker.
func (seal Seal) HasOtherRegion(name string, speaker media.SpeakerID) bool {
	return slices.ContainsFunc(seal.ListRecordingRegions(speaker), func(region SignerID) bool { return region != GetSignerID(name) })
}

// IsEmpty reports whether seal states nothing.
func (seal Seal) IsEmpty() bool {
	return seal.Generation == 0 && len(seal.Signers)+len(seal.Chunks) == 0
}

// HasRegion reports whether the region with name has sealed the meeting.
func (seal Seal) HasRegion(name string) bool { return slices.Contains(seal.Signers, GetSignerID(name)) }

// MergeSeal adds the statements of other, and reports whether seal has changed. It does not retain other's slices.
func (seal *Seal) MergeSeal(other Seal) (hasChanged bool) {
	mergeSet := func(set *ranges.Set, other ranges.Set) {
		if added := other.GetDifference(*set); len(added) > 0 {
			set.AddSet(added)
			hasChanged = true
		}
	}
	mergeSet(&seal.Chunks, other.Chunks)
	for _, origin := range other.Origins {
		if len(origin.Chunks) == 0 {
			continue
		}
		index, isFound := slices.BinarySearchFunc(seal.Origins, origin.Region, func(own Origin, region SignerID) int { return cmp.Compare(own.Region, region) })
		if !isFound {
			seal.Origins = slices.Insert(seal.Origins, index, Origin{Region: origin.Region})
		}
		mergeSet(&seal.Origins[index].Chunks, origin.Chunks)
		mergeSet(&seal.Chunks, origin.Chunks)
	}
	for index := range seal.Reports {
		mergeSet(&seal.Reports[index], other.Reports[index])
	}
	for _, record := range other.Closings {
		hasChanged = seal.Closings.MergeRecord(record) || hasChanged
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
