package subnet

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"example.com/meshrelay/internal/csvtable"
)

// MaxSiteBytes is the length limit of a site name, which travels in protocol messages.
const MaxSiteBytes = 64

// Indices of columns.
const (
	subnetColumn = iota
	maskColumn
	siteColumn
	regionColumn
	peeringColumn
)

// The peering column is required, so that a misspelled heading cannot turn peering on for a VPN.
var columns = []csvtable.Column{
	subnetColumn:  {Names: []string{"subnet", "subnets", "cidr", "network", "prefix"}, IsRequired: true},
	maskColumn:    {Names: []string{"mask", "subnet mask", "netmask", "prefix length"}},
	siteColumn:    {Names: []string{"site", "site name", "office", "location"}, IsRequired: true},
	regionColumn:  {Names: []string{"region", "region name"}},
	peeringColumn: {Names: []string{"peering", "peering mode", "p2p"}, IsRequired: true},
}

// Load calls Read on the file at path.
func Load(path string, regionNames []string) (*Map, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return Read(path, file, regionNames)
}

// Read parses a CSV subnet map, whose regions must be among regionNames. name appears in errors.
func Read(name string, input io.Reader, regionNames []string) (*Map, error) {
	table, err := csvtable.Read(name, input, columns)
	if err != nil {
		return nil, err
	}
	subnets := &Map{entries: map[netip.Prefix]Entry{}}
	siteSpellings, firstLines := map[string]string{}, map[netip.Prefix]int{}
	for _, row := range table.Rows {
		prefixes, prefixErr := parsePrefixes(row.Cells[subnetColumn], row.Cells[maskColumn])
		if prefixErr != nil {
			return nil, table.WrapError(row, prefixErr)
		}
		entry, err := parseEntry(row.Cells, regionNames)
		if err != nil {
			return nil, table.WrapError(row, err)
		}
		siteKey := strings.ToLower(entry.Site)
		if siteSpellings[siteKey] == "" {
			siteSpellings[siteKey] = entry.Site
		}
		entry.Site = siteSpellings[siteKey]
		for _, entry.Prefix = range prefixes {
			if previous, isListed := subnets.entries[entry.Prefix]; isListed && previous != entry {
				return nil, table.WrapError(row, fmt.Errorf("subnet %v is also in line %d with other values, expected one row per subnet", entry.Prefix, firstLines[entry.Prefix]))
			}
			subnets.entries[entry.Prefix], firstLines[entry.Prefix] = entry, row.Line
			subnets.prefixLengths = append(subnets.prefixLengths, entry.Prefix.Bits())
		}
	}
	slices.Sort(subnets.prefixLengths)
	subnets.prefixLengths = slices.Clone(slices.Compact(subnets.prefixLengths))
	return subnets, nil
}

func parseEntry(cells, regionNames []string) (entry Entry, err error) {
	entry.Site = strings.Join(strings.Fields(cells[siteColumn]), " ")
	if entry.Site == "" || len(entry.Site) > MaxSiteBytes || strings.ContainsFunc(entry.Site, unicode.IsControl) {
		return Entry{}, fmt.Errorf("site is %q, expected a name of 1 to %d bytes", entry.Site, MaxSiteBytes)
	}
	if entry.Region, err = csvtable.MatchKeyword("region", cells[regionColumn], regionNames); err != nil {
		return Entry{}, err
	}
	switch text := cells[peeringColumn]; csvtable.NormalizeKeyword(text) {
	case "on", "yes", "true", "enabled", "1":
		entry.Peering = PeeringOn
	case "off", "no", "false", "disabled", "0":
		entry.Peering = PeeringOff
	case "receiveonly":
		entry.Peering = PeeringReceiveOnly
	default:
		if text != "" {
			return Entry{}, fmt.Errorf("peering is %q, expected on, off or receive-only", text)
		}
	}
	return entry, nil
}

// parsePrefixes reads the subnets of one cell. defaultMask applies to those without a slash.
func parsePrefixes(cell, defaultMask string) (prefixes []netip.Prefix, err error) {
	cell = strings.NewReplacer(" / ", "/", " /", "/", "/ ", "/").Replace(cell)
	for text := range strings.FieldsFuncSeq(cell, func(character rune) bool { return unicode.IsSpace(character) || character == ',' || character == ';' }) {
		addressText, mask, hasMask := strings.Cut(text, "/")
		if !hasMask {
			mask = strings.TrimPrefix(defaultMask, "/")
		}
		if dotted, err := netip.ParseAddr(mask); err == nil {
			if ones, bits := net.IPMask(dotted.AsSlice()).Size(); bits != 0 {
				mask = strconv.Itoa(ones)
			}
		}
		prefix, err := netip.ParsePrefix(addressText + "/" + mask)
		if err != nil || prefix.Addr().Is4In6() {
			return nil, fmt.Errorf("subnet is %q, expected an address and a prefix length, such as 10.1.0.0/16 or 2001:db8::/48", text)
		}
		prefixes = append(prefixes, prefix.Masked())
	}
	if len(prefixes) == 0 {
		return nil, errors.New("subnet is empty, expected an address and a prefix length, such as 10.1.0.0/16")
	}
	return prefixes, nil
}
