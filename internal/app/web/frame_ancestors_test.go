package web_test

import (
	"strings"
	"testing"
)

func TestNoPageMayBeFramedByDefault(t *testing.T) {
	test := newFixture(t)
	for site, paths := range map[string][]string{"server": {"/", "/replay", "/speaker", "/rehearsal"}, "attendee": {"/", "/hello"}, "speaker": {"/"}} {
		for _, path := range paths {
			policy := test.sendRequest(site, "GET "+path, "", "", nil).Header().Get("Content-Security-Policy")
			if !strings.Contains(policy, "frame-ancestors 'none';") {
				t.Errorf("the policy of %s at the %s is %q, expected frame-ancestors 'none'", path, site, policy)
			}
		}
	}
}
