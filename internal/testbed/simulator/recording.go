package simulator

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/testbed/checker"
	"example.com/meshrelay/internal/testbed/provision"
)

// checkRecording passes the checker what an export from the running servers would hold. A region with
// several servers down is exported after their restart, since only one crash is promised.
func (simulation *Simulation) checkRecording(ctx context.Context) error {
	run := simulation.options.Plan
	downCounts := make([]int, len(run.Scenario.Regions))
	for host, server := range run.Servers {
		if !simulation.nodes[host].IsRunning() {
			downCounts[server.Region]++
		}
	}
	var directories []fs.FS
	var sources []archive.Source
	for host, server := range run.Servers {
		if target := &simulation.nodes[host]; target.IsRunning() || downCounts[server.Region] > 1 {
			files := target.disk.TakeSnapshot().GetFS()
			directories, sources = append(directories, files), append(sources, archive.DirectorySource{Name: target.GetName(), Files: files})
		}
	}
	exported, operator := selectExport(ctx, sources), &simulation.operator
	exported.Time, exported.IsSettled = simulation.meeting.GetEndTime(), operator.isSettled
	exported.Backups, exported.Restores, exported.RegionCuts = operator.exports, operator.restores, simulation.options.RegionCuts
	simulation.shards[0].checker.NoteExport(exported)
	return errors.Join(operator.err, simulation.noteRecordedChunks(ctx, directories))
}

// selectExport runs the selection of `recording export` with its default options.
func selectExport(ctx context.Context, sources []archive.Source) *checker.Export {
	exported := &checker.Export{FileTimes: map[media.StreamID]map[uint32]time.Duration{}}
	recording, err := archive.Open(ctx, provision.MeetingName, sources)
	if err != nil {
		return &checker.Export{Problems: []string{err.Error()}}
	}
	selection, err := export.SelectFrames(ctx, recording, export.SelectionOptions{}, func(chunk media.Chunk) error {
		exported.Chunks.AddCounter(chunk.Stream, chunk.Counter)
		return nil
	})
	if err != nil {
		return &checker.Export{Problems: []string{err.Error()}}
	}
	exported.Problems, exported.Withheld = selection.Problems, map[media.StreamID]bool{}
	exported.IsComplete = selection.Status == archive.Complete
	for _, gap := range selection.GetSoleGaps() {
		exported.Awaited = append(exported.Awaited, media.StreamID{Epoch: gap.Source.Epoch, Speaker: gap.Source.Speaker})
	}
	for _, source := range sources {
		listing, _ := source.ListFiles(ctx, provision.MeetingName) // Problems has the error.
		exported.Sealed.AddSet(listing.Seal.Chunks)
	}
	for _, withheld := range selection.Withheld {
		for kind := range media.Kind(media.RecordedKindCount) {
			exported.Withheld[media.StreamID{Epoch: withheld.Epoch, Speaker: withheld.Speaker, Kind: kind}] = true
		}
	}
	for _, file := range selection.Files {
		chunks := &exported.SpeakerFiles
		if file.Name == export.ProgrammeName {
			chunks = &exported.Programme
		}
		for _, track := range []export.Track{file.Audio, file.Video} {
			for stream, frame := range track.IterateFrames() {
				if exported.FileTimes[stream] == nil {
					exported.FileTimes[stream] = map[uint32]time.Duration{}
				}
				exported.FileTimes[stream][frame.FirstCounter] = frame.GetTime()
				chunks.AddRange(ranges.Range{Stream: stream, First: frame.FirstCounter, End: frame.FirstCounter + uint32(frame.ChunkCount)})
			}
		}
	}
	return exported
}

func (simulation *Simulation) noteRecordedChunks(ctx context.Context, directories []fs.FS) error {
	err := archive.ReadDirectories(ctx, provision.MeetingName, directories, func(chunk media.Chunk) error {
		simulation.shards[0].checker.NoteRecordedChunk(chunk)
		return nil
	})
	if err != nil {
		return fmt.Errorf("read simulated recording: %w", err)
	}
	return nil
}
