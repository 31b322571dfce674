// Package export writes a meeting's recording as files: each speaker's tracks, the programme, and with ffmpeg one MP4.
//
// SelectFrames decides which frames go into which file, from headers alone. WriteFiles calls it and writes the files.
// Only the raw chunks, which are written on request, include media that was not on air.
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

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// SummaryFileName holds the Summary as JSON.
	SummaryFileName = "export.json"
	// ChunksDirectory holds one file per stream, which ReadChunkFile reads.
	ChunksDirectory   = "chunks"
	speakersDirectory = "speakers"
	// workDirectory holds every file until it is whole. Only a killed export leaves it behind.
	workDirectory = "unfinished"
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
	SelectionOptions
	// Title is the meeting's title in the files' metadata. It may be empty.
	Title string
	// HasRawChunks also writes ChunksDirectory, which includes the media that was off air.
	HasRawChunks bool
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
	// IsComplete is true if Status is archive.Complete.
	IsComplete bool      `json:"is_complete"`
	Title      string    `json:"title"`
	Chapters   []Chapter `json:"chapters"`
	// StartTime and DurationSeconds are those of the programme. Both are zero if nothing was on air.
	StartTime       time.Time   `json:"start_time,omitzero"`
	DurationSeconds float64     `json:"duration_seconds"`
	Files           []MediaFile `json:"files"`
	// TextFiles names the files of the captions, questions and polls.
	TextFiles []string `json:"text_files,omitempty"`
	// AutomaticLanguages has the languages whose file has an automatic caption.
	AutomaticLanguages []string `json:"automatic_languages,omitempty"`
	// Withheld is not in the files, unless SelectionOptions.IncludesWithheld.
	Withheld []WithheldMedia `json:"withheld"`
}

type exportJob struct {
	// ctx is cancelled, with the cause, by fail.
	ctx       context.Context
	fail      context.CancelCauseFunc
	options   Options
	files     chunkFiles
	selection *Selection

	progressLock sync.Mutex
	stage        Stage
	percent      int
}

// WriteFiles exports recording. An export that is not proven complete is not an error; see Summary.Status. After
// an error, the output directory has only whole files. Memory grows by one Frame for each frame.
func WriteFiles(ctx context.Context, recording *archive.Archive, options Options) (Summary, error) {
	job := &exportJob{options: options}
	job.ctx, job.fail = context.WithCancelCause(ctx)
	defer job.fail(nil)
	if entries, _ := os.ReadDir(options.OutputDirectory); len(entries) > 0 {
		return Summary{}, fmt.Errorf("output directory %s has %d entries, expected a new or empty directory", options.OutputDirectory, len(entries))
	}
	summary, err := job.writeFiles(recording)
	_ = os.Remove(job.getPath(speakersDirectory)) // This succeeds only if it is empty.
	if err = errors.Join(err, os.RemoveAll(job.getPath(workDirectory))); err == nil {
		err = durable.SyncTree(options.OutputDirectory)
	}
	return summary, err
}

func (job *exportJob) writeFiles(recording *archive.Archive) (Summary, error) {
	for _, path := range []string{job.getWorkPath(ChunksDirectory), job.getWorkPath(speakersDirectory), job.getWorkPath(mixDirectory), job.getPath(speakersDirectory)} {
		if err := durable.CreateDirectory(path, 0o750); err != nil {
			return Summary{}, fmt.Errorf("create output directory: %w", err)
		}
	}
	if err := job.readChunks(recording); err != nil {
		return Summary{}, err
	}
	if err := job.sortChunks(); err != nil {
		return Summary{}, err
	}
	results, err := job.writeMediaFiles()
	if err == nil {
		err = job.finishChunks()
	}
	if err != nil {
		return Summary{}, err
	}
	textFiles, automaticLanguages, err := job.writeTextFiles(recording)
	if err != nil {
		return Summary{}, err
	}
	selection := job.selection
	summary := Summary{
		Report: selection.Report, IsComplete: selection.Status == archive.Complete,
		StartTime: selection.StartTime, DurationSeconds: selection.Duration.Seconds(),
		Files: []MediaFile{}, TextFiles: textFiles, AutomaticLanguages: automaticLanguages, Withheld: selection.Withheld, Title: job.options.Title, Chapters: selection.Chapters,
	}
	var voices, interpreters []*MediaFile
	for _, result := range results {
		if result == nil {
			continue
		}
		summary.Files = append(summary.Files, *result)
		switch {
		case !result.HasAudio || result.splitter == nil:
		case result.Language == media.OriginalLanguage:
			voices = append(voices, result)
		default:
			interpreters = append(interpreters, result)
		}
	}
	var mixError error
	if programme := results[0]; programme != nil && job.options.FFmpegPath != "" {
		mixError = job.writeMixedFile(programme, voices, listInsets(selection.Files, results))
		if mixError == nil {
			summary.Files = append(summary.Files, MediaFile{Path: MixedFileName, HasAudio: len(voices) > 0, VideoFrameCount: programme.VideoFrameCount})
			mixError = job.writeLanguageFiles(&summary, programme, voices, interpreters)
		}
		if mixError == nil {
			job.reportProgress(MixingStage, 1, 1)
		}
		// On a full disk, these make room for the summary.
		_, _ = os.Remove(job.getWorkPath(MixedFileName)), os.RemoveAll(job.getWorkPath(mixDirectory))
	}
	return summary, errors.Join(mixError, job.writeSummary(summary))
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

// readChunks selects the frames, and meanwhile copies the chunks that it may need to one file per stream.
func (job *exportJob) readChunks(recording *archive.Archive) (err error) {
	job.files = chunkFiles{
		directory: job.getWorkPath(ChunksDirectory), isEncrypted: !job.options.HasRawChunks, byStream: make(map[media.StreamID]*chunkFile),
	}
	var readCount int64
	expectedCount := int64(recording.GetExpectedChunkCount())
	job.selection, err = SelectFrames(job.ctx, recording, job.options.SelectionOptions, func(chunk media.Chunk) error {
		readCount++
		if readCount%1024 == 0 {
			job.reportProgress(ReadingStage, readCount, expectedCount)
		}
		if header, _, _ := media.ParseBody(chunk.Body); header.Mark != media.OnAir && !job.options.HasRawChunks && !job.options.IncludesWithheld {
			return nil
		}
		return job.files.addChunk(chunk)
	})
	if err != nil {
		return err
	}
	job.reportProgress(ReadingStage, 1, 1)
	return job.files.flushBuffers()
}

// finishChunks publishes the chunk files, or frees their space for the MP4.
func (job *exportJob) finishChunks() (err error) {
	if job.options.HasRawChunks {
		err = os.Rename(job.files.directory, job.getPath(ChunksDirectory))
	} else {
		err = os.RemoveAll(job.files.directory)
	}
	if err != nil {
		return fmt.Errorf("finish chunk files: %w", err)
	}
	return nil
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
	var sortedCount atomic.Int64
	return job.runWorkers(len(streams), func(index int) error {
		err := job.files.byStream[streams[index]].sortRecords(job.ctx)
		job.reportProgress(SortingStage, sortedCount.Add(1), int64(len(streams)))
		return err
	})
}

func (job *exportJob) writeSummary(summary Summary) error {
	data, err := json.MarshalIndent(summary, "", "  ")
	if err != nil {
		return fmt.Errorf("write %s: %w", SummaryFileName, err)
	}
	return job.writeWholeFile(SummaryFileName, append(data, '\n'))
}

func (job *exportJob) writeWholeFile(name string, data []byte) error {
	if err := os.WriteFile(job.getWorkPath(name), data, 0o600); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	return job.publishFile(name)
}

// publishFile moves a whole file from workDirectory to its final name. It syncs the file first, because some file
// systems report a full disk only then.
func (job *exportJob) publishFile(relativePath string) error {
	err := durable.SyncFile(job.getWorkPath(relativePath))
	if err == nil {
		err = os.Rename(job.getWorkPath(relativePath), job.getPath(relativePath))
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", relativePath, err)
	}
	return nil
}

func (job *exportJob) getWorkPath(relativePath string) string {
	return job.getPath(workDirectory + "/" + relativePath)
}

func (job *exportJob) getPath(relativePath string) string {
	return filepath.Join(job.options.OutputDirectory, filepath.FromSlash(relativePath))
}
