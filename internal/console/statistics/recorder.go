package statistics

import (
	"crypto/rand"
	"slices"
	"sync"

	"example.com/meshrelay/internal/cell"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/stripe"
)

const (
	// WindowSeconds is the interval of the live figures, and the window of the cap.
	WindowSeconds = 5
	// An hour has steps of 16 s in a server's timeline, and of 32 s in a site's.
	maxTotalBucketCount = 360
	maxSiteBucketCount  = 120
	// maxAttendeeCount bounds one Part above the largest audience of a whole deployment.
	maxAttendeeCount = 250_000
)

// Sample is a server's state at one second.
type Sample struct {
	// Second is a Unix time.
	Second    int64
	Cells     []cell.Statistics
	Attendees []cell.Attendee
	// IsLive is true while attendees receive the programme. Only such samples enter the Part.
	IsLive    bool
	Recording recording.Health
}

// Window is the last WindowSeconds of one scope.
type Window struct {
	Counts Counts `json:"counts"`
	// AttendeeCounts is the present audience by cell.Sharing.
	AttendeeCounts [cell.SharingCount]int `json:"attendee_counts"`
}

// Add adds other to window.
func (window *Window) Add(other Window) {
	window.Counts.Add(other.Counts)
	for index, count := range other.AttendeeCounts {
		window.AttendeeCounts[index] += count
	}
}

// GetAttendeeCount returns the present audience.
func (window *Window) GetAttendeeCount() (total int) {
	for _, count := range window.AttendeeCounts {
		total += count
	}
	return total
}

// Windows holds a server's or a region's Window, and that of each of its sites.
type Windows struct {
	Total Window            `json:"total"`
	Sites map[string]Window `json:"sites"`
}

// Add adds other to windows.
func (windows *Windows) Add(other Windows) {
	windows.Total.Add(other.Total)
	for name, window := range other.Sites {
		windows.addSite(name, window)
	}
}

func (windows *Windows) addSite(name string, window Window) {
	if windows.Sites == nil {
		windows.Sites = map[string]Window{}
	}
	window.Add(windows.Sites[name])
	windows.Sites[name] = window
}

type attendeeKey struct{ subject, site string }

// Recorder accumulates the samples of one run of one server. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	part  Part
	// previous holds the cumulative counters of the last sample, and recent the growth in each of the last samples.
	previous        Windows
	recent          []Windows
	attendeeIndexes map[attendeeKey]int
}

// NewRecorder returns the recorder of a new run. The cells' counters must start at 0.
func NewRecorder(period Period, region, server string) *Recorder {
	return &Recorder{attendeeIndexes: map[attendeeKey]int{}, part: Part{
		Header: Header{Version: FormatVersion, PartID: PartID{Period: period, Server: server, Run: rand.Text()}, Region: region},
		Body:   Body{Sites: map[string]Timeline{}, RecordingFaultSeconds: map[string]uint64{}},
	}}
}

// sumCells returns the cumulative counters, and the present audience as one second of presence.
func sumCells(cells []cell.Statistics) (sum Windows) {
	for _, shard := range cells {
		for _, site := range shard.Sites {
			window := Window{AttendeeCounts: site.AttendeeCounts, Counts: Counts{
				DeliveredBytes: site.DeliveredBytes, AudioDueChunks: site.AudioDueCount, AudioOnTimeChunks: site.AudioOnTimeCount,
				VideoDueChunks: site.VideoDueCount, VideoOnTimeChunks: site.VideoOnTimeCount,
			}}
			window.Counts[AttendeeSeconds] = uint64(window.GetAttendeeCount())
			window.Counts[ReducedSeconds] = uint64(window.GetAttendeeCount() - site.LevelCounts[stripe.FullLevel])
			sum.Total.Add(window)
			window.Counts[EgressBytes], window.Counts[Refusals] = site.EgressBytes, site.Refusals
			sum.addSite(site.Name, window)
		}
		sum.Total.Counts.Add(Counts{EgressBytes: shard.EgressBytes, Refusals: shard.Refusals})
	}
	return sum
}

func getGrowth(current, previous Window) Window {
	previous.Counts[AttendeeSeconds], previous.Counts[ReducedSeconds] = 0, 0
	current.Counts = current.Counts.getGrowthSince(previous.Counts)
	return current
}

// AddSample takes the sample of a new second.
func (recorder *Recorder) AddSample(sample Sample) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	current := sumCells(sample.Cells)
	growth := Windows{Total: getGrowth(current.Total, recorder.previous.Total)}
	for name, window := range current.Sites {
		growth.addSite(name, getGrowth(window, recorder.previous.Sites[name]))
	}
	recorder.previous, recorder.recent = current, append(recorder.recent, growth)
	recorder.recent = slices.Delete(recorder.recent, 0, max(len(recorder.recent)-WindowSeconds, 0))

	hasFault := sample.Recording == recording.DiskSlow || sample.Recording == recording.DiskFailing
	// Egress alone answers probes and refused handshakes, which are no part of a meeting.
	hasAudience := growth.Total.Counts != Counts{EgressBytes: growth.Total.Counts[EgressBytes]}
	if !sample.IsLive || !hasAudience && !hasFault {
		return
	}
	part := &recorder.part
	if part.Sequence++; part.Sequence == 1 || sample.Second < part.FirstSecond {
		part.FirstSecond = sample.Second
	}
	part.LastSecond = max(part.LastSecond, sample.Second)
	part.Total.addCounts(sample.Second, growth.Total.Counts, maxTotalBucketCount)
	for name, window := range growth.Sites {
		if timeline := part.Sites[name]; window.Counts != (Counts{}) {
			timeline.addCounts(sample.Second, window.Counts, maxSiteBucketCount)
			part.Sites[name] = timeline
		}
	}
	if hasFault {
		part.RecordingFaultSeconds[sample.Recording.String()]++
	}
	for _, attendee := range sample.Attendees {
		recorder.addPresence(attendee)
	}
}

func (recorder *Recorder) addPresence(attendee cell.Attendee) {
	part, key := &recorder.part, attendeeKey{attendee.Subject, attendee.Site}
	index, isKnown := recorder.attendeeIndexes[key]
	if !isKnown {
		if index = len(part.Attendees); index == maxAttendeeCount {
			part.IsTruncated = true
			return
		}
		recorder.attendeeIndexes[key] = index
		part.Attendees = append(part.Attendees, AttendeeRecord{Subject: attendee.Subject, Name: attendee.Name, Site: attendee.Site})
	}
	part.Attendees[index].Seconds[attendee.Sharing]++
	if attendee.IsSupplying {
		part.Attendees[index].SupplyingSeconds++
	}
}

// GetWindows returns the last WindowSeconds.
func (recorder *Recorder) GetWindows() (sum Windows) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	for index, growth := range recorder.recent {
		selectFields := func(window Window) Window {
			if index < len(recorder.recent)-1 {
				return Window{Counts: window.Counts}
			}
			return window
		}
		sum.Total.Add(selectFields(growth.Total))
		for name, window := range growth.Sites {
			sum.addSite(name, selectFields(window))
		}
	}
	return sum
}

// GetHeader describes the current Part. Its Sequence is 0 while the Part is empty.
func (recorder *Recorder) GetHeader() Header {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return recorder.part.Header
}

// GetPart returns a copy of the current Part.
func (recorder *Recorder) GetPart(projection Projection) *Part {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return recorder.part.applyProjection(projection)
}
