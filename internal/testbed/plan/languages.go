package plan

import "example.com/meshrelay/internal/protocol/media"

// IsInterpreter reports whether the speaker publishes only audio, in Language, and takes no turn.
func (speaker *Speaker) IsInterpreter() bool { return speaker.Language != media.OriginalLanguage }

// GetProgrammeSpeakers returns the Speakers that are no interpreters.
func (plan *Plan) GetProgrammeSpeakers() []Speaker {
	return plan.Speakers[:len(plan.Speakers)-len(plan.Scenario.Languages)]
}

// addLanguages appends the interpreters to Speakers, and divides each region's attendees among the languages.
func (plan *Plan) addLanguages() {
	languages := plan.Scenario.Languages
	if len(languages) == 0 {
		return
	}
	random := plan.newRandom(languageStream, 0)
	for _, language := range languages {
		plan.Speakers = append(plan.Speakers, Speaker{
			ID: media.SpeakerID(len(plan.Speakers) + 1), Region: language.Region, Language: language.Language,
			Position: plan.drawPosition(random, language.Region), Clock: plan.drawClockError(random),
		})
	}
	for region := range plan.Scenario.Regions {
		var attendees []*Attendee
		for index := range plan.Attendees {
			if attendee := &plan.Attendees[index]; attendee.Region == region && !attendee.IsOfficeRelay {
				attendees = append(attendees, attendee)
			}
		}
		shuffleSlice(random, attendees)
		var weights []float64
		for _, language := range languages {
			weights = append(weights, language.Shares[region])
		}
		for index, count := range apportionCount(len(attendees), append(weights, max(1-sumWeights(weights), 0)))[:len(languages)] {
			for _, attendee := range attendees[:count] {
				attendee.Language = languages[index].Language
			}
			attendees = attendees[count:]
		}
	}
}
