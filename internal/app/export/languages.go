package export

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/language"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/server/layout"
)

// While an interpreter talks, and for interpreterTimeout after that, the speakers have originalGain, as on the attendee's page.
// Each change takes gainRampDuration.
const (
	originalGain       = 0.15
	interpreterTimeout = 5 * time.Second
	gainRampDuration   = 300 * time.Millisecond
)

// GetLanguageFileName returns the name of MixedFileName with the interpreters of selected. It is a file of its own, because
// browsers cannot select among the sound tracks of one.
func GetLanguageFileName(selected media.Language) string {
	return ProgrammeName + "." + selected.String() + ".mp4"
}

// findInterpretedSpans returns the milliseconds of the programme in which the speakers are attenuated for the interpreters of selected.
func (selection *Selection) findInterpretedSpans(selected media.Language) (spans ranges.Set) {
	for _, file := range selection.Files {
		if file.Language != selected || file.IsThumbnail {
			continue
		}
		for _, frame := range file.Audio.IterateFrames() {
			if layout.IsVoice(frame.level) {
				spans.AddRange(convertToMilliseconds(frame.GetTime()-gainRampDuration, frame.GetTime()+interpreterTimeout))
			}
		}
	}
	return spans
}

// buildAttenuationFilter returns a comma and the filter for an input from the programme time start up to end, or "" if spans has no part of that.
func buildAttenuationFilter(spans ranges.Set, start, end time.Duration) string {
	var terms []string
	for span := range spans.IterateOverlaps(convertToMilliseconds(start-gainRampDuration, end+gainRampDuration)) {
		first, last := float64(span.First)/1000-start.Seconds(), float64(span.End)/1000-start.Seconds()
		terms = append(terms, fmt.Sprintf("clip(min(t-(%.3f),%.3f-t)/%.3f,0,1)", first, last, gainRampDuration.Seconds()))
	}
	if len(terms) == 0 {
		return ""
	}
	return fmt.Sprintf(",volume=eval=frame:volume='1-%g*(%s)'", 1-originalGain, strings.Join(terms, "+"))
}

// writeLanguageFiles writes an MP4 for each language of interpreters, and adds it to summary. MixedFileName has been written.
func (job *exportJob) writeLanguageFiles(summary *Summary, programme *MediaFile, voices, interpreters []*MediaFile) error {
	var languages media.LanguageSet
	for _, interpreter := range interpreters {
		languages |= interpreter.Language.GetSet()
	}
	for selected := range languages.IterateLanguages() {
		name := GetLanguageFileName(selected)
		own := slices.DeleteFunc(slices.Clone(interpreters), func(interpreter *MediaFile) bool { return interpreter.Language != selected })
		if err := job.writeLanguageFile(name, selected, slices.Concat(voices, own)); err != nil {
			_ = os.Remove(job.getWorkPath(name)) // On a full disk, this makes room for the summary.
			return fmt.Errorf("write %s with %s (the files in %s are complete): %w", name, job.options.FFmpegPath, SummaryFileName, err)
		}
		summary.Files = append(summary.Files, MediaFile{Path: name, Language: selected, HasAudio: true, VideoFrameCount: programme.VideoFrameCount})
	}
	return nil
}

func (job *exportJob) writeLanguageFile(name string, selected media.Language, voices []*MediaFile) error {
	if err := job.writeMixedAudio(voices, job.selection.findInterpretedSpans(selected)); err != nil {
		return err
	}
	base, _ := language.Make(selected.String()).Base()
	arguments := slices.Concat([]string{"-i", MixedFileName}, mixedAudioInput, mixedAudioOutput, []string{
		"-map", "0:v?", "-c:v", "copy", "-metadata:s:a", "language=" + base.ISO3(), "-movflags", "+faststart", workDirectory + "/" + name,
	})
	if err := job.runFFmpeg(job.ctx, arguments, nil); err != nil {
		return err
	}
	if err := checkWholeMP4(job.getWorkPath(name)); err != nil {
		return err
	}
	return job.publishFile(name)
}
