package assignment

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/wire"
)

const (
	// maxGroupCount and maxSplitSiteCount let a table fit one datagram.
	maxGroupCount, maxSplitSiteCount = 192, 16
	// SplitDuration spreads the moves of a split. Those attendees need new suppliers, and so do their consumers.
	SplitDuration = 20 * time.Second
	// ipv6SiteBits is the usual prefix of one site.
	ipv6SiteBits = 48
)

// SiteHash is equal for attendees that may share a LAN.
type SiteHash uint32

// HashSite returns the hash of the site that the subnet map names for a public address, or of the address if name is empty.
func HashSite(name string, address netip.Addr) SiteHash {
	key := []byte(name)
	if name == "" {
		prefix, _ := address.Prefix(min(address.BitLen(), ipv6SiteBits))
		key = prefix.Addr().AsSlice()
	}
	digest := sha256.Sum256(key)
	return SiteHash(binary.BigEndian.Uint32(digest[:]))
}

// Placement is where one group is tracked. Backup equals Primary if no other server is available.
type Placement struct {
	Primary, Backup wire.CellID
}

// SplitSite is a site that is too large for one group. It has PartCount consecutive groups.
type SplitSite struct {
	Site      SiteHash
	PartCount uint8
}

// Table has at least one group, and is immutable once published.
type Table struct {
	Groups     []Placement
	SplitSites []SplitSite
	// IsHomeUnreachable is wire.Status.IsHomeUnreachable. Only a GuestKeeper sets it, and it is not announced.
	IsHomeUnreachable bool
}

// Applicant is what a cell knows of an attendee.
type Applicant struct {
	Site SiteHash
	// Port is the attendee's public port, which selects the part of a split site.
	Port uint16
	// Previous is the assignment that the attendee has, if any.
	Previous wire.Assignment
}

// Assign returns the assignment of applicant when sinceSplit has passed since the number of groups last rose.
func (table *Table) Assign(applicant Applicant, sinceSplit time.Duration) wire.Assignment {
	group, groupCount := table.selectGroup(applicant), len(table.Groups)
	if sinceSplit < table.GetSplitDelay(applicant) {
		group, groupCount = int(applicant.Previous.Group), int(applicant.Previous.GroupCount)
	}
	placement := table.Groups[group]
	return wire.Assignment{Group: uint8(group), GroupCount: uint8(groupCount), Primary: placement.Primary, Backup: placement.Backup}
}

// GetSplitDelay returns for how long after a split applicant stays in its previous group. A site moves at one
// time, and so keeps the links of its LAN.
func (table *Table) GetSplitDelay(applicant Applicant) time.Duration {
	previous := applicant.Previous
	if !previous.IsValid() || int(previous.GroupCount) >= len(table.Groups) || table.selectGroup(applicant) == int(previous.Group) {
		return 0
	}
	return SplitDuration * time.Duration(applicant.Site>>16) >> 16 // The group follows from the low bits.
}

// selectGroup keeps an attendee of a split site in its part. Each number of groups is a multiple of the smaller
// ones, so a split divides groups and a merge unites them whole.
func (table *Table) selectGroup(applicant Applicant) int {
	groupCount := len(table.Groups)
	first, partCount := int(uint16(applicant.Site))%groupCount, min(table.getPartCount(applicant.Site), groupCount)
	previous := int(applicant.Previous.Group) % groupCount
	if applicant.Previous.IsValid() && (previous-first+groupCount)%groupCount < partCount {
		return previous
	}
	// A NAT may allocate ports with a stride, so their low bits do not spread.
	return (first + int(uint32(applicant.Port)*0x9e3779b1>>16)%partCount) % groupCount
}

func (table *Table) getPartCount(site SiteHash) int {
	for _, split := range table.SplitSites {
		if split.Site == site {
			return int(split.PartCount)
		}
	}
	return 1
}

func (table *Table) clone() *Table {
	return &Table{Groups: slices.Clone(table.Groups), SplitSites: slices.Clone(table.SplitSites)}
}

func (table *Table) isEqual(other *Table) bool {
	return other != nil && slices.Equal(table.Groups, other.Groups) && slices.Equal(table.SplitSites, other.SplitSites) &&
		table.IsHomeUnreachable == other.IsHomeUnreachable
}
