package scenario

import (
	"slices"

	"example.com/meshrelay/internal/protocol/media"
)

// originalLanguageName stands for media.OriginalLanguage in an event.
const originalLanguageName = "original"

// Language has one interpreter, who talks whenever a speaker does.
type Language struct {
	Language media.Language
	// Region is the index of the interpreter's region.
	Region int
	// Shares has, for each region, the share of its attendees that listen to the language.
	Shares []float64
}

// readLanguages reads the list at source, and each region's language_shares.
func (reader *reader) readLanguages(source field, regionShares []field) {
	for _, item := range source.readList(0, media.MaxLanguageCount) {
		fields := item.readMapping("name", "region", "share")
		language, err := media.ParseLanguage(readNewName(fields.getField("name"), &reader.languageNames))
		if err != nil {
			fields.getField("name").reportError("%s: %w", fields.path, err)
		}
		reader.scenario.Languages = append(reader.scenario.Languages, Language{
			Language: language, Region: fields.getField("region").readIndex(reader.regionNames),
			Shares: slices.Repeat([]float64{fields.getField("share").readShare()}, len(reader.regionNames)),
		})
	}
	for region, shares := range regionShares {
		if shares.isSet() {
			for index := range reader.scenario.Languages {
				reader.scenario.Languages[index].Shares[region] = 0
			}
			for _, share := range shares.readMapping(reader.languageNames...).fields {
				reader.scenario.Languages[findName(reader.languageNames, share.key)].Shares[region] = share.readShare()
			}
		} else {
			shares = source
		}
		sum := 0.0
		for _, language := range reader.scenario.Languages {
			sum += language.Shares[region]
		}
		if sum > 1+shareTolerance {
			shares.reportError("the shares of %s add up to %.6g%%, expected at most 100%%", shares.path, sum*100)
		}
	}
}

func (reader *reader) readEventLanguage(source field) media.Language {
	if index := source.readIndex(append([]string{originalLanguageName}, reader.languageNames...)); index > 0 {
		return reader.scenario.Languages[index-1].Language
	}
	return media.OriginalLanguage
}
