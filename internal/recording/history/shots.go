package history

import (
	"cmp"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

// maxAnchorError is by how much the end of a turn can pass the start of the next, since each is on its own speaker's timestamps.
const maxAnchorError = 25 * time.Millisecond

// maxGuestNoteDelay bounds the time from the key frame at which a guest's picture starts to the first note that counts that guest.
const maxGuestNoteDelay = 2 * time.Second

// Shot is a part of the programme, from Start up to End, whose picture is Stream.
type Shot struct {
	Stream     media.StreamID
	Start, End time.Duration
}

// audienceStep is an audienceSample in programme time.
type audienceStep struct {
	start time.Duration
	// guestCount is the part of attendeeCount that is of the preferred region, at a server of its fallback region.
	attendeeCount, guestCount int
}

// view is the picture of one observer. advanceTo consumes its shots and steps, which are sorted.
type view struct {
	region int
	shots  []Shot
	steps  []audienceStep
	// audience is the last consumed step.
	audience audienceStep
}

// advanceTo reports whether the observer had a picture at programmeTime, which is then that of shots[0].
func (view *view) advanceTo(programmeTime time.Duration) bool {
	for len(view.shots) > 0 && view.shots[0].End <= programmeTime {
		view.shots = view.shots[1:]
	}
	for ; len(view.steps) > 0 && view.steps[0].start <= programmeTime; view.steps = view.steps[1:] {
		view.audience = view.steps[0]
	}
	return len(view.shots) > 0 && view.shots[0].Start <= programmeTime
}

// buildShots takes, at each time, the picture of the servers of preferredRegion and of those that served its attendees. If they
// had none, it takes that of the first region among observers that had one.
func (timeline *Timeline) buildShots(observers []*observer, preferredRegion int) {
	hasMainVideo := make(map[Source]bool)
	for _, author := range observers {
		author.turns.AddSet(timeline.findVersion1Turns(author))
		for _, part := range author.turns {
			hasMainVideo[GetSource(part.Stream)] = hasMainVideo[GetSource(part.Stream)] || part.Stream.Kind == media.MainVideo
		}
	}
	var views, showing []*view
	var boundaries []time.Duration
	for _, author := range observers {
		added := timeline.newView(author, hasMainVideo, preferredRegion)
		views = append(views, added)
		for _, shot := range added.shots {
			boundaries = append(boundaries, shot.Start, shot.End)
		}
		for _, step := range added.steps {
			boundaries = append(boundaries, step.start)
		}
	}
	slices.Sort(boundaries)
	for boundaries = slices.Compact(boundaries); len(boundaries) > 1; boundaries = boundaries[1:] {
		showing = showing[:0]
		for _, candidate := range views {
			if candidate.advanceTo(boundaries[0]) {
				showing = append(showing, candidate)
			}
		}
		if len(showing) > 0 {
			timeline.appendShot(Shot{Stream: selectStream(listVotes(showing, preferredRegion)), Start: boundaries[0], End: boundaries[1]})
		}
	}
}

// vote is the picture of one server, and the number of attendees that count for it.
type vote struct {
	stream        media.StreamID
	attendeeCount int
}

// listVotes returns the votes of those of showing, which is not empty, that decide the picture.
func listVotes(showing []*view, preferredRegion int) (votes []vote) {
	region := showing[0].region
	if slices.ContainsFunc(showing, func(candidate *view) bool { return candidate.audience.guestCount > 0 }) {
		region = preferredRegion
	}
	for _, candidate := range showing {
		if candidate.region == region {
			votes = append(votes, vote{candidate.shots[0].Stream, candidate.audience.attendeeCount})
		} else if candidate.audience.guestCount > 0 {
			votes = append(votes, vote{candidate.shots[0].Stream, candidate.audience.guestCount})
		}
	}
	return votes
}

// selectStream returns the picture that the most attendees got. Among equals it is that of the most servers, and then the first.
func selectStream(votes []vote) (selected media.StreamID) {
	var mostAttendees, mostServers int
	for _, candidate := range votes {
		var attendeeCount, serverCount int
		for _, other := range votes {
			if other.stream == candidate.stream {
				attendeeCount, serverCount = attendeeCount+other.attendeeCount, serverCount+1
			}
		}
		if cmp.Or(cmp.Compare(attendeeCount, mostAttendees), cmp.Compare(serverCount, mostServers)) > 0 {
			selected, mostAttendees, mostServers = candidate.stream, attendeeCount, serverCount
		}
	}
	return selected
}

func (timeline *Timeline) appendShot(shot Shot) {
	if count := len(timeline.Shots); count > 0 && timeline.Shots[count-1].Stream == shot.Stream && timeline.Shots[count-1].End == shot.Start {
		timeline.Shots[count-1].End = shot.End
	} else {
		timeline.Shots = append(timeline.Shots, shot)
	}
}

// newView returns the picture of author. A thumbnail counts only for a source without main video.
func (timeline *Timeline) newView(author *observer, hasMainVideo map[Source]bool, preferredRegion int) *view {
	result := &view{region: author.region}
	var turns []Shot
	for _, part := range author.turns {
		source := GetSource(part.Stream)
		if timeline.common[source] != nil && (part.Stream.Kind == media.MainVideo || !hasMainVideo[source]) {
			turns = append(turns, timeline.newShot(part))
		}
	}
	slices.SortStableFunc(turns, func(left, right Shot) int { return cmp.Compare(left.Start, right.Start) })
	// A distant speaker's key frame is older than the last frames of the picture that it replaces, or than all of a short turn.
	for _, turn := range turns {
		if count := len(result.shots); count > 0 {
			previous := &result.shots[count-1]
			if turn.End+maxAnchorError <= previous.End {
				continue
			}
			previous.End = min(previous.End, turn.Start)
		}
		result.shots = append(result.shots, turn)
	}
	for _, sample := range author.audience {
		if timeline.common[GetSource(sample.stream)] != nil {
			result.steps = append(result.steps, audienceStep{
				start: timeline.GetProgrammeTime(sample.stream, sample.timestamp), attendeeCount: sample.attendeeCount, guestCount: sample.guestCounts[preferredRegion],
			})
		}
	}
	slices.SortFunc(result.steps, func(left, right audienceStep) int {
		return cmp.Or(cmp.Compare(left.start, right.start), cmp.Compare(right.attendeeCount, left.attendeeCount), cmp.Compare(right.guestCount, left.guestCount))
	})
	var arrival audienceStep
	for index, step := range slices.Backward(result.steps) {
		if step.guestCount > 0 {
			arrival = step
		} else if arrival.start-step.start <= maxGuestNoteDelay {
			result.steps[index].guestCount = arrival.guestCount
		}
	}
	return result
}
