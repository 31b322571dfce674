package archive_test

import (
	"testing"
	"testing/fstest"

	"example.com/meshrelay/internal/recording/segment"
)

func TestBackupCountsASiblingThatWasRetiredSinceItsServerRan(t *testing.T) {
	for name, test := range map[string]struct{ isKnownRetired, isSiblingUp, isSufficient bool }{
		"the other sibling answers":         {false, true, true},
		"nobody answers":                    {false, false, false},
		"nobody answers a restarted server": {true, false, false},
		"a restarted server gets an answer": {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			refillers, servers := startRefillers(t, 0, 2, 2)
			stopped := refillers[0]
			identity := segment.NewIdentity(stopped.Deployment, stopped.ID)
			if stopped.Deployment.Regions[0].Servers[2].IsVacant = true; test.isKnownRetired {
				identity = segment.NewIdentity(stopped.Deployment, stopped.ID)
			}
			stopped.Files.(fstest.MapFS)[segment.IdentityFileName] = &fstest.MapFile{Data: segment.EncodeIdentity(identity)}
			if servers[0].Close(); !test.isSiblingUp {
				servers[1].Close()
			}
			if logs, err := stopped.FetchSiblingLogs(t.Context()); logs.IsSufficient != test.isSufficient {
				t.Errorf("IsSufficient is %t with the error %v, expected %t", logs.IsSufficient, err, test.isSufficient)
			}
		})
	}
}
