package export

import (
	"context"
	"fmt"
	"iter"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
)

// ProgrammeName is the FileSelection.Name of the programme.
const ProgrammeName = "programme"

// SelectionOptions configure SelectFrames.
type SelectionOptions struct {
	// Region is the index of the region whose picture the programme shows where regions differed.
	Region int
	// IncludesWithheld selects the frames of Selection.Withheld too, although they can have been off air.
	IncludesWithheld bool
}

// Selection says which frames go into which playable file.
type Selection struct {
	// The status archive.Complete also needs every region's control log, and that nothing is withheld.
	archive.Report
	// Files has the programme first. A file can be empty.
	Files    []FileSelection
	Withheld []WithheldMedia
	Chapters []Chapter
	// StartTime and Duration are those of the programme. Both are zero if nothing was on air.
	StartTime time.Time
	Duration  time.Duration

	timeline *history.Timeline
}

// FileSelection is the contents of one playable file.
type FileSelection struct {
	// Name is the path in the output directory, without an extension.
	Name string
	// Speaker is 0 for the programme. SpeakerName is the name in that speaker's link.
	Speaker     media.SpeakerID
	SpeakerName string
	// Language is that of an interpreter, who is no voice of the programme.
	Language media.Language
	// IsThumbnail marks a file that repeats the audio of the file before it.
	IsThumbnail  bool
	Video, Audio Track
	// SkippedFrameCount counts the complete on-air video frames that are left out because they follow a gap.
	SkippedFrameCount int
}

// Track is a sequence of frames in order of time. Every video frame of it is decodable.
type Track []Clip

// Clip is frames of one stream in order of counters.
type Clip struct {
	Stream media.StreamID
	Frames []Frame
}

// IterateFrames yields each frame with its stream.
func (track Track) IterateFrames() iter.Seq2[media.StreamID, Frame] {
	return func(yield func(media.StreamID, Frame) bool) {
		for _, clip := range track {
			for _, selected := range clip.Frames {
				if !yield(clip.Stream, selected) {
					return
				}
			}
		}
	}
}

// addFrame appends the frame at index of stream. Clips share the stream's memory.
func (track *Track) addFrame(stream *indexedStream, index int) {
	if count := len(*track); count > 0 && index > 0 {
		if last := &(*track)[count-1]; &last.Frames[len(last.Frames)-1] == &stream.frames[index-1] {
			last.Frames = last.Frames[:len(last.Frames)+1]
			return
		}
	}
	*track = append(*track, Clip{Stream: stream.id, Frames: stream.frames[index : index+1]})
}

// SelectFrames reads recording once, and decides the contents of every playable file from the chunks' headers, the
// history and the control log. It accepts any codec. visit, which may be nil, gets each media chunk as it is read.
func SelectFrames(
	ctx context.Context, recording *archive.Archive, options SelectionOptions, visit func(chunk media.Chunk) error,
) (*Selection, error) {
	var collector history.Collector
	index := make(frameIndex)
	_, err := recording.ReadChunks(ctx, func(chunk media.Chunk) error {
		if history.IsHistoryStream(chunk.Stream) {
			return collector.AddNote(chunk)
		}
		index.addChunk(chunk)
		if visit == nil {
			return nil
		}
		return visit(chunk)
	})
	if err != nil {
		return nil, fmt.Errorf("select frames: %w", err)
	}
	log, logErrors := readControlLog(ctx, recording, &collector)
	rule := collector.NewRule(log)
	selection := &Selection{Report: recording.BuildReport(rule), Withheld: []WithheldMedia{}}
	selection.Problems = append(selection.Problems, logErrors...)
	selection.reportControlLog(log, recording.GetRegions())
	var onAir ranges.Set
	sources := index.getSources()
	for _, source := range sources {
		source.person = rule.GetPerson(source.id)
		sourceRule := source.applyRule(rule) // The marks stem from the unrevised times.
		source.applyRevisions(recording.GetRevisions(source.id))
		onAir.AddSet(selection.keepOnAirFrames(source, sourceRule, options.IncludesWithheld))
	}
	timeline := collector.BuildTimeline(options.Region, onAir)
	selection.StartTime, selection.Duration, selection.timeline = timeline.StartTime, timeline.Duration, timeline
	sources = removeProvisionalFrames(dateFrames(sources, timeline))
	speakerFiles := selectSpeakerFiles(sources)
	voice, voiceWindows := selectVoice(speakerFiles, timeline.Duration)
	selection.Chapters = findChapters(voice, sources)
	selection.Files = append(selection.Files, FileSelection{Name: ProgrammeName, Audio: voice})
	selection.Files[0].Video, selection.Files[0].SkippedFrameCount = selectPicture(sources, timeline.Shots, voiceWindows)
	selection.Files = append(selection.Files, speakerFiles...)
	return selection, nil
}

func (selection *Selection) addProblem(format string, arguments ...any) {
	selection.AddProblem(archive.Incomplete, format, arguments...)
}
