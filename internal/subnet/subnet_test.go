package subnet_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"example.com/meshrelay/internal/subnet"
)

const sampleMap = `Subnet,Site name,Region,Peering
10.0.0.0/8,Campus,North America,
10.1.2.3/255.255.0.0,Zürich,EUROPE,Receive only
"10.1.7.0 / 24, 2001:db8::/48",VPN,,OFF
10.2.0.0/16,zürich,europe,on
10.2.0.0/16,Zürich,europe,Yes
`

var regionNames = []string{"europe", "north-america"}

func TestLookupSelectsLongestPrefix(t *testing.T) {
	subnets, err := subnet.Read("subnets.csv", strings.NewReader(sampleMap), regionNames)
	if err != nil {
		t.Fatal(err)
	}
	for address, expected := range map[string]string{
		"10.9.0.1":        "{10.0.0.0/8 Campus north-america on}",
		"10.1.255.255":    "{10.1.0.0/16 Zürich europe receive-only}",
		"::ffff:10.1.7.1": "{10.1.7.0/24 VPN  off}",
		"10.2.0.0":        "{10.2.0.0/16 Zürich europe on}",
		"2001:db8::1%en0": "{2001:db8::/48 VPN  off}",
		"11.0.0.0":        "",
		"a00::":           "",
	} {
		if entry, isFound := subnets.Lookup(netip.MustParseAddr(address)); isFound != (expected != "") || isFound && fmt.Sprint(entry) != expected {
			t.Errorf("Lookup(%s) returned %v, %t, expected %q", address, entry, isFound, expected)
		}
	}
	for _, candidate := range []*subnet.Map{nil, subnets} {
		if entry, isFound := candidate.Lookup(netip.Addr{}); isFound {
			t.Errorf("Lookup of the zero address returned %v, expected no entry", entry)
		}
	}
}

func TestReadNamesInvalidRow(t *testing.T) {
	for row, expected := range map[string]string{
		"10.3.0.0,A,,on":             `subnet is "10.3.0.0"`,
		"10.3.0.0/33,A,,on":          `subnet is "10.3.0.0/33"`,
		"10.3.0.0/255.0.255.0,A,,on": `subnet is "10.3.0.0/255.0.255.0"`,
		",A,,on":                     "subnet is empty",
		"10.3.0.0/16,,,on":           `site is ""`,
		"10.3.0.0/16,A,asia,on":      `region is "asia", expected one of: europe, north-america`,
		"10.3.0.0/16,A,,-":           `peering is "-"`,
		"10.1.7.0/24,VPN,,on":        "subnet 10.1.7.0/24 is also in line 4",
	} {
		if _, err := subnet.Read("subnets.csv", strings.NewReader(sampleMap+row), regionNames); err == nil || !strings.Contains(err.Error(), "subnets.csv:7: "+expected) {
			t.Errorf("%q: error is %v, expected it to contain %q", row, err, expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sampleMap)
	f.Add("network;mask;site;p2p\n10.0.0.0;24;A;off\n")
	f.Fuzz(func(t *testing.T, text string) {
		subnets, _ := subnet.Read("input", strings.NewReader(text), regionNames)
		for _, entry := range subnets.GetEntries() {
			if found, isFound := subnets.Lookup(entry.Prefix.Addr()); !isFound || found.Prefix.Bits() < entry.Prefix.Bits() {
				t.Fatalf("Lookup(%v) returned %v, expected %v or a longer prefix", entry.Prefix.Addr(), found, entry)
			}
		}
	})
}
