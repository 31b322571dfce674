package doctor

import (
	"context"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"slices"

	"example.com/meshrelay/internal/app/probe"
	"example.com/meshrelay/internal/protocol/deployment"
)

// sharedAddressSpace is that of RFC 6598, which Chromium counts as local.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// classifyHosts returns, by URL, whether linkURL and each of servers has a private address on this machine. It omits a name that does
// not resolve, as behind a proxy.
func classifyHosts(ctx context.Context, linkURL string, servers []deployment.Server) map[string]bool {
	urls, isPrivate := []string{linkURL}, map[string]bool{}
	for _, server := range servers {
		urls = append(urls, server.URL)
	}
	for _, text := range urls {
		parsed, err := url.Parse(text)
		if err != nil || parsed.Hostname() == "" {
			continue
		}
		if addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", parsed.Hostname()); err == nil {
			isPrivate[text] = slices.ContainsFunc(addresses, func(address netip.Addr) bool {
				return address.IsPrivate() || address.IsLoopback() || address.IsLinkLocalUnicast() || sharedAddressSpace.Contains(address.Unmap())
			})
		}
	}
	return isPrivate
}

// checkAddressSpaces warns if a link's page can come from a public address and need a private one. isPrivate is the result of classifyHosts.
func checkAddressSpaces(linkURL string, servers []deployment.Server, isPrivate map[string]bool) []Finding {
	publicURLs := slices.DeleteFunc(slices.Sorted(maps.Keys(isPrivate)), func(text string) bool { return isPrivate[text] || linkURL != "" && text != linkURL })
	index := slices.IndexFunc(servers, func(server deployment.Server) bool { return isPrivate[server.URL] })
	if len(publicURLs) == 0 || index < 0 {
		return nil
	}
	return []Finding{newFinding(Warning, "browser",
		"Add the public URLs to the Chrome and Edge policy LocalNetworkAccessAllowedForUrls, or give them private addresses here too. Otherwise each user is asked for Local Network Access, and a speaker who denies it cannot join.",
		"%s has a public address, and %s a private one", publicURLs[0], servers[index].URL)}
}

// checkStreamAddress compares this machine's addresses as the servers see them by TCP and by UDP. A page whose two differ within one IP
// family has neighbors only in its office.
func (paths *pathResults) checkStreamAddress() []Finding {
	for _, server := range slices.SortedFunc(maps.Keys(paths.udp.Replies), netip.AddrPort.Compare) {
		getIP := func(prober *probe.Prober) netip.Addr { return prober.Replies[server].Observed.Addr().Unmap() }
		switch udpIP, streamIP := getIP(&paths.udp), getIP(&paths.stream); {
		case !streamIP.IsValid() || streamIP == udpIP:
		case streamIP.Is4() != udpIP.Is4():
			return []Finding{newFinding(Passed, "address", "", "TCP comes from %v and UDP from %v, at which neighbors reach a page", streamIP, udpIP)}
		default:
			return []Finding{newFinding(Warning, "address",
				"Exclude the servers from the web proxy, or use one public address for TCP and UDP. Behind a reverse proxy, set trust_forwarded_for. Until then pages share only within their office, and the report says udp_blocked.",
				"the servers see TCP from %v, but UDP from %v", streamIP, udpIP)}
		}
	}
	return nil
}
