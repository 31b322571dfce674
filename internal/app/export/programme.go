package export

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
)

const (
	// voiceWindow is the unit of time in which the programme's single voice is chosen.
	voiceWindow = 200 * time.Millisecond
	// voiceBias is how much more energy, 6 dB, another voice needs to replace the current one.
	voiceBias = 4
	// lookahead exceeds the time between two key frames.
	lookahead = 2500 * time.Millisecond
	// maxHoldDuration is the longest wait for a picture that resumes or starts, before another takes its place.
	maxHoldDuration = time.Second
	// minStillInterval is the shortest time between two frames of a still picture.
	minStillInterval = 500 * time.Millisecond
)

// selectVoice returns the packets of the loudest of the speakers' files in each voiceWindow, and for each window their
// source or the zero value. Opus packets cannot be mixed without decoding them.
func selectVoice(files []FileSelection, duration time.Duration) (track Track, loudest []history.Source) {
	var voices []Track
	for _, file := range files {
		if !file.IsThumbnail && file.Language == media.OriginalLanguage {
			voices = append(voices, slices.Clone(file.Audio))
		}
	}
	current := -1
	for windowEnd := voiceWindow; windowEnd <= duration+voiceWindow; windowEnd += voiceWindow {
		var best Track
		bestEnergy, previous := 0.0, current
		for index := range voices {
			packets, energy := voices[index].takeWindow(windowEnd)
			if index == previous {
				energy *= voiceBias
			}
			if energy > bestEnergy {
				best, bestEnergy, current = packets, energy, index
			}
		}
		track, loudest = append(track, best...), append(loudest, history.Source{})
		if len(best) > 0 {
			loudest[len(loudest)-1] = history.GetSource(best[0].Stream)
		}
	}
	return track, loudest
}

// takeWindow removes the packets before end from an audio track, and returns them with their energy.
func (track *Track) takeWindow(end time.Duration) (taken Track, energy float64) {
	for len(*track) > 0 {
		clip, count := &(*track)[0], 0
		for ; count < len(clip.Frames) && clip.Frames[count].GetTime() < end; count++ {
			energy += math.Pow(10, -float64(clip.Frames[count].level)/10) * clip.Frames[count].getDuration().Seconds()
		}
		if count > 0 {
			taken, clip.Frames = append(taken, Clip{Stream: clip.Stream, Frames: clip.Frames[:count]}), clip.Frames[count:]
		}
		if len(clip.Frames) > 0 {
			break
		}
		*track = (*track)[1:]
	}
	return taken, energy
}

// picture is a video stream that the programme can show.
type picture struct {
	*indexedStream
	// spans has the times in which the stream is decodable and not frozen, in milliseconds.
	spans ranges.Set
}

// newPicture returns the picture of stream, which belongs to source.
func newPicture(stream *indexedStream, source *indexedSource) *picture {
	result, isDecodable := &picture{indexedStream: stream}, false
	for index, next := range stream.frames {
		span := ranges.Range{First: next.milliseconds, End: next.milliseconds + 1}
		isDecodable = isDecodable && stream.isContinuation(index)
		if isDecodable && next.GetTime()-stream.frames[index-1].GetTime() <= history.MaxStillDuration {
			// The last frame of a still picture lasts as long as the one before it, while its source stays on air.
			span.First = stream.frames[index-1].milliseconds
			if interval := next.milliseconds - span.First; interval >= uint32(minStillInterval.Milliseconds()) {
				span.End = source.findLastMilliseconds(span.End+interval) + 1
			}
		}
		isDecodable = isDecodable || next.IsKey
		if isDecodable {
			result.spans.AddRange(span)
		}
	}
	return result
}

func convertToMilliseconds(start, end time.Duration) ranges.Range {
	return ranges.Range{First: uint32(max(start, 0).Milliseconds()), End: uint32(end.Milliseconds())}
}

func (picture *picture) iterateSpans(start, end time.Duration) iter.Seq[ranges.Range] {
	return picture.spans.IterateOverlaps(convertToMilliseconds(start, end))
}

// isDecodable reports whether the stream has a picture at any time from start up to end.
func (picture *picture) isDecodable(start, end time.Duration) bool {
	for range picture.iterateSpans(start, end) {
		return true
	}
	return false
}

// cut is a key frame, at which the programme can change its picture.
type cut struct {
	picture *picture
	index   int
	time    time.Duration
}

// listCuts returns the key frames from start up to end.
func (picture *picture) listCuts(start, end time.Duration) (cuts []cut) {
	first := picture.findFrame(start)
	for offset, frame := range picture.frames[first:picture.findFrame(end)] {
		if frame.IsKey {
			cuts = append(cuts, cut{picture: picture, index: first + offset, time: frame.GetTime()})
		}
	}
	return cuts
}

// newShot converts span, which is in milliseconds.
func (picture *picture) newShot(span ranges.Range) history.Shot {
	return history.Shot{Stream: picture.id, Start: time.Duration(span.First) * time.Millisecond, End: time.Duration(span.End) * time.Millisecond}
}

// coversShot reports whether the stream is decodable within part, and at each original frame that thumbnail has there.
func (picture *picture) coversShot(thumbnail *picture, part history.Shot) bool {
	const maxLayerOffset = 100 * time.Millisecond
	return picture.isDecodable(part.Start-maxLayerOffset, part.End+maxLayerOffset) &&
		!slices.ContainsFunc(thumbnail.frames[thumbnail.findFrame(part.Start):thumbnail.findFrame(part.End)], func(frame Frame) bool {
			return frame.repeat == media.Original && !picture.isDecodable(frame.GetTime()-maxLayerOffset, frame.GetTime()+maxLayerOffset)
		})
}

// findFallbackShots returns the decodable parts of thumbnail in those gaps of mainVideo within part that exceed
// history.MaxStillDuration. Main video that is decodable for less than maxHoldDuration does not end a gap, but stays if the thumbnail has no more.
func findFallbackShots(part history.Shot, mainVideo, thumbnail *picture) (shots []history.Shot) {
	var whole, covered ranges.Set
	whole.AddRange(convertToMilliseconds(part.Start, part.End))
	for span := range mainVideo.iterateSpans(part.Start, part.End) {
		if decodable := mainVideo.newShot(span); decodable.End-decodable.Start >= maxHoldDuration {
			covered.AddRange(span)
		}
	}
	for _, missing := range whole.GetDifference(covered) {
		if gap := mainVideo.newShot(missing); gap.End-gap.Start > history.MaxStillDuration {
			for span := range thumbnail.iterateSpans(gap.Start, gap.End) {
				if fallback := thumbnail.newShot(span); len(thumbnail.listCuts(fallback.Start, fallback.End)) > 0 && !mainVideo.coversShot(thumbnail, fallback) {
					shots = append(shots, fallback)
				}
			}
		}
	}
	return shots
}

// shot is a history.Shot. With hasEntry, its first frame is a key frame.
type shot struct {
	history.Shot
	hasEntry bool
}

// pictureSelector decides at each key frame whether to cut to it.
type pictureSelector struct {
	// shots are the parts of the servers' shots that were on air and can be decoded.
	shots   []shot
	loudest []history.Source
	cuts    []cut
}

// selectPicture follows the servers' shots. Where they have none, as in an outage, or showed what a command elsewhere
// had taken off air, it keeps the current picture while that lasts, or takes that of the speaker who talks.
func selectPicture(sources []*indexedSource, shots []history.Shot, loudest []history.Source) (track Track, skippedCount int) {
	var candidates []cut
	pictures, thumbnails := make(map[media.StreamID]*picture), make(map[media.StreamID]*picture)
	for _, source := range sources {
		mainID := media.StreamID{Epoch: source.id.Epoch, Speaker: source.id.Speaker, Kind: media.MainVideo}
		preferred := newPicture(&source.streams[media.MainVideo], source)
		pictures[mainID], thumbnails[mainID] = preferred, newPicture(&source.streams[media.ThumbnailVideo], source)
		if len(preferred.frames) == 0 {
			preferred = thumbnails[mainID]
			pictures[preferred.id] = preferred
		}
		candidates = append(candidates, preferred.listCuts(0, math.MaxInt64)...)
	}
	selector := pictureSelector{loudest: loudest}
	for _, part := range shots {
		shown, thumbnail := pictures[part.Stream], thumbnails[part.Stream]
		if shown == nil {
			continue
		}
		if thumbnail != nil {
			for _, fallback := range findFallbackShots(part, shown, thumbnail) {
				selector.addShots(shown, part.Start, fallback.Start)
				selector.addShots(thumbnail, fallback.Start, fallback.End)
				candidates, part.Start = append(candidates, thumbnail.listCuts(fallback.Start, fallback.End)...), fallback.End
			}
		}
		selector.addShots(shown, part.Start, part.End)
	}
	slices.SortStableFunc(candidates, func(left, right cut) int { return cmp.Compare(left.time, right.time) })
	for _, candidate := range candidates {
		if selector.isCutNeeded(candidate) {
			selector.cuts = append(selector.cuts, candidate)
		}
	}
	for index, current := range selector.cuts {
		end := len(current.picture.frames)
		if index+1 < len(selector.cuts) {
			end = current.picture.findFrame(selector.cuts[index+1].time)
		}
		skippedCount += current.picture.addDecodableFrames(&track, current.index, end)
	}
	return track, skippedCount
}

// addShots appends the parts from start up to end in which shown is decodable.
func (selector *pictureSelector) addShots(shown *picture, start, end time.Duration) {
	if start >= end {
		return
	}
	for span := range shown.iterateSpans(start, end) {
		part := shown.newShot(span)
		first := shown.findFrame(part.Start)
		selector.shots = append(selector.shots, shot{Shot: part, hasEntry: first < shown.findFrame(part.End) && shown.frames[first].IsKey})
	}
}

// findShot returns the shot at programmeTime or else the next one, or nil.
func (selector *pictureSelector) findShot(programmeTime time.Duration) *shot {
	index := sort.Search(len(selector.shots), func(index int) bool { return selector.shots[index].End > programmeTime })
	if index == len(selector.shots) {
		return nil
	}
	return &selector.shots[index]
}

func (selector *pictureSelector) isCutNeeded(candidate cut) bool {
	now, shot := candidate.time, selector.findShot(candidate.time)
	isShotNear := shot != nil && shot.Start < now+maxHoldDuration
	if len(selector.cuts) == 0 {
		return !isShotNear || shot.Stream == candidate.picture.id || !shot.hasEntry
	}
	current := selector.cuts[len(selector.cuts)-1].picture
	isCurrentAlive := current.isDecodable(now, now+maxHoldDuration)
	switch {
	case candidate.picture == current, selector.isReplacing(current, candidate.picture, now):
		return false
	case candidate.index == 0 && selector.isReplacing(candidate.picture, current, now):
		return true
	case shot != nil && shot.Stream == candidate.picture.id && (shot.Start <= now || !isCurrentAlive):
		return true
	case shot != nil && shot.Start <= now && shot.Stream != current.id && history.GetSource(shot.Stream) == history.GetSource(current.id):
		// The speaker stays the picture until the next key frame of their other stream.
		return false
	case isCurrentAlive:
		// A still screen has no shot between its frames, and attendees went on seeing it.
		lastTime := current.frames[max(current.findFrame(now)-1, 0)].GetTime()
		lastShot := selector.findShot(lastTime)
		return !isShotNear && (lastShot == nil || lastShot.Start > lastTime) && selector.isTalking(candidate)
	case !current.isDecodable(now-maxHoldDuration, now):
		return true
	}
	// The current picture has just ended. Another that soon ends too, or is soon replaced, would only flash.
	isSoonReplaced := isShotNear && shot.hasEntry && shot.Start > now
	return !isSoonReplaced && candidate.picture.isDecodable(now+maxHoldDuration, now+lookahead)
}

// isReplacing reports whether later is a later epoch of earlier's speaker, whose shot starts within lookahead after programmeTime.
// The expansion of a skip moves that epoch's first key frame before its shot.
func (selector *pictureSelector) isReplacing(later, earlier *picture, programmeTime time.Duration) bool {
	return later.id.Speaker == earlier.id.Speaker && later.id.Epoch > earlier.id.Epoch && slices.ContainsFunc(selector.shots, func(next shot) bool {
		return next.Stream == later.id && next.Start > programmeTime && next.Start < programmeTime+lookahead
	})
}

// isTalking reports whether the candidate's source is the programme's voice for most of the time that follows it.
func (selector *pictureSelector) isTalking(candidate cut) bool {
	const windowCount = int(lookahead / voiceWindow)
	windows := selector.loudest[min(int(candidate.time/voiceWindow), len(selector.loudest)):]
	ownCount := 0
	for _, source := range windows[:min(windowCount, len(windows))] {
		if source == history.GetSource(candidate.picture.id) {
			ownCount++
		}
	}
	return 2*ownCount > windowCount
}
