package export

import (
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"time"

	"example.com/meshrelay/internal/media"
	"example.com/meshrelay/internal/recording/matroska"
)

// MediaFile describes one playable file of an export. All start at the programme's start.
type MediaFile struct {
	// Path is relative to the output directory, with forward slashes.
	Path            string `json:"path"`
	HasAudio        bool   `json:"has_audio"`
	VideoFrameCount int    `json:"video_frame_count"`
	// SkippedFrameCount counts complete video frames that are left out because a decoder cannot use them.
	SkippedFrameCount int `json:"skipped_frame_count"`

	video videoTrack
}

// mediaTask is one playable file to write.
type mediaTask struct {
	// name is the path without its extension.
	name         string
	video, audio iter.Seq[frame]
	needsVideo   bool
	// result is nil if the file would be empty.
	result *MediaFile
}

func (job *exportJob) writeMediaFile(task *mediaTask, noteTime func(written time.Duration)) error {
	var track videoTrack
	video, audio := newCursor(track.selectDecodable(task.video)), newCursor(fillAudioGaps(task.audio, job.timeline.Duration))
	defer video.stopPull()
	defer audio.stopPull()
	var format *matroska.VideoFormat
	if video.hasHead {
		format = &track.first
	} else if task.needsVideo || !audio.hasHead {
		return nil
	}
	result := &MediaFile{Path: task.name + matroska.GetExtension(format), HasAudio: audio.hasHead}
	writer, err := matroska.CreateFile(job.getPath(result.Path), format, audio.hasHead)
	if err != nil {
		return err
	}
	for err == nil && (video.hasHead || audio.hasHead) {
		var next frame
		if !video.hasHead || audio.isHeadBefore(video.head.time) {
			next = audio.takeHead()
			err = writer.WriteAudio(next.time, next.payload)
		} else {
			next = video.takeHead()
			err = writer.WriteVideo(next.time, next.payload, next.header.IsKey)
		}
		noteTime(next.time)
	}
	result.video, result.VideoFrameCount, result.SkippedFrameCount = track, track.frameCount, track.skippedCount
	task.result = result
	return errors.Join(err, writer.Close())
}

// planMediaFiles returns the programme, then each speaker's main and thumbnail file.
func (job *exportJob) planMediaFiles() []*mediaTask {
	tasks := []*mediaTask{{name: "programme", video: job.readProgrammePicture(), audio: job.readProgrammeVoice()}}
	for _, speaker := range job.speakers {
		name, audio := fmt.Sprintf("%s/speaker-%d", speakersDirectory, speaker.id), job.readFrames(speaker.files[media.Audio]...)
		tasks = append(tasks,
			&mediaTask{name: name, video: job.readFrames(speaker.files[media.MainVideo]...), audio: audio},
			&mediaTask{name: name + "-thumbnail", video: job.readFrames(speaker.files[media.ThumbnailVideo]...), audio: audio, needsVideo: true})
	}
	return tasks
}

func (job *exportJob) writeMediaFiles(tasks []*mediaTask) error {
	var writtenTotal atomic.Int64
	return job.runWorkers(len(tasks), func(index int) error {
		var reported time.Duration
		noteTime := func(written time.Duration) {
			if written >= reported+10*time.Second || written == job.timeline.Duration {
				job.reportProgress(WritingStage, writtenTotal.Add(int64(written-reported)), int64(job.timeline.Duration)*int64(len(tasks)))
				reported = written
			}
		}
		defer noteTime(job.timeline.Duration)
		return job.writeMediaFile(tasks[index], noteTime)
	})
}
