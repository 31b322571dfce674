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
	// Report.IsComplete also needs every region's control log, and that nothing is withheld.
	archive.Report
	// Files has the programme first. A file can be empty.
	Files    []FileSelection
	Withheld []WithheldMedia
	Chapters []Chapter
	// StartTime and Duration are those of the programme. Both are zero if nothing was on air.
	StartTime time.Time
	Duration  time.Duration
}

// FileSelection is the contents of one playable file.
type FileSelection struct {
	// Name is the path in the output directory, without an extension.
	Name string
	// Speaker is 0 for the programme. SpeakerName is the name in that speaker's link.
	Speaker     media.SpeakerID
	SpeakerName string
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
	report, err := recording.ReadChunks(ctx, func(chunk media.Chunk) error {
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
	selection := &Selection{Report: report, Withheld: []WithheldMedia{}}
	for _, source := range collector.GetLiveSources() {
		if !recording.HasEpoch(source.Speaker, source.Epoch) {
			selection.addProblem("a server relayed speaker %d in epoch %016x, and no source has a chunk of it; "+
				"expected the servers or data directories of that speaker's region", source.Speaker, uint64(source.Epoch))
		}
	}
	// The notes of a running meeting can be newer than the chunks that were read.
	expectsRelayedFrames := recording.HasEnded() || recording.IsReplaced()
	log := selection.readControlLog(ctx, recording, &collector)
	log.Meeting, log.RecordedEnds = recording.GetRecordedEnds()
	rule := collector.NewRule(log)
	for _, index := range rule.FindLostRegions(recording.CanPrecedeDeletion) {
		if !recording.IsPartlyDeleted() {
			selection.addProblem("region number %d took part in the meeting, and no source has its recording of that time; "+
				"expected the data directories that its servers had then", index+1)
		}
	}
	if expectsRelayedFrames && recording.HasUnfinishedSpeaker() {
		for _, index := range rule.FindRestoredRegions() {
			selection.addProblem("region number %d ran until the meeting's end, and its recording stops earlier; "+
				"expected data directories from after the end", index+1)
		}
	}
	var onAir ranges.Set
	sources := index.getSources()
	if report.DependsOnBackup {
		selection.checkAbsentSpeakers(rule, sources, recording.HasDeletedHistory())
	}
	for _, source := range collector.GetLiveSources() {
		if expectsRelayedFrames && index[source] == nil {
			selection.checkRelayedFrames(&collector, &indexedSource{id: source}, rule.ApplyToSource(source), newDeletionFilter(recording, rule, source))
		}
	}
	for _, source := range sources {
		source.person = rule.GetPerson(source.id)
		applied := source.applyRule(rule)
		if expectsRelayedFrames {
			selection.checkRelayedFrames(&collector, source, applied, newDeletionFilter(recording, rule, source.id))
		}
		onAir.AddSet(selection.keepOnAirFrames(source, applied, options.IncludesWithheld))
	}
	timeline := collector.BuildTimeline(options.Region, onAir)
	selection.StartTime, selection.Duration = timeline.StartTime, timeline.Duration
	sources = dateFrames(sources, timeline)
	speakerFiles := selectSpeakerFiles(sources)
	voice, voiceWindows := selectVoice(speakerFiles, timeline.Duration)
	selection.Chapters = findChapters(voice, sources)
	selection.Files = append(selection.Files, FileSelection{Name: ProgrammeName, Audio: voice})
	selection.Files[0].Video, selection.Files[0].SkippedFrameCount = selectPicture(sources, timeline.Shots, voiceWindows)
	selection.Files = append(selection.Files, speakerFiles...)
	return selection, nil
}

func (selection *Selection) addProblem(format string, arguments ...any) {
	selection.IsComplete = false
	selection.Problems = append(selection.Problems, fmt.Sprintf(format, arguments...))
}
