package replay

import (
	"math"
	"net/http"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// Viewing is the body of a POST to PlaybackPath.
type Viewing struct {
	// Spans has the start and the end, in seconds of the replay, of each part that the page has played so far.
	Spans [][2]int64 `json:"spans"`
}

// noteViewing passes the request's Viewing, within the replay's length, to Config.NoteViewing.
func (library *Library) noteViewing(writer http.ResponseWriter, request *http.Request, claims auth.Claims, replay control.ReplayState) error {
	var body Viewing
	if err := httpapi.ReadJSON(writer, request, &body); err != nil {
		return err
	}
	if len(body.Spans) > statistics.MaxViewerSpanCount {
		return httpapi.NewProblem(http.StatusBadRequest, "spans has %d elements, expected at most %d", len(body.Spans), statistics.MaxViewerSpanCount)
	}
	if stored := library.findStored(replay); stored != nil {
		for index, span := range body.Spans {
			body.Spans[index] = [2]int64{max(span[0], 0), min(span[1], int64(math.Ceil(stored.duration.Seconds())))}
		}
		library.config.NoteViewing(claims, body.Spans)
	}
	return nil
}
