package rewindstore_test

import (
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
	"example.com/meshrelay/internal/server/rewindstore"
	"example.com/meshrelay/internal/testbed/simulator/disk"
	"example.com/meshrelay/internal/testbed/testutil"
)

const frameInterval = 250 * time.Millisecond

var (
	signingKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	startTime  = time.Date(2030, time.January, 1, 9, 0, 0, 0, time.UTC)
	stream     = media.StreamID{Speaker: 1, Epoch: media.NewEpoch(1, 1), Kind: media.MainVideo}
)

// region is two servers with one clock, which air one frame in every frameInterval.
type region struct {
	t        testing.TB
	now      clock.Instant
	servers  [2]*server
	tasks    []func()
	snapshot *control.Snapshot
	counter  uint32
}

type server struct {
	region *region
	index  uint8
	disk   *disk.Disk
	store  *rewindstore.Store
}

func (own *server) Submit(request node.DiskRequest, done func(now clock.Instant, result node.DiskResult)) {
	if result := own.disk.ExecuteRequest(&request); done != nil {
		own.region.tasks = append(own.region.tasks, func() { done(own.region.now, result) })
	}
}

func (own *server) ListSiblings(clock.Instant) []uint8 { return []uint8{1 - own.index} }

func (own *server) SendToSibling(index uint8, message []byte) {
	own.region.tasks = append(own.region.tasks, func() {
		testutil.CheckNoError(own.region.t, own.region.servers[index].store.HandleMessage(own.region.now, own.index, message))
	})
}

func (*server) DateCommand(clock.Instant, control.IssueStamp) (clock.Instant, time.Duration, bool) {
	return 0, 0, false
}

func (own *server) startStore(meeting string) {
	env := node.Environment{
		Suite: suite.Standard{}, Random: rand.New(rand.NewPCG(1, uint64(own.index))), Logger: slog.New(slog.DiscardHandler),
		GetWallTime: func() time.Time { return startTime.Add(time.Duration(own.region.now)) },
	}
	own.store = rewindstore.New(env, rewindstore.Config{Meeting: meeting, SigningKey: signingKey, Disk: own, Host: own})
}

func newRegion(t testing.TB) *region {
	created := &region{t: t, now: 1, snapshot: control.NewSnapshot("q1", true)}
	for index := range created.servers {
		created.servers[index] = &server{region: created, index: uint8(index), disk: disk.New(rand.New(rand.NewPCG(1, 2)))}
		created.servers[index].startStore("q1")
	}
	return created
}

// runFor airs frames of payloadBytes, with a key frame in every second.
func (region *region) runFor(duration time.Duration, payloadBytes int) {
	for end := region.now.Add(duration); region.now < end; {
		region.now = region.now.Add(frameInterval)
		frame := media.Frame{Kind: stream.Kind, IsKey: time.Duration(region.now)%time.Second < frameInterval, Payload: make([]byte, payloadBytes)}
		bodies, err := media.SplitFrame(frame, uint32(time.Duration(region.now)/media.TimestampUnit))
		testutil.CheckNoError(region.t, err)
		for _, body := range bodies {
			chunk := livechunk.Chunk{Chunk: media.Chunk{Stream: stream, Counter: region.counter, Body: body}}
			testutil.CheckNoError(region.t, chunk.DecodeHeader())
			region.counter++
			for _, own := range region.servers {
				own.store.AddChunk(&chunk, media.MainChannel, region.now)
			}
		}
		for _, own := range region.servers {
			own.store.HandleTick(region.now, rewindstore.Conditions{Snapshot: region.snapshot, Region: clock.Region{ID: 1}, HasCommands: true})
		}
		for ; len(region.tasks) > 0; region.tasks = region.tasks[1:] {
			region.tasks[0]()
		}
	}
}

// loadPiece returns the first server's main video of the slot that contains runTime.
func (region *region) loadPiece(runTime time.Duration) rewindstore.Piece {
	region.t.Helper()
	id := rewindwire.PieceID{Slot: rewindwire.GetSlot(time.Duration(startTime.UnixNano()) + runTime), Part: rewindwire.MainPart}
	for range 20 {
		if piece, isFound := region.servers[0].store.GetCatalog().FindPiece(region.now, id, true); isFound {
			return piece
		}
		region.runFor(frameInterval, 1)
	}
	region.t.Fatalf("the piece at %v is not found after 20 ticks, expected it", runTime)
	return rewindstore.Piece{}
}

func (own *server) countFiles() int { return len(own.disk.TakeSnapshot()) }

func TestStoreKeepsFourHoursUntilTheMeetingEnds(t *testing.T) {
	region := newRegion(t)
	region.runFor(4*time.Hour+time.Minute, 1)
	if count := region.servers[0].countFiles(); count != int(rewindwire.MaxSlotCount) {
		t.Errorf("the directory has %d files, expected %d", count, rewindwire.MaxSlotCount)
	}
	oldest, kept := region.loadPiece(30*time.Second), region.loadPiece(90*time.Second)
	if len(oldest.Runs) != 0 || oldest.NextSlot < oldest.Slot+10 || len(kept.Bodies) != 8 || !ed25519.Verify(signingKey.Public().(ed25519.PublicKey), kept.GetSignedBytes(), kept.Signature) {
		t.Errorf("the pieces at 30 and 90 s are %+v and %+v, expected none but a later slot, and 8 signed frames", oldest, kept)
	}
	region.snapshot = control.NewSnapshot("q1", true, control.Action{Kind: control.EndMeeting})
	region.runFor(3*time.Second, 1)
	if state, _ := region.servers[0].store.GetCatalog().GetRange(region.now); !state.IsOff || region.servers[0].countFiles() != 0 {
		t.Errorf("after the end the range is %+v with %d files, expected it off and none", state, region.servers[0].countFiles())
	}
}

func TestSiblingSuppliesWhatTheDiskLacks(t *testing.T) {
	for name, applyFault := range map[string]func(own *server){
		"restart":    func(own *server) { own.disk.CutPower(); own.startStore("q1") },
		"empty disk": func(own *server) { own.disk.RestoreSnapshot(nil); own.startStore("q1") },
		"full disk":  func(own *server) { own.disk.RestoreSnapshot(nil); own.disk.IsFull = true },
		"damage": func(own *server) {
			files := own.disk.TakeSnapshot()
			for name, data := range files {
				files[name] = append([]byte{data[0]}, data...)
			}
			own.disk.RestoreSnapshot(files)
		},
	} {
		t.Run(name, func(t *testing.T) {
			region := newRegion(t)
			region.runFor(20*time.Second, 20_000)
			applyFault(region.servers[0])
			if piece := region.loadPiece(10 * time.Second); len(piece.Bodies) != 8*18 || rewindwire.ComputeDigest(suite.Standard{}, piece.Bodies) != piece.Digest {
				t.Errorf("the piece has %d chunks in the runs %+v, expected 8 frames of 18 with its digest", len(piece.Bodies), piece.Runs)
			}
		})
	}
}

func TestFullDiskGetsTheSpaceOfTheOldestSegments(t *testing.T) {
	region := newRegion(t)
	region.runFor(time.Minute, 1)
	region.servers[0].disk.IsFull = true
	region.runFor(4*time.Second, 1)
	if count := region.servers[0].countFiles(); count < 15 || count > 23 || len(region.loadPiece(6*time.Second).Bodies) != 8 {
		t.Errorf("the full disk has %d files, expected about 20 of its 27, and the oldest from the sibling", count)
	}
}

func TestNextMeetingRemovesTheFiles(t *testing.T) {
	region := newRegion(t)
	region.runFor(20*time.Second, 1)
	region.servers[0].startStore("q2")
	if region.runFor(frameInterval, 1); region.servers[0].countFiles() != 0 || region.servers[1].countFiles() == 0 {
		t.Errorf("the servers have %d and %d files, expected none only in the one that runs another meeting", region.servers[0].countFiles(), region.servers[1].countFiles())
	}
}

func TestCutRemovesItsFramesAndThoseThatDependOnThem(t *testing.T) {
	region := newRegion(t)
	region.runFor(20*time.Second, 1)
	whole := region.loadPiece(10 * time.Second)
	cut := control.FormatRewindCut(startTime.Add(10200*time.Millisecond), startTime.Add(10300*time.Millisecond))
	region.snapshot = control.NewSnapshot("q1", true, control.Action{Kind: control.CutRewind, Text: cut})
	region.runFor(frameInterval, 1)
	rest := region.loadPiece(10 * time.Second)
	if len(rest.Runs) != 2 || rest.Runs[0].Count != 1 || rest.Runs[1].Offset != time.Second || rest.Runs[1].Count != 4 || rest.Revision == whole.Revision {
		t.Errorf("the runs are %+v under revision %d, expected the frame at 10 s and the four from the key frame at 11 s, and not revision %d", rest.Runs, rest.Revision, whole.Revision)
	}
}

// BenchmarkSegment times what the ingest machine of one server does for 2 s at 1.4 Mbit/s, with the test's own copies.
func BenchmarkSegment(b *testing.B) {
	const payloadBytes = 44_000
	b.Run("store", func(b *testing.B) {
		region := newRegion(b)
		for b.Loop() {
			region.runFor(rewindwire.SlotDuration/time.Duration(len(region.servers)), payloadBytes)
		}
	})
	b.Run("load", func(b *testing.B) {
		region := newRegion(b)
		region.runFor(8*time.Minute, payloadBytes) // This exceeds what stays in memory.
		for index := 0; b.Loop(); index++ {
			region.loadPiece(10*time.Second + rewindwire.Slot(index%230).GetStart())
		}
	})
}
