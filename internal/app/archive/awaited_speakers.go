package archive

import (
	"fmt"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/segment"
)

// A restore by a release without closing records added a mark to the signers of the seal for each speaker who had not finished in the backup.

// allAwaitedMark stands for every speaker.
const allAwaitedMark = "/awaited"

func getSpeakerMark(speaker media.SpeakerID) string {
	return fmt.Sprintf("/awaited/speaker/%d", speaker)
}

func getSubjectMark(subject string) string { return "/awaited/subject/" + subject }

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
