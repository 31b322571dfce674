package archive_test

import (
	"strings"
	"testing"
	"testing/fstest"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

// backUpStoppedServer adds ownFiles to a stopped server and siblingFiles to its running sibling, and returns the backup of the first.
func backUpStoppedServer(t *testing.T, ownFiles, siblingFiles map[string][]byte) (verdict archive.Verdict, copied map[string][]byte) {
	t.Helper()
	refillers, servers := startRefillers(t, 2, 2)
	servers[0].Close()
	stopped := refillers[0]
	ownFiles[segment.IdentityFileName] = segment.EncodeIdentity(segment.NewIdentity(stopped.Deployment, stopped.ID))
	for index, files := range []map[string][]byte{ownFiles, siblingFiles} {
		for name, data := range files {
			refillers[index].Files.(fstest.MapFS)[name] = &fstest.MapFile{Data: data}
		}
	}
	logs, err := stopped.FetchSiblingLogs(t.Context())
	testutil.CheckNoError(t, err)
	copied = map[string][]byte{}
	verdict, err = archive.CopyDirectory(t.Context(), archive.CopyOptions{Source: stopped.Files, Siblings: logs, WriteFile: func(path string, data []byte) error {
		if _, isPresent := copied[path]; isPresent {
			t.Errorf("the backup writes %s twice, expected once", path)
		}
		copied[path] = data
		return nil
	}})
	testutil.CheckNoError(t, err)
	return verdict, copied
}

func TestBackupOfAServerThatMissedADeletionIsUnverifiedAndHasTheTombstone(t *testing.T) {
	stream := media.StreamID{Speaker: 1, Epoch: 1}
	getName := func(fileType segment.FileType) string {
		return segment.FileName{Meeting: segment.GetMeetingID("earlier"), Type: fileType}.String()
	}
	clearUpTo := func(end uint32) segment.Tombstone {
		return segment.Tombstone{Scope: segment.ListedChunks, Chunks: ranges.Set{{Stream: stream, End: end}}}
	}
	deletion := segment.Tombstone{Scope: segment.WholeMeeting}
	for name, test := range map[string]struct {
		own, sibling segment.Tombstone
		isMissed     bool
	}{
		"a missed deletion":               {segment.Tombstone{}, deletion, true},
		"a missed deletion after a clear": {clearUpTo(2), deletion, true},
		"a missed clear":                  {segment.Tombstone{}, clearUpTo(9), true},
		"a missed second clear":           {clearUpTo(2), clearUpTo(9), true},
		"a missed clear of other chunks":  {clearUpTo(2), clearUpTo(4), false},
		"a known deletion":                {deletion, deletion, false},
		"a deletion that a sibling lacks": {deletion, clearUpTo(9), false},
	} {
		t.Run(name, func(t *testing.T) {
			own := map[string][]byte{getName(segment.SegmentFile): segment.EncodeFile(1, []media.Chunk{{Stream: stream, Counter: 5, Body: []byte("body")}})}
			if test.own.Scope != segment.NoDeletion {
				own[getName(segment.TombstoneFile)] = segment.EncodeTombstone(test.own)
			}
			verdict, copied := backUpStoppedServer(t, own, map[string][]byte{getName(segment.TombstoneFile): segment.EncodeTombstone(test.sibling)})
			isNamed := strings.Contains(strings.Join(verdict.Problems, "\n"), "other servers have deleted")
			if isNamed != test.isMissed || test.isMissed && verdict.Status != archive.Unverified {
				t.Errorf("the backup is %+v, expected it to name a missed deletion: %t", verdict, test.isMissed)
			}
			tombstone, err := segment.ParseTombstone(copied[getName(segment.TombstoneFile)])
			if err != nil || tombstone.Scope != max(test.own.Scope, test.sibling.Scope) || len(test.sibling.Chunks.GetDifference(tombstone.Chunks)) > 0 {
				t.Errorf("the copy's tombstone is %+v with the error %v, expected the union of %+v and %+v", tombstone, err, test.own, test.sibling)
			}
		})
	}
}

func TestBackupHasTheSharingChoicesOfItsSiblings(t *testing.T) {
	getPath := func(name string) string { return archive.ServerOnlyDirectoryName + "/" + name }
	known, missed, withdrawn := getPath(control.GetPseudonym("ann")), getPath(control.GetPseudonym("bob")), getPath(".withdrawn-"+control.GetPseudonym("eve"))
	_, copied := backUpStoppedServer(t, map[string][]byte{known: {}}, map[string][]byte{known: {}, missed: {}, withdrawn: {}})
	for path, expected := range map[string]bool{known: true, missed: true, withdrawn: false} {
		if _, isPresent := copied[path]; isPresent != expected {
			t.Errorf("the presence of %s in the copy is %t, expected %t", path, isPresent, expected)
		}
	}
}
