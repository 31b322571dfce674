package control_test

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/node"
)

// memoryDisk completes the reads and replacements of a replica when the test calls completeRequests.
type memoryDisk struct {
	files    map[string][]byte
	writeErr error
	pending  []func()
}

func (disk *memoryDisk) Submit(request node.DiskRequest, done func(clock.Instant, node.DiskResult)) {
	disk.pending = append(disk.pending, func() {
		result := node.DiskResult{Data: disk.files[request.Name]}
		if request.Operation == node.DiskReplace {
			if result.Err = disk.writeErr; result.Err == nil {
				disk.files[request.Name] = request.Data
			}
		} else if result.Data == nil {
			result.Err = fs.ErrNotExist
		}
		done(1, result)
	})
}

func (disk *memoryDisk) completeRequests() {
	for ; len(disk.pending) > 0; disk.pending = disk.pending[1:] {
		disk.pending[0]()
	}
}

func newDisk() *memoryDisk { return &memoryDisk{files: map[string][]byte{}} }

// loadReplica returns a replica whose calendar time is stopped at seed seconds.
func loadReplica(disk *memoryDisk, meeting string, seed uint64) *control.Replica {
	replica := control.NewReplica(node.Environment{
		Disk: disk, Random: rand.New(rand.NewPCG(seed, 0)), Logger: slog.New(slog.DiscardHandler), GetWallTime: func() time.Time { return time.Unix(int64(seed), 0) },
	}, meeting, false)
	disk.completeRequests()
	return replica
}

func applyAction(t testing.TB, replica *control.Replica, action control.Action) []byte {
	t.Helper()
	message, err := replica.ApplyAction("producer", action)
	if err != nil {
		t.Fatal(err)
	}
	return message
}

func pullEntries(t *testing.T, target, source *control.Replica) {
	t.Helper()
	replies, err := source.HandleMessage(target.GetBucketsMessage())
	for _, reply := range replies {
		_, replyErr := target.HandleMessage(reply)
		err = errors.Join(err, replyErr)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestReplicasConvergeOnALargeLog(t *testing.T) {
	first, second := loadReplica(newDisk(), "meeting", 1), loadReplica(newDisk(), "meeting", 2)
	for index := range 5000 {
		applyAction(t, first, control.Action{Kind: control.RevokeSubject, Text: fmt.Sprint("attendee-", index)})
	}
	applyAction(t, second, control.Action{Kind: control.EndMeeting})
	for range 30 {
		pullEntries(t, first, second)
		pullEntries(t, second, first)
	}
	if first.GetDigest() != second.GetDigest() || !reflect.DeepEqual(first.GetSnapshot(), second.GetSnapshot()) || second.GetSnapshot().Version != 5001 {
		t.Errorf("replicas have %d and %d entries, expected equal snapshots of 5001", first.GetSnapshot().Version, second.GetSnapshot().Version)
	}
}

func TestLaterActionWinsOnAServerWhoseClockIsBehind(t *testing.T) {
	ahead, behind := loadReplica(newDisk(), "meeting", 9000), loadReplica(newDisk(), "meeting", 1)
	applyAction(t, ahead, control.Action{Kind: control.PinSpeaker, Speaker: 4})
	pullEntries(t, behind, ahead)
	applyAction(t, behind, control.Action{Kind: control.UnpinSpeaker})
	pullEntries(t, ahead, behind)
	if pinned := ahead.GetSnapshot().PinnedSpeaker; pinned != 0 {
		t.Errorf("pinned speaker is %d, expected none", pinned)
	}
}

func TestLogIsStoredPerMeetingAndAfterADiskFailure(t *testing.T) {
	disk := newDisk()
	replica := loadReplica(disk, "first", 1)
	disk.writeErr = errors.New("no space left")
	applyAction(t, replica, control.Action{Kind: control.RevokeSubject, Text: "attendee"})
	disk.completeRequests()
	disk.writeErr = nil
	replica.HandleTick(clock.Instant(time.Minute))
	disk.completeRequests()
	if !loadReplica(disk, "first", 2).GetSnapshot().IsRevoked("attendee") || loadReplica(disk, "second", 2).GetSnapshot().Version != 0 {
		t.Error("the revocation is missing from its meeting or present in the next")
	}
	for name := range disk.files {
		disk.files[name] = []byte("another format")
	}
	if replica := loadReplica(disk, "first", 3); !replica.IsLoaded() || replica.GetSnapshot().Version != 0 {
		t.Error("an unreadable file did not give a loaded, empty log")
	}
}

func TestInvalidActionsNameTheField(t *testing.T) {
	testCases := map[string]control.Action{
		"kind is 0":                    {},
		"speaker is 0, expected 1":     {Kind: control.MuteSpeaker},
		"speaker is 5000":              {Kind: control.PinSpeaker, Speaker: 5000},
		"text is 0 bytes":              {Kind: control.RevokeSubject},
		"281 bytes, expected 0 to 280": {Kind: control.SetBanner, Text: strings.Repeat("a", 281)},
		`"\xff", expected valid UTF-8`: {Kind: control.SetBanner, Text: "\xff"},
	}
	for expected, action := range testCases {
		if _, err := loadReplica(newDisk(), "meeting", 1).ApplyAction("producer", action); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ApplyAction(%+v) = %v, expected an error with %q", action, err, expected)
		}
	}
}

func TestViewHidesBackstageAndFitsADatagram(t *testing.T) {
	actions := []control.Action{{Kind: control.GoLive}, {Kind: control.SetBanner, Text: strings.Repeat("b", control.MaxBannerBytes)}}
	for id := media.SpeakerID(1); id <= 200; id++ {
		actions = append(actions, control.Action{Kind: control.NameSpeaker, Speaker: id, Text: strings.Repeat("न", 60)})
		if id > 1 {
			actions = append(actions, control.Action{Kind: control.MoveOnStage, Speaker: id})
		}
	}
	encoded := control.NewSnapshot("meeting", false, actions...).GetView()
	view, err := control.ParseView(encoded)
	if name := view.SpeakerNames[2]; err != nil || len(encoded) > control.MaxViewBytes || view.Phase != control.Live || view.SpeakerNames[1] != "" || name == "" || !utf8.ValidString(name) {
		t.Errorf("view of %d bytes is %+v with error %v, expected valid names of speakers on stage only", len(encoded), view, err)
	}
	if view, _ := control.ParseView(control.NewSnapshot("meeting", false, actions[1:]...).GetView()); len(view.SpeakerNames) != 0 {
		t.Errorf("waiting view names %d speakers, expected none", len(view.SpeakerNames))
	}
}

func FuzzHandleMessage(f *testing.F) {
	source := loadReplica(newDisk(), "meeting", 1)
	f.Add(applyAction(f, source, control.Action{Kind: control.NameSpeaker, Speaker: 3, Text: "Name"}))
	f.Add(source.GetBucketsMessage())
	f.Add(source.GetSnapshot().GetSpeakerView())
	f.Fuzz(func(t *testing.T, message []byte) {
		_, _ = control.ParseView(message) // It must not panic.
		disk := newDisk()
		replica := loadReplica(disk, "meeting", 1)
		if _, err := replica.HandleMessage(message); err != nil && replica.GetSnapshot().Version != 0 {
			t.Fatalf("a message with error %v changed the log", err)
		}
		disk.completeRequests()
		if stored := loadReplica(disk, "meeting", 2).GetSnapshot(); !reflect.DeepEqual(stored, replica.GetSnapshot()) {
			t.Fatalf("stored state is %+v, expected %+v", stored, replica.GetSnapshot())
		}
	})
}
