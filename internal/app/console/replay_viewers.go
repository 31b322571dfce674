package console

import (
	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/auth"
)

// NoteReplayViewing is replay.Config.NoteViewing. The next save of the reports stores it.
func (console *Console) NoteReplayViewing(claims auth.Claims, spans [][2]int64) {
	record := statistics.ViewerRecord{Subject: claims.Subject, Name: claims.Name}
	for _, span := range spans {
		record.Spans = append(record.Spans, span)
	}
	console.replayViewers.AddViewing(claims.Meeting, record)
}

func (console *Console) saveReplayViewers() error {
	return console.replayViewers.SaveParts(console.store, console.isDeleted)
}
