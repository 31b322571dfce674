package eventtext

import (
	"net/http"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
)

// sourceReportLimit applies to each subject. It admits several sources that share a link.
var sourceReportLimit = rateLimit{name: "reports", interval: 200 * time.Millisecond, burstCount: 20}

// postSourceReport stores a board.SourceReport, and returns the board.SourceStatus that tells the source what to post.
func (service *Service) postSourceReport(current call) (any, error) {
	var report board.SourceReport
	if err := current.readBody(&report); err != nil {
		return nil, err
	}
	if current.control.Phase == control.Ended {
		return nil, httpapi.NewProblem(http.StatusConflict, "the meeting has ended")
	}
	// A server that lacks the other sources' reports would make every source active.
	log := service.config.Store.GetCurrentLog()
	if err := httpapi.DelayRequest(current.request, func() bool { return !log.IsCaughtUp() }); err != nil {
		return nil, err
	}
	now, err := service.readRequestTime(current)
	if err != nil {
		return nil, err
	}
	err = service.saveRecord(current.request.Context(), func(state *board.Board) ([]byte, error) {
		record, err := state.PrepareSourceReport(&report, now)
		if err != nil {
			return nil, err
		}
		return record, service.limits.admitRequest(native.ReadClock(), sourceReportLimit, current.claims.Subject)
	})
	if err != nil {
		return nil, err
	}
	status := board.SourceStatus{SourceReport: report}
	return &status, service.useBoard(func(state *board.Board) error {
		for _, listed := range state.ListSources(now) {
			if listed.ID == report.ID {
				status = listed
			}
		}
		return nil
	})
}
