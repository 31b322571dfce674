// Package export writes a meeting's recording as files: the raw chunks, each speaker's tracks, the
// programme, and with ffmpeg one MP4. Only the raw chunks include media that was not on air.
package export

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/archive"
	"example.com/meshrelay/internal/recording/history"
)

const (
	// SummaryFileName holds the Summary as JSON.
	SummaryFileName = "export.json"
	// ChunksDirectory holds one file per stream, which ReadChunkFile reads.
	ChunksDirectory   = "chunks"
	speakersDirectory = "speakers"
	// maxWorkerCount bounds memory. More workers would only wait for the disk.
	maxWorkerCount = 8
)

// Stage names a step of an export.
type Stage string

// The stages, in order.
const (
	ReadingStage Stage = "reading chunks"
	SortingStage Stage = "sorting chunks"
	WritingStage Stage = "writing tracks"
	MixingStage  Stage = "mixing voices"
)

// Options configure WriteFiles.
type Options struct {
	// OutputDirectory must be empty or absent.
	OutputDirectory string
	// Region is the index of the region whose picture the programme shows where regions differed.
	Region int
	// FFmpegPath is the absolute path of ffmpeg, or empty to write no MP4.
	FFmpegPath string
	// IsTranscodingDisabled copies the picture into the MP4 even if its size changes, which not every player follows.
	IsTranscodingDisabled bool
	// ReportProgress gets each new whole percentage of a stage, one call at a time. It may be nil.
	ReportProgress func(stage Stage, percent int)
}

// Summary describes an export.
type Summary struct {
	archive.Report
	// StartTime and DurationSeconds are those of the programme. Both are zero if nothing was on air.
	StartTime       time.Time   `json:"start_time,omitzero"`
	DurationSeconds float64     `json:"duration_seconds"`
	Files           []MediaFile `json:"files"`
}

// speakerFiles has one speaker's chunk files by kind, oldest epoch first.
type speakerFiles struct {
	id    media.SpeakerID
	files [media.KindCount][]*chunkFile
}

type exportJob struct {
	// ctx is cancelled, with the cause, by fail.
	ctx      context.Context
	fail     context.CancelCauseFunc
	options  Options
	files    chunkFiles
	speakers []*speakerFiles
	timeline *history.Timeline

	progressLock sync.Mutex
	stage        Stage
	percent      int
}

// WriteFiles exports recording. An export that is not proven complete is not an error; see
// Summary.IsComplete. Memory grows only with the number of streams, gaps and key frames.
func WriteFiles(ctx context.Context, recording *archive.Archive, options Options) (Summary, error) {
	job := &exportJob{options: options}
	job.ctx, job.fail = context.WithCancelCause(ctx)
	defer job.fail(nil)
	if err := job.createDirectories(); err != nil {
		return Summary{}, err
	}
	report, err := job.readChunks(recording)
	if err != nil {
		return Summary{}, err
	}
	if err := job.sortChunks(); err != nil {
		return Summary{}, err
	}
	tasks := job.planMediaFiles()
	if err := job.writeMediaFiles(tasks); err != nil {
		return Summary{}, err
	}
	summary := Summary{Report: report, StartTime: job.timeline.StartTime, DurationSeconds: job.timeline.Duration.Seconds(), Files: []MediaFile{}}
	var voices []*MediaFile
	for index, task := range tasks {
		if task.result == nil {
			continue
		}
		summary.Files = append(summary.Files, *task.result)
		if index > 0 && task.result.HasAudio && !task.needsVideo {
			voices = append(voices, task.result)
		}
	}
	var mixError error
	if programme := tasks[0].result; programme != nil && options.FFmpegPath != "" {
		if mixError = job.writeMixedFile(programme, voices); mixError == nil {
			summary.Files = append(summary.Files, MediaFile{Path: MixedFileName, HasAudio: len(voices) > 0, VideoFrameCount: programme.VideoFrameCount})
			job.reportProgress(MixingStage, 1, 1)
		}
	}
	return summary, errors.Join(mixError, job.writeSummary(summary))
}

func (job *exportJob) createDirectories() error {
	if entries, _ := os.ReadDir(job.options.OutputDirectory); len(entries) > 0 {
		return fmt.Errorf("output directory %s has %d entries, expected a new or empty directory", job.options.OutputDirectory, len(entries))
	}
	for _, name := range []string{ChunksDirectory, speakersDirectory} {
		if err := os.MkdirAll(job.getPath(name), 0o750); err != nil {
			return fmt.Errorf("create output directory: %w", err)
		}
	}
	return nil
}

func (job *exportJob) reportProgress(stage Stage, done, total int64) {
	job.progressLock.Lock()
	defer job.progressLock.Unlock()
	percent := int(100 * min(max(float64(done)/float64(max(total, 1)), 0), 1))
	if job.options.ReportProgress != nil && (stage != job.stage || percent > job.percent) {
		job.stage, job.percent = stage, percent
		job.options.ReportProgress(stage, percent)
	}
}

func (job *exportJob) readChunks(recording *archive.Archive) (archive.Report, error) {
	job.files = chunkFiles{directory: job.getPath(ChunksDirectory), byStream: make(map[media.StreamID]*chunkFile)}
	var collector history.Collector
	var readCount int64
	expectedCount := int64(recording.GetExpectedChunkCount())
	report, err := recording.ReadChunks(job.ctx, func(chunk media.Chunk) error {
		if readCount++; readCount%1024 == 0 {
			job.reportProgress(ReadingStage, readCount, expectedCount)
		}
		if history.IsHistoryStream(chunk.Stream) {
			return collector.AddNote(chunk)
		}
		return job.files.addChunk(chunk)
	})
	if err != nil {
		return archive.Report{}, err
	}
	job.reportProgress(ReadingStage, 1, 1)
	job.timeline = collector.BuildTimeline(job.options.Region)
	return report, job.files.flushBuffers()
}

// runWorkers calls work for each index below count, several at once, and returns the job's first error.
func (job *exportJob) runWorkers(count int, work func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkerCount))
	for index := range count {
		group.Go(func() error {
			err := job.ctx.Err()
			if err == nil {
				err = work(index)
			}
			if err != nil {
				job.fail(err)
			}
			return err
		})
	}
	err := group.Wait()
	return cmp.Or(context.Cause(job.ctx), err)
}

func (job *exportJob) sortChunks() error {
	streams := slices.SortedFunc(maps.Keys(job.files.byStream), media.CompareStreamIDs)
	for _, stream := range streams {
		if len(job.speakers) == 0 || job.speakers[len(job.speakers)-1].id != stream.Speaker {
			job.speakers = append(job.speakers, &speakerFiles{id: stream.Speaker})
		}
		if speaker := job.speakers[len(job.speakers)-1]; stream.Kind < media.KindCount {
			speaker.files[stream.Kind] = append(speaker.files[stream.Kind], job.files.byStream[stream])
		}
	}
	var sortedCount atomic.Int64
	return job.runWorkers(len(streams), func(index int) error {
		err := job.files.byStream[streams[index]].sortRecords(job.ctx)
		job.reportProgress(SortingStage, sortedCount.Add(1), int64(len(streams)))
		return err
	})
}

func (job *exportJob) writeSummary(summary Summary) error {
	data, err := json.MarshalIndent(summary, "", "  ")
	if err == nil {
		err = os.WriteFile(job.getPath(SummaryFileName), append(data, '\n'), 0o600)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", SummaryFileName, err)
	}
	return nil
}

func (job *exportJob) getPath(relativePath string) string {
	return filepath.Join(job.options.OutputDirectory, filepath.FromSlash(relativePath))
}
