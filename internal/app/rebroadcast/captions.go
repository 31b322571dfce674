package rebroadcast

import (
	"cmp"
	"context"
	"fmt"
	"html"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/base/clock/timeutil"
)

// cuePattern matches a cue as the export writes it: the times, an optional voice tag, and the text.
var cuePattern = regexp.MustCompile(`(?m)^(\d+):(\d\d):([\d.]+) --> (\d+):(\d\d):([\d.]+)\n(?:<v [^>]*>)?(.+)$`)

// cue is a caption without its StartTime, and its position in the replay.
type cue struct {
	board.Caption
	position time.Duration
}

// readCaptions returns the cues of all tracks by position. A cue has the same ID on every server, so a second publisher replaces it.
func readCaptions(tracks []replay.CaptionTrack) (cues []cue, err error) {
	for _, track := range tracks {
		data, err := os.ReadFile(track.Path)
		if err != nil {
			return nil, fmt.Errorf("read the replay's captions: %w", err)
		}
		for index, match := range cuePattern.FindAllStringSubmatch(string(data), -1) {
			start, end := parseCueTime(match[1:4]), parseCueTime(match[4:7])
			caption := board.Caption{
				Language: track.Language, ID: fmt.Sprint(actor, "-", index), Text: html.UnescapeString(match[7]), Speaker: Subject,
				DurationMs: min(end-start, board.MaxCaptionDuration).Milliseconds(),
			}
			if track.IsAutomatic {
				caption.Source = actor
			}
			cues = append(cues, cue{caption, start})
		}
	}
	slices.SortStableFunc(cues, func(left, right cue) int { return cmp.Compare(left.position, right.position) })
	return cues, nil
}

// parseCueTime converts hours, minutes and seconds.
func parseCueTime(fields []string) time.Duration {
	var text strings.Builder
	for index, unit := range []string{"h", "m", "s"} {
		text.WriteString(fields[index] + unit)
	}
	duration, _ := time.ParseDuration(text.String()) // cuePattern admits only numbers.
	return duration
}

// publishCaptions saves each cue when its words are captured, until ctx ends. It omits those that have ended.
func publishCaptions(ctx context.Context, config *Config, cues []cue, origin time.Time) {
	var saves sync.WaitGroup
	defer saves.Wait()
	for _, next := range cues {
		startTime := origin.Add(next.position)
		if !timeutil.SleepUnlessDone(ctx, time.Until(startTime)) {
			return
		}
		// A caption that is saved late would stay for its whole duration.
		if next.DurationMs -= time.Since(startTime).Milliseconds(); next.DurationMs <= 0 {
			continue
		}
		next.StartTime = startTime.UnixMilli()
		saves.Go(func() { // A save waits for a second server.
			if err := config.SaveCaption(ctx, next.Caption); err != nil && ctx.Err() == nil {
				config.Logger.Debug("a caption of the rebroadcast was not saved", "language", next.Language, "error", err)
			}
		})
	}
}
