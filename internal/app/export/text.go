package export

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/base/csvtable"
	"example.com/meshrelay/internal/protocol/control"
)

// cueEscaper also makes "-->" text, which would end a cue.
var cueEscaper = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// writeTextFiles writes the captions of each language, the questions and the polls, and returns the names of the files and Summary.AutomaticLanguages.
func (job *exportJob) writeTextFiles(recording *archive.Archive) (names, automaticLanguages []string, err error) {
	state, files := board.New(), map[string][]byte{}
	recording.ReadTextRecords(job.ctx, &job.selection.Verdict, state.ApplyRecord)
	var entries []control.Entry
	for _, stored := range recording.ReadControlLogs(job.ctx) {
		entries = append(entries, stored.Entries...)
	}
	snapshot := control.NewLog(entries...).GetSnapshot("", false, nil)
	state.JudgeCaptions(snapshot.WasRestricted)
	for _, language := range state.ListLanguages() {
		captions, convertSpan := state.ListCaptions(language), job.selection.timeline.ConvertSpan
		if job.selection.StartTime.IsZero() { // No frame was on air, so the first caption starts the timeline.
			convertSpan = func(start, end time.Time) (time.Duration, time.Duration) {
				origin := time.UnixMilli(captions[0].StartTime)
				return start.Sub(origin), end.Sub(origin)
			}
		}
		if data := formatWebVTT(captions, snapshot, convertSpan); data != nil {
			files["captions."+language+".vtt"] = data
			if hasAutomaticCaption(captions) {
				automaticLanguages = append(automaticLanguages, language)
			}
		}
	}
	for name, rows := range map[string][][]string{"questions.csv": listQuestionRows(state), "polls.csv": listPollRows(state)} {
		if len(rows) > 1 {
			buffer := bytes.NewBufferString(csvtable.ByteOrderMark)
			_ = csvtable.Write(buffer, rows) // A buffer accepts every write.
			files[name] = buffer.Bytes()
		}
	}
	names = slices.Sorted(maps.Keys(files))
	for _, name := range names {
		if err := job.writeWholeFile(name, files[name]); err != nil {
			return nil, nil, err
		}
	}
	return names, automaticLanguages, nil
}

// formatWebVTT returns the captions whose span convertSpan does not make empty, or nil without any. See history.Timeline.ConvertSpan.
func formatWebVTT(captions []*board.Caption, snapshot *control.Snapshot, convertSpan func(start, end time.Time) (time.Duration, time.Duration)) []byte {
	var cues bytes.Buffer
	for index, endTime := range board.ListEndTimes(captions) {
		caption := captions[index]
		if start, end := convertSpan(time.UnixMilli(caption.StartTime), time.UnixMilli(endTime)); end > start {
			fmt.Fprintf(&cues, "\n%s --> %s\n%s%s\n", formatCueTime(start), formatCueTime(end), formatVoiceTag(caption, snapshot), cueEscaper.Replace(caption.Text))
		}
	}
	if cues.Len() == 0 {
		return nil
	}
	header := "WEBVTT\n"
	if hasAutomaticCaption(captions) {
		header = "WEBVTT - automatic captions, which can have errors\n"
	}
	return append([]byte(header), cues.Bytes()...)
}

func hasAutomaticCaption(captions []*board.Caption) bool {
	return slices.ContainsFunc(captions, func(caption *board.Caption) bool { return caption.Source != "" })
}

// formatVoiceTag returns the start of a WebVTT voice span, which needs no end tag in a cue with one voice, or "" without a speaker's name.
func formatVoiceTag(caption *board.Caption, snapshot *control.Snapshot) string {
	if caption.SpeakerID == 0 {
		return ""
	}
	name := strings.Join(strings.Fields(snapshot.GetPerson(caption.Speaker).Name), " ")
	if name == "" {
		return ""
	}
	return "<v " + cueEscaper.Replace(name) + ">"
}

func formatCueTime(offset time.Duration) string {
	return fmt.Sprintf("%02d:%02d:%02d.%03d", int(offset.Hours()), int(offset.Minutes())%60, int(offset.Seconds())%60, offset.Milliseconds()%1000)
}

// listQuestionRows gives times only to the minute, which makes an anonymous question harder to match with a proxy's log.
func listQuestionRows(state *board.Board) [][]string {
	rows := [][]string{{"time_utc", "question", "name", "subject", "state", "votes"}}
	for _, question := range state.CopyQuestions().ListQuestions(func(board.QuestionStatus) bool { return true }) {
		askTime := time.UnixMilli(question.Time).UTC().Format("2006-01-02 15:04")
		rows = append(rows, []string{askTime, question.Text, question.Name, question.Subject, string(question.State), strconv.Itoa(question.VoteCount)})
	}
	return rows
}

func listPollRows(state *board.Board) [][]string {
	rows := [][]string{{"poll", "question", "answer", "votes"}}
	for pollIndex, poll := range slices.DeleteFunc(state.ListPolls(), func(poll board.PollStatus) bool { return !poll.WasOpened }) {
		for index, option := range poll.Options {
			rows = append(rows, []string{strconv.Itoa(pollIndex + 1), poll.Text, option, strconv.Itoa(poll.Counts[index])})
		}
	}
	return rows
}
