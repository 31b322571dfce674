package statistics

import (
	"cmp"
	"crypto/rand"
	"reflect"
	"slices"
	"sync"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/owed"
)

const (
	// WindowSeconds is the interval of the live figures, and the window of the cap.
	WindowSeconds = 5
	// An hour has steps of 16 s in a server's timeline, and of 32 s in a site's.
	maxTotalBucketCount = 360
	maxSiteBucketCount  = 120
	// maxAttendeeCount bounds one Part above the largest audience of a whole deployment.
	maxAttendeeCount = 250_000
	// pageStartSeconds is how long a page of a live meeting may be open without playing before it misses what is owed.
	pageStartSeconds = 5
)

// Sample is a server's state at one second.
type Sample struct {
	// Second is a Unix time. Tick is the same second on a monotonic clock, and increases with each sample.
	Second, Tick int64
	Cells        []cell.Statistics
	// Attendees are those of the cells. Pages are the open attendee pages, whether they play or wait.
	Attendees, Pages []cell.Attendee
	// IsLive is true while attendees receive the programme. Only such samples enter the Part.
	IsLive    bool
	Recording recording.Health
}

// Window is the last WindowSeconds of one scope.
type Window struct {
	Counts Counts `json:"counts"`
	// People is the present audience. Only a site has it.
	People People `json:"people,omitempty"`
}

// Add adds other to window.
func (window *Window) Add(other Window) {
	window.Counts.Add(other.Counts)
	window.People = append(window.People, other.People...)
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
	sum := windows.Sites[name]
	sum.Add(window)
	windows.Sites[name] = sum
}

// GetPeople returns the present audience of all sites.
func (windows *Windows) GetPeople() (people People) {
	for _, window := range windows.Sites {
		people = append(people, window.People...)
	}
	return people
}

type attendeeKey struct{ subject, site string }

// Recorder accumulates the samples of one run of one server. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	part  Part
	// previous holds the cumulative counters of the last sample, and recent the growth in each of the last samples.
	previous        Windows
	previousOwed    owed.Counts
	devices         deviceMeter
	recent          []Windows
	attendeeIndexes map[attendeeKey]int
	// unservedSeconds is, by subject, how long a page has been open in the live meeting without playing.
	unservedSeconds map[string]int
	// tickOrigin is the Unix time of tick 0, or 0. It is fixed at the first live sample, so that a step of the
	// calendar clock counts no second twice.
	tickOrigin int64
	erasures   control.Erasures
}

// NewRecorder returns the recorder of a new run in a deployment of regions. The cells' counters must start at 0.
func NewRecorder(period Period, regions []string, region, server string) *Recorder {
	return &Recorder{attendeeIndexes: map[attendeeKey]int{}, devices: deviceMeter{}, part: Part{
		Header: Header{Version: FormatVersion, PartID: PartID{Period: period, Server: server, Run: rand.Text()}, Region: region},
		Body:   Body{Sites: map[string]Timeline{}, RecordingFaultSeconds: map[string]uint64{}, Regions: regions},
	}}
}

// NewGuestRecorder returns the recorder of the same server for the attendees of region, whose fallback region is the server's.
func (recorder *Recorder) NewGuestRecorder(region string) *Recorder {
	host := recorder.GetPart(Projection{})
	guest := NewRecorder(host.Period, host.Regions, region, host.Server)
	guest.part.HostRegion = host.Region
	return guest
}

// sumCells returns the cumulative counters.
func sumCells(cells []cell.Statistics) (sum Windows) {
	for _, shard := range cells {
		for _, site := range shard.Sites {
			counts := convertPlayout(site.Playout)
			counts.Add(convertSent(site.Sent))
			counts[DeliveredBytes] = site.DeliveredBytes
			sum.Total.Counts.Add(counts)
			counts[EgressBytes], counts[Refusals] = site.EgressBytes, site.Refusals
			sum.addSite(site.Name, Window{Counts: counts})
		}
		sum.Total.Counts.Add(Counts{EgressBytes: shard.EgressBytes, Refusals: shard.Refusals})
	}
	return sum
}

// takeGrowth returns the growth of the cells' counters since the last call.
func (recorder *Recorder) takeGrowth(cells []cell.Statistics) Windows {
	current := sumCells(cells)
	growth := Windows{Total: Window{Counts: current.Total.Counts.getGrowthSince(recorder.previous.Total.Counts)}}
	for name, window := range current.Sites {
		growth.addSite(name, Window{Counts: window.Counts.getGrowthSince(recorder.previous.Sites[name].Counts)})
	}
	recorder.previous = current
	return growth
}

// mergeDevices returns one entry for each person in each site, with the lowest cell.Sharing of their devices, and the
// pages of those people who play nothing on this server.
func mergeDevices(sample *Sample) (people, unserved []cell.Attendee) {
	indexes, isListed := make(map[attendeeKey]int, len(sample.Attendees)), make(map[string]bool, len(sample.Attendees))
	for _, device := range sample.Attendees {
		key := attendeeKey{device.Subject, device.Site}
		index, isKnown := indexes[key]
		if !isKnown {
			indexes[key], isListed[device.Subject], people = len(people), true, append(people, device)
			continue
		}
		person := &people[index]
		person.Sharing, person.IsSupplying = min(person.Sharing, device.Sharing), person.IsSupplying || device.IsSupplying
	}
	for _, page := range sample.Pages {
		if !isListed[page.Subject] {
			isListed[page.Subject], unserved = true, append(unserved, page)
		}
	}
	return append(people, unserved...), unserved
}

// addUnservedPages adds to growth and sessions what the pages that no cell feeds have missed.
func (recorder *Recorder) addUnservedPages(sample *Sample, pages []cell.Attendee, growth *Windows, sessions map[attendeeKey]Session) {
	var missed owed.Counts
	if len(sample.Cells) > 0 {
		total := sample.Cells[0].OwedToEach
		missed, recorder.previousOwed = total.GetGrowthSince(recorder.previousOwed), total
	}
	previous := recorder.unservedSeconds
	recorder.unservedSeconds = map[string]int{}
	if !sample.IsLive {
		return
	}
	for _, page := range pages {
		recorder.unservedSeconds[page.Subject] = previous[page.Subject] + 1
		if previous[page.Subject] >= pageStartSeconds {
			growth.Total.Counts.Add(convertSent(missed))
			growth.addSite(page.Site, Window{Counts: convertSent(missed)})
			sessions[attendeeKey{page.Subject, page.Site}] = newSession(missed)
		}
	}
}

// AddSample takes the sample of a new second.
func (recorder *Recorder) AddSample(sample Sample) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	growth := recorder.takeGrowth(sample.Cells)
	people, unserved := mergeDevices(&sample)
	sessions := recorder.devices.takeGrowth(sample.Tick, sample.Attendees)
	recorder.addUnservedPages(&sample, unserved, &growth, sessions)
	for _, person := range people {
		growth.addSite(person.Site, Window{Counts: Counts{AttendeeSeconds: 1}, People: People{}.appendPerson(person.Subject, person.Sharing)})
	}
	growth.Total.Counts[AttendeeSeconds] = uint64(len(people))
	recorder.recent = append(recorder.recent, growth)
	recorder.recent = slices.Delete(recorder.recent, 0, max(len(recorder.recent)-WindowSeconds, 0))
	if sample.IsLive {
		recorder.addLiveSample(&sample, &growth, people, sessions)
	} else if part := &recorder.part; len(part.LiveSpans) > 0 && !part.HasEnded {
		part.HasEnded = true
		part.Sequence++
	}
}

func (recorder *Recorder) addLiveSample(sample *Sample, growth *Windows, people []cell.Attendee, sessions map[attendeeKey]Session) {
	part := &recorder.part
	if recorder.tickOrigin == 0 {
		// A Part without samples shows that this region had no audience, and has not lost its figures.
		recorder.tickOrigin = sample.Second - sample.Tick
		part.Sequence++
	}
	second := recorder.tickOrigin + sample.Tick
	part.LiveSpans, part.HasEnded = appendSecond(part.LiveSpans, second), false
	hasFault := sample.Recording == recording.DiskSlow || sample.Recording == recording.DiskFailing
	// Egress alone answers probes and refused handshakes, which are no part of a meeting.
	hasAudience := growth.Total.Counts != Counts{EgressBytes: growth.Total.Counts[EgressBytes]}
	if !hasAudience && !hasFault {
		return
	}
	if !part.hasSamples() {
		part.FirstSecond = second
	}
	part.Sequence++
	part.LastSecond = second
	part.Total.addCounts(second, growth.Total.Counts, maxTotalBucketCount)
	for name, window := range growth.Sites {
		if timeline := part.Sites[name]; window.Counts != (Counts{}) {
			timeline.addCounts(second, window.Counts, maxSiteBucketCount)
			part.Sites[name] = timeline
		}
	}
	if hasFault {
		part.RecordingFaultSeconds[sample.Recording.String()]++
	}
	for _, person := range people {
		recorder.addPresence(person, second-part.FirstSecond, sessions[attendeeKey{person.Subject, person.Site}])
	}
}

func (recorder *Recorder) addPresence(attendee cell.Attendee, second int64, played Session) {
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
	record := &part.Attendees[index]
	record.Spans = appendSecond(record.Spans, second)
	record.Seconds[attendee.Sharing]++
	record.Session.appendSession(played)
	record.PublicIP = cmp.Or(attendee.PublicIP, record.PublicIP)
	if attendee.IsSupplying {
		record.SupplyingSeconds++
	}
}

// SetActions replaces the Part's Actions. It takes ownership of actions.
func (recorder *Recorder) SetActions(actions Actions) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	actions.RedactSubjects(recorder.erasures)
	if len(actions.Log) > 0 && !reflect.DeepEqual(actions, recorder.part.Actions) {
		recorder.part.Actions = actions
		recorder.part.Sequence++
	}
}

// GetWindows returns the last WindowSeconds.
func (recorder *Recorder) GetWindows() (sum Windows) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	for index, growth := range recorder.recent {
		sum.Total.Add(growth.Total)
		for name, window := range growth.Sites {
			if index < len(recorder.recent)-1 {
				window.People = nil
			}
			sum.addSite(name, window)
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
	recorder.part.redact(recorder.erasures)
	return recorder.part.applyProjection(projection)
}
