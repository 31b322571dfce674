package replay

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/abema/go-mp4"

	"example.com/meshrelay/internal/app/export"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

// Files is one server's verified copy of a replay.
type Files struct {
	VideoPath string
	// LanguagePaths has the video with each language's interpreters.
	LanguagePaths map[media.Language]string
	Duration      time.Duration
	// Captions has paths of the file system.
	Captions []CaptionTrack
}

// FindFiles returns this server's copy of replay.
func (library *Library) FindFiles(replay control.ReplayState) (files Files, isStored bool) {
	stored := library.findStored(replay)
	if stored == nil || stored.duration == 0 {
		return files, false
	}
	getPath := func(name string) string { return filepath.Join(stored.directory, name) }
	files = Files{VideoPath: getPath(export.MixedFileName), LanguagePaths: map[media.Language]string{}, Duration: stored.duration, Captions: stored.listCaptions(getPath)}
	for _, language := range stored.Languages {
		files.LanguagePaths[language] = getPath(export.GetLanguageFileName(language))
	}
	return files, true
}

func (stored *storedReplay) listCaptions(getPath func(name string) string) []CaptionTrack {
	tracks := []CaptionTrack{}
	for _, name := range slices.Sorted(maps.Keys(stored.Digests)) {
		if language, isCaption := getCaptionLanguage(name); isCaption {
			tracks = append(tracks, CaptionTrack{Language: language, Path: getPath(name), IsAutomatic: slices.Contains(stored.AutomaticLanguages, language)})
		}
	}
	return tracks
}

// readDuration returns the duration in the header of the MP4 at path, or 0.
func readDuration(path string) time.Duration {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer func() { _ = file.Close() }() // It was only read.
	boxes, err := mp4.ExtractBoxWithPayload(file, nil, mp4.BoxPath{mp4.BoxTypeMoov(), mp4.BoxTypeMvhd()})
	if err != nil || len(boxes) == 0 {
		return 0
	}
	header, isHeader := boxes[0].Payload.(*mp4.Mvhd)
	if !isHeader || header.Timescale == 0 {
		return 0
	}
	return time.Duration(float64(header.GetDuration()) / float64(header.Timescale) * float64(time.Second))
}
