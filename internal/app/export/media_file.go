package export

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/app/export/matroska"
	"example.com/meshrelay/internal/protocol/media"
)

// MediaFile describes one playable file of an export. All start at the programme's start.
type MediaFile struct {
	// Path is relative to the output directory, with forward slashes.
	Path        string          `json:"path"`
	Speaker     media.SpeakerID `json:"speaker,omitempty"`
	SpeakerName string          `json:"speaker_name,omitempty"`
	// Language is that of an interpreter's file, or of an MP4 with interpreters.
	Language        media.Language `json:"language,omitzero"`
	HasAudio        bool           `json:"has_audio"`
	VideoFrameCount int            `json:"video_frame_count"`
	// SkippedFrameCount counts complete video frames that are left out because a decoder cannot use them.
	SkippedFrameCount int `json:"skipped_frame_count"`

	video videoTrack
	// splitter is nil unless the file is a voice of the MP4.
	splitter *voiceSplitter
}

// writeMediaFile writes the selection's file at index, and returns nil if it would be empty. The file gets its name once it is whole.
func (job *exportJob) writeMediaFile(index int, track *videoTrack, noteTime func(written time.Duration)) (*MediaFile, error) {
	selected := job.selection.Files[index]
	video := newCursor(track.convertFrames(job.readTrack(selected.Video)))
	audio := newCursor(fillAudioGaps(job.readTrack(selected.Audio), job.selection.Duration))
	defer video.stopPull()
	defer audio.stopPull()
	var format *matroska.VideoFormat
	if video.hasHead {
		format = &track.first
	} else if selected.IsThumbnail || !audio.hasHead {
		return nil, nil
	}
	result := &MediaFile{Path: selected.Name + matroska.GetExtension(format), Speaker: selected.Speaker, SpeakerName: selected.SpeakerName, HasAudio: audio.hasHead}
	result.Language = selected.Language
	writer, err := matroska.CreateFile(job.getWorkPath(result.Path), format, audio.hasHead, job.getMetadata(selected))
	if err != nil {
		return nil, err
	}
	if job.options.FFmpegPath != "" && index > 0 && !selected.IsThumbnail {
		result.splitter = &voiceSplitter{directory: job.getWorkPath(mixDirectory), voiceIndex: index}
		defer result.splitter.finishTrack()
	}
	for err == nil && (video.hasHead || audio.hasHead) {
		var next packet
		if !video.hasHead || audio.isHeadBefore(video.head.time) {
			next = audio.takeHead()
			err = writer.WriteAudio(next.time, next.payload)
			if result.splitter != nil {
				result.splitter.addPacket(next)
			}
		} else {
			next = video.takeHead()
			err = writer.WriteVideo(next.time, next.payload, next.isKey)
		}
		noteTime(next.time)
	}
	if track.isAnamorphic {
		writer.ClearDisplaySize()
	}
	result.video, result.VideoFrameCount, result.SkippedFrameCount = *track, track.frameCount, selected.SkippedFrameCount+track.skippedCount
	// A failure elsewhere ends the tracks early.
	if err := errors.Join(err, writer.Close(), context.Cause(job.ctx)); err != nil {
		return nil, err
	}
	return result, job.publishFile(result.Path)
}

// writeMediaFiles returns the result of writeMediaFile for each file of the selection. A frame that cannot be converted
// makes the selection incomplete.
func (job *exportJob) writeMediaFiles() ([]*MediaFile, error) {
	files, duration := job.selection.Files, job.selection.Duration
	results, tracks := make([]*MediaFile, len(files)), make([]videoTrack, len(files))
	var writtenTotal atomic.Int64
	err := job.runWorkers(len(files), func(index int) (err error) {
		var reported time.Duration
		noteTime := func(written time.Duration) {
			if written >= reported+10*time.Second || written == duration {
				job.reportProgress(WritingStage, writtenTotal.Add(int64(written-reported)), int64(duration)*int64(len(files)))
				reported = written
			}
		}
		defer noteTime(duration)
		results[index], err = job.writeMediaFile(index, &tracks[index], noteTime)
		return err
	})
	for index, track := range tracks {
		if track.skippedCount > 0 {
			job.selection.addProblem("%s lacks %d video frames that are not valid H.264, or depend on such a frame", files[index].Name, track.skippedCount)
		}
	}
	return results, err
}
