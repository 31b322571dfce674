package doctor

import (
	"net/netip"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/probe"
	"example.com/meshrelay/internal/protocol/deployment"
)

func TestPublicPageWithPrivateServersNamesThePolicy(t *testing.T) {
	const public, private, otherPrivate = "https://192.0.2.1", "https://10.0.0.1", "https://[fd00::1]:8443"
	for _, test := range []struct {
		linkURL    string
		serverURLs []string
		isWarned   bool
	}{
		{public, []string{private}, true},
		{public, []string{"https://100.64.0.1"}, true},
		{"", []string{public, otherPrivate}, true},
		{"", []string{private, otherPrivate}, false},
		{private, []string{public, otherPrivate}, false},
		{public, []string{"https://192.0.2.2"}, false},
	} {
		var servers []deployment.Server
		for _, serverURL := range test.serverURLs {
			servers = append(servers, deployment.Server{URL: serverURL})
		}
		findings := checkAddressSpaces(test.linkURL, servers, classifyHosts(t.Context(), test.linkURL, servers)) // No address needs a lookup.
		if isWarned := len(findings) == 1 && strings.Contains(findings[0].Remedy, "LocalNetworkAccessAllowedForUrls"); isWarned != test.isWarned {
			t.Errorf("the findings for %+v are %v", test, findings)
		}
	}
}

func TestOnlyAnotherTCPAddressInTheSameFamilyIsAWarning(t *testing.T) {
	server := netip.MustParseAddrPort("192.0.2.1:7401")
	getReplies := func(address string) map[netip.AddrPort]probe.Reply {
		return map[netip.AddrPort]probe.Reply{server: {Observed: netip.MustParseAddrPort(address)}}
	}
	for streamAddress, expected := range map[string]Severity{"198.51.100.1:2": "", "[2001:db8::1]:2": Passed, "198.51.100.2:2": Warning} {
		var paths pathResults
		paths.udp.Replies, paths.stream.Replies = getReplies("198.51.100.1:1"), getReplies(streamAddress)
		var actual Severity
		for _, finding := range paths.checkStreamAddress() {
			actual = finding.Severity
		}
		if actual != expected {
			t.Errorf("the severity for TCP from %s is %q, expected %q", streamAddress, actual, expected)
		}
	}
}
