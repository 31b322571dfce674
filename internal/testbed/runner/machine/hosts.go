package machine

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// Host is one line of a hosts file.
type Host struct {
	// Address is HOST or HOST:PORT.
	Address string
	// Weight is the host's share of the attendees, relative to the other hosts.
	Weight float64
}

// ParseHosts reads lines of an address and an optional weight, whose default is 1. It ignores empty lines, and everything after a #.
func ParseHosts(text string) (hosts []Host, err error) {
	for index, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields, weight := strings.Fields(line), 1.0
		if len(fields) > 1 {
			weight, err = strconv.ParseFloat(fields[1], 64)
		}
		if err != nil || len(fields) > 2 || !(weight > 0) || math.IsInf(weight, 0) {
			return nil, fmt.Errorf("line %d is %q, expected HOST[:PORT] and an optional weight above 0", index+1, strings.TrimSpace(line))
		}
		if len(fields) > 0 {
			hosts = append(hosts, Host{fields[0], weight})
		}
	}
	return hosts, nil
}

// FormatHosts returns the text that ParseHosts reads.
func FormatHosts(hosts []Host) string {
	var text strings.Builder
	for _, host := range hosts {
		fmt.Fprintf(&text, "%s %.3g\n", host.Address, host.Weight)
	}
	return text.String()
}
