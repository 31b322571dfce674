package rebroadcast

import (
	"maps"
	"slices"

	"example.com/meshrelay/internal/app/replay"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// Subject and speakerID are those of the speaker with the picture and the original sound. They have the form of a guest's,
	// whose token a server may sign.
	Subject   = control.RebroadcastSubject
	speakerID = auth.FirstGuestSpeakerID
)

// source is one file of a replay, and the speaker or interpreter who publishes it. That is the same on every server.
type source struct {
	path   string
	claims auth.Claims
}

func (source source) isLanguage() bool { return source.claims.Role == auth.Interpreter }

// listSources returns the original, and then the languages. Their claims lack what depends on the meeting or the server.
func listSources(files replay.Files) []source {
	sources := []source{{files.VideoPath, auth.Claims{Subject: Subject, Role: auth.Speaker, Speaker: speakerID}}}
	for _, language := range slices.Sorted(maps.Keys(files.LanguagePaths)) {
		sources = append(sources, source{files.LanguagePaths[language], auth.Claims{
			Subject: auth.NormalizeSubject(Subject + "-" + language.String()), Role: auth.Interpreter, Speaker: speakerID + media.SpeakerID(language), Language: language,
		}})
	}
	return sources
}
