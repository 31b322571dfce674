// Package recordingtest runs one region's stores and spools on a virtual clock, over a lossy network
// and disks that drop unsynced writes. It is for tests only.
package recordingtest

import (
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/spool"
	"example.com/meshrelay/internal/recording/store"
	"example.com/meshrelay/internal/testbed/testutil"
)

const siblingDelay = 500 * time.Microsecond

// Region is a set of servers and speakers. Tests set its exported fields between calls of RunFor.
type Region struct {
	testutil.Scheduler[clock.Instant]
	Random     *rand.Rand
	Deployment *deployment.Deployment
	// Meeting is the meeting of the hosts that start from now on.
	Meeting  string
	phase    control.Phase
	Servers  []*Server
	Speakers []*Speaker
	// LossShare of the messages are lost, and a tenth as many duplicated. Each is delayed by up to Jitter.
	LossShare float64
	Jitter    time.Duration
	// Saved is every chunk that a speaker has reported as saved. OnSaved, if set, sees each report.
	Saved   ranges.Set
	OnSaved func(saved ranges.Range)
}

// Server is a host that runs a store.
type Server struct {
	Host
	Store *store.Store
	index int
}

// Speaker is a host that runs a spool.
type Speaker struct {
	Host
	Spool *spool.Spool
	ID    media.SpeakerID
	// Epoch is new at every start.
	Epoch media.Epoch
	// UplinkBytesPerSecond limits what the speaker sends, with an unbounded queue. 0 is no limit.
	UplinkBytesPerSecond int
	// Delay is the one-way delay to the servers.
	Delay time.Duration
	// IsLiveWaiting is the result of spool.Config.IsLiveWaiting.
	IsLiveWaiting bool
	// MaxQueueDelay is the longest wait in the uplink's queue so far.
	MaxQueueDelay time.Duration

	counters       [media.RecordedKindCount]uint32
	uplinkFreeTime clock.Instant
}

// NewRegion starts serverCount servers and speakerCount speakers with empty disks.
func NewRegion(seed uint64, serverCount, speakerCount int) *Region {
	region := &Region{
		Scheduler: testutil.Scheduler[clock.Instant]{Now: clock.Instant(time.Hour)}, Random: rand.New(rand.NewPCG(seed, 1)), Meeting: "all-hands",
		phase:      control.Live,
		Deployment: &deployment.Deployment{Regions: []deployment.Region{{Name: "europe"}}},
	}
	for index := range serverCount {
		region.Deployment.Regions[0].Servers = append(region.Deployment.Regions[0].Servers, deployment.Server{Name: fmt.Sprintf("europe-%d", index+1)})
		region.Servers = append(region.Servers, &Server{Host: region.newHost(), index: index})
	}
	for _, server := range region.Servers {
		server.StartProcess()
	}
	for index := range speakerCount {
		region.Speakers = append(region.Speakers, &Speaker{Host: region.newHost(), ID: media.SpeakerID(index + 1), Delay: 15 * time.Millisecond})
		region.Speakers[index].StartProcess()
	}
	return region
}

// SetPhase sets the meeting's phase on every server. It starts as live.
func (region *Region) SetPhase(phase control.Phase) {
	region.phase = phase
	for _, server := range region.Servers {
		server.Store.NotePhase(phase)
	}
}

// GetDirectories returns the files of every server.
func (region *Region) GetDirectories() []fs.FS {
	var directories []fs.FS
	for _, server := range region.Servers {
		directories = append(directories, server.Disk.TakeSnapshot().GetFS())
	}
	return directories
}

// sendMessage runs receive on the receiver's current process, unless the network loses the message.
func (region *Region) sendMessage(sender, receiver *Host, delay time.Duration, message []byte, receive func(message []byte)) {
	if len(message) > recording.MaxMessageBytes {
		panic(fmt.Sprintf("message has %d bytes, expected at most %d", len(message), recording.MaxMessageBytes))
	}
	draw := region.Random.Float64()
	if sender.IsIsolated || receiver.IsIsolated || draw < region.LossShare {
		return
	}
	message = slices.Clone(message)
	deliver := func() { receive(message) }
	receiver.runAfter(delay+time.Duration(region.Random.Int64N(int64(region.Jitter)+1)), deliver)
	if draw > 1-region.LossShare/10 {
		receiver.runAfter(delay+region.Jitter, deliver)
	}
}

func (region *Region) newEnvironment(host *Host) node.Environment {
	return node.Environment{
		Disk: host, Random: region.Random, Logger: slog.New(slog.DiscardHandler),
		GetWallTime: func() time.Time { return time.Unix(1_800_000_000, int64(region.Now)) },
	}
}

// StartProcess starts the server's store on the disk as it is.
func (server *Server) StartProcess() {
	region := server.region
	server.startMachine(func() timedMachine {
		server.Store = store.New(region.Now, region.newEnvironment(&server.Host), store.Config{
			Deployment: region.Deployment, ID: deployment.ServerID{Index: uint8(server.index)}, Meeting: region.Meeting,
			SendToSibling: func(_ clock.Instant, index int, message []byte) {
				sibling := region.Servers[index]
				region.sendMessage(&server.Host, &sibling.Host, siblingDelay, message, func(message []byte) {
					sibling.Store.HandleSiblingMessage(region.Now, server.index, message)
				})
			},
		})
		server.Store.NotePhase(region.phase)
		return server.Store
	})
}

// StartProcess starts the speaker's spool on the disk as it is, with a new epoch.
func (speaker *Speaker) StartProcess() {
	region := speaker.region
	speaker.Epoch, speaker.counters = media.NewEpoch(speaker.Epoch.GetGeneration()+1, region.Random.Uint32()), [media.RecordedKindCount]uint32{}
	speaker.startMachine(func() timedMachine {
		speaker.Spool = spool.New(region.Now, region.newEnvironment(&speaker.Host), spool.Config{
			Meeting: region.Meeting, Speaker: speaker.ID, ServerCount: len(region.Servers), Send: speaker.sendToServer,
			IsLiveWaiting: func() bool { return speaker.IsLiveWaiting },
			NoteChunksSaved: func(_ clock.Instant, stream media.StreamID, firstCounter, endCounter uint32) {
				saved := ranges.Range{Stream: stream, First: firstCounter, End: endCounter}
				region.Saved.AddRange(saved)
				if region.OnSaved != nil {
					region.OnSaved(saved)
				}
			},
		})
		return speaker.Spool
	})
}

// getUplinkDelay queues a message of sizeBytes, and returns the time until it reaches a server.
func (speaker *Speaker) getUplinkDelay(sizeBytes int) time.Duration {
	if speaker.UplinkBytesPerSecond == 0 {
		return speaker.Delay
	}
	now := speaker.region.Now
	speaker.uplinkFreeTime = max(speaker.uplinkFreeTime, now).Add(time.Duration(sizeBytes) * time.Second / time.Duration(speaker.UplinkBytesPerSecond))
	speaker.MaxQueueDelay = max(speaker.MaxQueueDelay, speaker.uplinkFreeTime.Sub(now))
	return speaker.Delay + speaker.uplinkFreeTime.Sub(now)
}

func (speaker *Speaker) sendToServer(_ clock.Instant, index int, message []byte) {
	region, server, current := speaker.region, speaker.region.Servers[index], speaker.Spool
	region.sendMessage(&speaker.Host, &server.Host, speaker.getUplinkDelay(len(message)), message, func(message []byte) {
		// A reply belongs to its session, so it never reaches a later process of the speaker.
		if reply := server.Store.HandleSpeakerMessage(region.Now, speaker.ID, message); reply != nil && speaker.Spool == current {
			region.sendMessage(&server.Host, &speaker.Host, speaker.Delay, reply, func(reply []byte) { current.HandleMessage(region.Now, index, reply) })
		}
	})
}

// PublishChunk numbers body, adds it to the spool and sends it to the first two servers, also if they are
// down. It returns false if the speaker is killed or paused.
func (speaker *Speaker) PublishChunk(kind media.Kind, body []byte) (chunk media.Chunk, isPublished bool) {
	region := speaker.region
	if !speaker.isRunning || speaker.isPaused {
		return media.Chunk{}, false
	}
	chunk = media.Chunk{Stream: media.StreamID{Epoch: speaker.Epoch, Speaker: speaker.ID, Kind: kind}, Counter: speaker.counters[kind], Body: body}
	speaker.counters[kind]++
	speaker.CallMachine(func() { speaker.Spool.AddChunk(region.Now, chunk, region.Now) })
	for _, server := range region.Servers[:min(2, len(region.Servers))] {
		region.sendMessage(&speaker.Host, &server.Host, speaker.getUplinkDelay(len(body)), body, func([]byte) { server.Store.AddChunk(region.Now, chunk) })
	}
	return chunk, true
}
