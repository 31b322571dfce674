package archive

import (
	"fmt"
	"slices"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/segment"
)

// A speaker who had not finished in a backup can have resent the rest after it, and then has an empty spool. So a restore adds a mark
// for that speaker to the signers of the seal, which all servers merge.

// maxAwaitedMarkCount leaves room for the signatures in a seal's notice. Beyond it, allAwaitedMark stands for every speaker.
const maxAwaitedMarkCount, allAwaitedMark = 16, "/awaited"

func getSpeakerMark(speaker media.SpeakerID) string {
	return fmt.Sprintf("/awaited/speaker/%d", speaker)
}

func getSubjectMark(subject string) string { return "/awaited/subject/" + subject }

// markAwaitedSpeakers takes the results of history.Extent.FindUnfinishedSources and history.Rule.FindAbsentSpeakers.
func markAwaitedSpeakers(seal *segment.Seal, sources []history.Source, subjects []string) {
	var marks []segment.SignerID
	for _, source := range sources {
		marks = append(marks, segment.GetSignerID(getSpeakerMark(source.Speaker)))
	}
	for _, subject := range subjects {
		marks = append(marks, segment.GetSignerID(getSubjectMark(subject)))
	}
	if marks = slices.Compact(marks); len(marks) > maxAwaitedMarkCount {
		marks = []segment.SignerID{segment.GetSignerID(allAwaitedMark)}
	}
	seal.MergeSeal(segment.Seal{Generation: seal.Generation, Signers: marks})
}

// awaitedMarks implements history.RestoredSpeakers.
type awaitedMarks segment.Seal

func (marks awaitedMarks) hasMark(name string) bool {
	return segment.Seal(marks).HasRegion(name) || segment.Seal(marks).HasRegion(allAwaitedMark)
}

func (marks awaitedMarks) HasSpeaker(speaker media.SpeakerID) bool {
	return marks.hasMark(getSpeakerMark(speaker))
}

func (marks awaitedMarks) HasSubject(subject string) bool {
	return marks.hasMark(getSubjectMark(subject))
}
