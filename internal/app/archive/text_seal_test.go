package archive

import (
	"testing"
	"testing/fstest"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestMeetingOfVersion1NeedsNoTextSeal(t *testing.T) {
	for expected, data := range map[Status][]byte{Complete: []byte("meshrelay control 1\n"), Unverified: control.EncodeFile(control.File{Meeting: "q1"})} {
		listing, err := listSegments(fstest.MapFS{textlog.MarkerPath: {}, control.GetFileName("q1"): {Data: data}}, "q1")
		testutil.CheckNoError(t, err)
		verdict, text := Verdict{Status: Complete}, copiedText{isSealing: true}
		text.checkMeeting(&verdict, segment.GetMeetingID("q1"), "q1", "eu", &copiedMeeting{control: listing.Control})
		if verdict.Status != expected || listing.SealsText != (expected == Unverified) {
			t.Errorf("the backup is %+v and SealsText is %t for the log %q, expected the status %s", verdict, listing.SealsText, data, expected)
		}
	}
}

func TestServerWithStaleTextDoesNotCountAsRead(t *testing.T) {
	for _, isStale := range []bool{false, true} {
		first := Listing{IsRunning: true, IsReconciled: true}
		first.IsOver = true
		second := first
		second.Identity.Server, second.IsTextStale = 1, isStale
		if actual := hasAllButOneServer([]*Listing{&first, &second}, 0, segment.RegionNames{Name: "eu", Servers: []string{"a", "b", "c"}}); actual == isStale {
			t.Errorf("hasAllButOneServer is %t if IsTextStale is %t, expected %t", actual, isStale, !isStale)
		}
	}
}

func TestDirectoriesWithoutATextSealCountOnlyIfAllServersWereRead(t *testing.T) {
	region := segment.RegionNames{Name: "eu", Servers: []string{"a", "b", segment.VacantName, "c"}}
	var listings []*Listing
	for _, server := range []int{0, 1, 3} {
		listing := &Listing{}
		listing.IsOver, listing.Identity.Server = true, server
		listings = append(listings, listing)
		if actual := hasAllButOneServer(listings, 0, region); actual != (len(listings) == 3) {
			t.Errorf("hasAllButOneServer is %t for %d of 3 directories, expected %t", actual, len(listings), !actual)
		}
	}
}
