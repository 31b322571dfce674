package archive_test

import (
	"strings"
	"testing"
	"testing/fstest"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestBackupOfAServerThatMissedAMeetingIsUnverified(t *testing.T) {
	for name, test := range map[string]struct {
		siblingEntryCount int
		siblingMeeting    string
		expected          archive.Status
	}{
		"no meeting":          {0, "current", archive.Complete},
		"an earlier meeting":  {2, "current", archive.Unverified},
		"the current meeting": {2, "earlier", archive.Unverified},
	} {
		t.Run(name, func(t *testing.T) {
			refillers, servers := startRefillers(t, 0, test.siblingEntryCount)
			servers[0].Close()
			stopped, sibling := refillers[0], refillers[1]
			sibling.Meeting = test.siblingMeeting
			sibling.Files.(fstest.MapFS)[control.GetFileName("current")] = &fstest.MapFile{Data: control.EncodeFile(control.File{Meeting: "current"})}
			stopped.Files.(fstest.MapFS)[segment.IdentityFileName] = &fstest.MapFile{Data: segment.EncodeIdentity(segment.NewIdentity(stopped.Deployment, stopped.ID))}
			logs, err := stopped.FetchSiblingLogs(t.Context())
			testutil.CheckNoError(t, err)
			verdict, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{Source: stopped.Files, Siblings: logs, WriteFile: func(string, []byte) error { return nil }})
			isNamed := strings.Contains(strings.Join(verdict.Problems, "\n"), "meeting earlier lacks 2 commands")
			if err != nil || verdict.Status != test.expected || isNamed != (test.expected == archive.Unverified) {
				t.Errorf("the backup is %+v with the error %v, expected the status %s, and a problem that names a missed meeting", verdict, err, test.expected)
			}
		})
	}
}

func TestBackupWithoutTheTextOfASiblingIsUnverified(t *testing.T) {
	for expected, vector := range map[archive.Status]textlog.Vector{archive.Complete: {}, archive.Unverified: {1: 1}} {
		refillers, servers := startRefillers(t, 2, 2)
		servers[0].Close()
		stopped, sibling := refillers[0], refillers[1]
		sibling.GetTextSubmissions = func() textlog.Holdings { return textlog.Holdings{"earlier": vector} }
		sibling.Files.(fstest.MapFS)[control.GetFileName("current")] = &fstest.MapFile{Data: control.EncodeFile(control.File{Meeting: "current"})}
		files, identity := stopped.Files.(fstest.MapFS), segment.NewIdentity(stopped.Deployment, stopped.ID)
		files[segment.IdentityFileName] = &fstest.MapFile{Data: segment.EncodeIdentity(identity)}
		ledger := segment.Ledger{Seal: segment.Seal{Generation: segment.EndedGeneration, Signers: []segment.SignerID{segment.GetSignerID(identity.GetRegionName())}}}
		files[segment.FileName{Meeting: segment.GetMeetingID("earlier"), Type: segment.LedgerFile}.String()] = &fstest.MapFile{Data: segment.EncodeLedger(ledger)}
		logs, err := stopped.FetchSiblingLogs(t.Context())
		testutil.CheckNoError(t, err)
		verdict, err := archive.CopyDirectory(t.Context(), archive.CopyOptions{Source: files, Siblings: logs, WriteFile: func(string, []byte) error { return nil }})
		isNamed := strings.Contains(strings.Join(verdict.Problems, "\n"), "decisions that other servers have")
		if err != nil || verdict.Status != expected || isNamed != (expected == archive.Unverified) {
			t.Errorf("the backup is %+v with the error %v if a sibling has the text %v, expected the status %s", verdict, err, vector, expected)
		}
	}
}

func TestBackupWithoutALateResendIsIncompleteAlsoAfterARestore(t *testing.T) {
	refillers, servers := startRefillers(t, 2, 2)
	servers[0].Close()
	stopped := refillers[0]
	files, identity := stopped.Files.(fstest.MapFS), segment.NewIdentity(stopped.Deployment, stopped.ID)
	files[segment.IdentityFileName] = &fstest.MapFile{Data: segment.EncodeIdentity(identity)}
	region, name := segment.GetSignerID(identity.GetRegionName()), segment.FileName{Meeting: segment.GetMeetingID("earlier"), Type: segment.LedgerFile}.String()
	ledger := segment.Ledger{Seal: segment.Seal{Generation: segment.EndedGeneration, Signers: []segment.SignerID{region}}}
	files[name] = &fstest.MapFile{Data: segment.EncodeLedger(ledger)}
	ledger.Seal.MergeSeal(segment.Seal{Origins: []segment.Origin{{Region: region, Chunks: ranges.Set{{Stream: media.StreamID{Speaker: 1, Epoch: 1}, End: 5}}}}})
	refillers[1].Files.(fstest.MapFS)[name] = &fstest.MapFile{Data: segment.EncodeLedger(ledger)}
	logs, err := stopped.FetchSiblingLogs(t.Context())
	testutil.CheckNoError(t, err)
	for _, options := range []archive.CopyOptions{{Siblings: logs}, {IsRestore: true}} {
		copied := fstest.MapFS{}
		options.Source, options.WriteFile = files, func(path string, data []byte) error { copied[path] = &fstest.MapFile{Data: data}; return nil }
		verdict, err := archive.CopyDirectory(t.Context(), options)
		if err != nil || verdict.Status != archive.Incomplete || !strings.Contains(strings.Join(verdict.Problems, "\n"), "lacks 5 acknowledged chunks") {
			t.Errorf("the copy is %+v with the error %v if IsRestore is %t, expected 5 missing chunks", verdict, err, options.IsRestore)
		}
		files = copied
	}
}
