package console

import (
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/monitor"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/owed"
)

type serverWithProblems struct {
	Server
	problems []monitor.Problem
}

func (server serverWithProblems) GetProblems() []monitor.Problem { return server.problems }

func TestDiagnosisNamesTheLikelyCause(t *testing.T) {
	console := &Console{self: &peer{}}
	console.Server = serverWithProblems{problems: []monitor.Problem{{Kind: monitor.EgressCap, Subject: "berlin", Detail: "Berlin is at the cap."}}}
	whole := owed.Counts{AudioOwedChunks: 100, AudioOnTimeChunks: 100, PictureOwedMilliseconds: 100, MainOnTimeMilliseconds: 100}
	lossy := whole
	lossy.AudioOnTimeChunks = 80
	const full = stripe.FullLevel
	for expected, device := range map[string]cell.Device{
		"waits to be admitted":     {WaitReason: wire.QueueWait},
		"firewall blocks UDP":      {WaitReason: wire.CapWait, Sharing: cell.UDPBlocked},
		"too little upload":        {Level: stripe.PictureLevel, MaxLevel: full},
		"sustains only audio":      {},
		"Nothing has been on air":  {Level: full, MaxLevel: full},
		"None in the relay":        {Level: full, MaxLevel: full, Recent: whole, Site: "berlin"},
		"does not report what":     {Level: full, MaxLevel: full, Recent: whole, UsesWHEP: true},
		"Berlin is at the cap":     {Level: full, MaxLevel: full, Recent: lossy, Site: "berlin"},
		"Packets are lost or late": {Level: full, MaxLevel: full, Recent: lossy, Site: "paris"},
	} {
		if actual := console.diagnoseDevice(&device).Cause; !strings.Contains(actual, expected) {
			t.Errorf("cause for %+v is %q, expected it to contain %q", device, actual, expected)
		}
	}
}
