package export

import (
	"fmt"
	"strings"
	"time"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
)

// findPresentingTimes returns the milliseconds in which track has frames of kind with media.Frame.IsPresenting. Each range
// names the main video of its source.
func findPresentingTimes(track Track, kind media.Kind) (times ranges.Set) {
	for _, clip := range track {
		screen := media.StreamID{Epoch: clip.Stream.Epoch, Speaker: clip.Stream.Speaker, Kind: media.MainVideo}
		for index, frame := range clip.Frames {
			if frame.isPresenting && clip.Stream.Kind == kind {
				next := clip.Frames[min(index+1, len(clip.Frames)-1)]
				times.AddRange(ranges.Range{Stream: screen, First: frame.milliseconds, End: max(next.milliseconds, frame.milliseconds+1)})
			}
		}
	}
	return times
}

// inset is a presenter's camera, which the MP4 shows below the screen during times.
type inset struct {
	path  string
	times ranges.Set
}

// listInsets returns the cameras of the screens that the programme shows. results has the outcome for each of files.
func listInsets(files []FileSelection, results []*MediaFile) (insets []inset) {
	screenTimes := findPresentingTimes(files[0].Video, media.MainVideo)
	for index, file := range files {
		if !file.IsThumbnail || results[index] == nil {
			continue
		}
		if times := screenTimes.GetDifference(screenTimes.GetDifference(findPresentingTimes(file.Video, media.ThumbnailVideo))); len(times) > 0 {
			insets = append(insets, inset{results[index].Path, times})
		}
	}
	return insets
}

// formatTimeCondition returns an ffmpeg expression that is true during times. Its tree is balanced, because ffmpeg limits the depth.
func formatTimeCondition(times ranges.Set) string {
	if middle := len(times) / 2; middle > 0 {
		return "(" + formatTimeCondition(times[:middle]) + "+" + formatTimeCondition(times[middle:]) + ")"
	}
	return fmt.Sprintf("between(t,%.3f,%.3f)", float64(times[0].First)*time.Millisecond.Seconds(), float64(times[0].End)*time.Millisecond.Seconds())
}

// buildPictureFilter returns the filter graph from input 0 and the insets, which are the inputs from firstInputIndex on, to [picture].
func buildPictureFilter(width, height int, insets []inset, firstInputIndex int) string {
	const insetDivisor, marginPixels = 6, 8
	const keepAspect = "force_original_aspect_ratio=decrease:force_divisible_by=2"
	const squareSamples = "scale=iw*sar:ih,setsar=1" // It passes other pictures unchanged.
	filter := fmt.Appendf(nil, "[0:v]"+squareSamples+",scale=%d:%d:%s,pad=%[1]d:%d:-1:-1,setsar=1", width, height, keepAspect)
	if len(insets) > 0 {
		filter = append(filter, ",fps=30"...) // A still screen has too few frames for a face.
		var conditions []string
		for _, camera := range insets {
			conditions = append(conditions, formatTimeCondition(camera.times))
		}
		// The screen shrinks to the rows above the inset.
		filter = fmt.Appendf(filter, ",split[full][screen];[screen]scale=-2:%d,setsar=1,pad=%d:%d:ow-iw:0[reduced];[full][reduced]overlay=enable='%s'",
			max(height-height/insetDivisor-marginPixels, 2)&^1, width, height, strings.Join(conditions, "+"))
	}
	for index, camera := range insets {
		filter = fmt.Appendf(filter, "[base%d];[%[1]d:v]"+squareSamples+",scale=%d:%d:%s[inset%[1]d];[base%[1]d][inset%[1]d]", firstInputIndex+index, width/insetDivisor, height/insetDivisor, keepAspect)
		filter = fmt.Appendf(filter, "overlay=W-w-%d:H-h-%[1]d:enable='%s'", marginPixels, formatTimeCondition(camera.times))
	}
	return string(filter) + "[picture]"
}
