package export

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// maxKindSkew exceeds the difference between the capture times of frames that a program publishes together.
const maxKindSkew = time.Second

// trackSet is one track of each kind, with the counts of skipped frames.
type trackSet struct {
	tracks        [media.RecordedKindCount]Track
	skippedCounts [media.RecordedKindCount]int
}

// selectSpeakerFiles returns the files of each person who had each speaker ID. Times order the epochs, and not their
// numbers, which come from the calendar clocks of different servers.
func selectSpeakerFiles(sources []*indexedSource) (files []FileSelection) {
	remaining := slices.SortedStableFunc(slices.Values(sources), func(left, right *indexedSource) int {
		return cmp.Or(cmp.Compare(left.id.Speaker, right.id.Speaker), cmp.Compare(left.start, right.start))
	})
	personCounts := make(map[string]int)
	for len(remaining) > 0 {
		person, language := remaining[0].person, remaining[0].language
		var own []*indexedSource
		remaining = slices.DeleteFunc(remaining, func(source *indexedSource) bool {
			isOwn := source.person.ID == person.ID && source.person.Subject == person.Subject && source.language == language
			if isOwn {
				own = append(own, source)
			}
			return isOwn
		})
		name := speakersDirectory + "/" + cmp.Or(getFileStem(own[len(own)-1].person.Name), fmt.Sprint("speaker-", person.ID))
		key := cases.Fold().String(name) // Some file systems ignore case.
		personCounts[key]++
		if personCounts[key] > 1 {
			name += fmt.Sprintf("-person-%d", personCounts[key])
		}
		files = append(files, selectPersonFiles(name, own)...)
	}
	return files
}

// maxStemBytes leaves room for the suffixes in a file name of 255 bytes.
const maxStemBytes = 200

// deviceNamePattern matches the names that Windows reserves, whatever their extension.
var deviceNamePattern = regexp.MustCompile(`(?i)^(con|prn|aux|nul|com\d|lpt\d)$`)

// getFileStem joins the words of a speaker's name by underscores. It has no hyphen, so that no suffix makes two names equal.
func getFileStem(name string) string {
	words := strings.FieldsFunc(norm.NFC.String(name), func(character rune) bool { return !unicode.In(character, unicode.L, unicode.M, unicode.Nd) })
	stem := deviceNamePattern.ReplaceAllString(strings.Join(words, "_"), "${1}_")
	return strings.ToValidUTF8(stem[:min(len(stem), maxStemBytes)], "")
}

// selectPersonFiles takes sources in order of their starts. Where two ran at once, the later one has the main file,
// and the earlier one's part goes to a file of its own.
func selectPersonFiles(name string, sources []*indexedSource) []FileSelection {
	var main trackSet
	var overlapFiles []FileSelection
	for index, source := range sources {
		var overlap trackSet
		for kind := range source.streams {
			addStream(&source.streams[kind], sources[index+1:], &main, &overlap)
		}
		if slices.ContainsFunc(overlap.tracks[:], func(track Track) bool { return len(track) > 0 }) {
			overlapName := fmt.Sprintf("%s-overlap-%d", name, len(overlapFiles)/2+1)
			overlapFiles = append(overlapFiles, overlap.getFiles(overlapName, source)...)
		}
	}
	for _, track := range main.tracks {
		slices.SortStableFunc(track, func(left, right Clip) int {
			return cmp.Compare(left.Frames[0].milliseconds, right.Frames[0].milliseconds)
		})
	}
	return append(main.getFiles(name, sources[len(sources)-1]), overlapFiles...)
}

func (set *trackSet) getFiles(name string, source *indexedSource) []FileSelection {
	main := FileSelection{
		Name: name, Speaker: source.id.Speaker, SpeakerName: source.person.Name, Language: source.language,
		Video: set.tracks[media.MainVideo], Audio: set.tracks[media.Audio], SkippedFrameCount: set.skippedCounts[media.MainVideo],
	}
	thumbnail := main
	thumbnail.Name, thumbnail.IsThumbnail = name+"-thumbnail", true
	thumbnail.Video, thumbnail.SkippedFrameCount = set.tracks[media.ThumbnailVideo], set.skippedCounts[media.ThumbnailVideo]
	return []FileSelection{main, thumbnail}
}

// splitStream divides the frames of stream at the starts and ends of the later sources. It returns the ranges of
// indexes that none of those overlaps, which are in order.
func splitStream(stream *indexedStream, later []*indexedSource) (free []ranges.Range) {
	var displaced ranges.Set
	boundaries := []int{0, len(stream.frames)}
	for _, source := range later {
		// The kinds of one program change their epoch at slightly different capture times.
		start := source.start
		if frames := source.streams[stream.id.Kind].frames; len(frames) > 0 && frames[0].GetTime()-start < maxKindSkew {
			start = frames[0].GetTime()
		}
		first, end := stream.findFrame(start), stream.findFrame(source.end+time.Millisecond)
		if stream.id.Kind == media.Audio && first < end { // Two clocks date one instant slightly apart.
			first, end = stream.findFrame(start-silenceDuration/2), stream.findFrame(source.end+silenceDuration/2)
		}
		displaced.AddRange(ranges.Range{First: uint32(first), End: uint32(end)})
		boundaries = append(boundaries, first)
	}
	// A later source between two frames displaces none, and still interrupts the stream.
	slices.Sort(boundaries)
	for index, first := range boundaries[:len(boundaries)-1] {
		if end := boundaries[index+1]; first < end {
			free = append(free, ranges.Set{{First: uint32(first), End: uint32(end)}}.GetDifference(displaced)...)
		}
	}
	return free
}

// addStream adds to main the frames of stream that no later source overlaps, and to overlap the others. Video resumes
// at a key frame, so overlap gets every group of pictures that main does not have whole.
func addStream(stream *indexedStream, later []*indexedSource, main, overlap *trackSet) {
	isEntry := func(index int) bool { return stream.id.Kind == media.Audio || index == 0 || stream.frames[index].IsKey }
	var inMain ranges.Set
	for _, part := range splitStream(stream, later) {
		first, end := int(part.First), int(part.End)
		for first < end && !isEntry(first) {
			first++
		}
		main.addFrames(stream, first, end)
		inMain.AddRange(ranges.Range{First: uint32(first), End: uint32(end)})
	}
	var inOverlap ranges.Set
	for _, part := range (ranges.Set{{End: uint32(len(stream.frames))}}).GetDifference(inMain) {
		for part.First < part.End && !isEntry(int(part.First)) {
			part.First--
		}
		inOverlap.AddRange(part)
	}
	for _, part := range inOverlap {
		overlap.addFrames(stream, int(part.First), int(part.End))
	}
}

func (set *trackSet) addFrames(stream *indexedStream, first, end int) {
	kind := stream.id.Kind
	var added Track
	switch {
	case first >= end:
	case kind == media.Audio:
		added = Track{{Stream: stream.id, Frames: stream.frames[first:end]}}
	default:
		set.skippedCounts[kind] += stream.addDecodableFrames(&added, first, end)
	}
	set.tracks[kind] = append(set.tracks[kind], added...)
}
