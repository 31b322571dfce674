package console

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/auth"
)

// canRead reports whether claims permit the reports of period. Only the current meeting's removals are
// known, so earlier meetings need an operator, except the source of a rebroadcast.
func (console *Console) canRead(claims auth.Claims, period statistics.Period) bool {
	return claims.Role == auth.Operator || claims.Meeting == period.Meeting || period.Meeting == console.period.Meeting && console.getMeetingControl().IsSourceTeam(&claims)
}

// readPeriod returns the period that the query names. The default is the current meeting.
func (console *Console) readPeriod(request *http.Request, claims auth.Claims) (statistics.Period, error) {
	query := request.URL.Query()
	period := statistics.Period{Meeting: cmp.Or(query.Get("meeting"), console.period.Meeting), Rehearsal: query.Get("rehearsal")}
	if !console.canRead(claims, period) {
		return period, httpapi.NewProblem(http.StatusForbidden, "meeting is %q, expected the token's meeting %q or an operator's token", period.Meeting, claims.Meeting)
	}
	return period, nil
}

type reportEntry struct {
	statistics.Period
	// Start is a Unix time, or 0 for a meeting without an audience so far.
	Start int64 `json:"start"`
}

// serveReportList lists the current meeting, and then the other readable periods from the latest.
func (console *Console) serveReportList(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	listing := console.listParts(request.Context(), console.peers)
	current := statistics.Period{Meeting: console.period.Meeting}
	entries := map[statistics.Period]reportEntry{}
	for id, versions := range listing.copies {
		start := versions[0].FirstSecond
		if startTime, err := time.Parse(rehearsalIDLayout, id.Rehearsal); err == nil { // Also one that nobody joined is the latest.
			start = startTime.Unix()
		}
		if start != 0 && console.canRead(claims, id.Period) {
			entries[id.Period] = reportEntry{Period: id.Period, Start: min(start, cmp.Or(entries[id.Period].Start, start))}
		}
	}
	for key := range listing.lost {
		period := statistics.Period{Meeting: key.GetMeeting()}
		if console.canRead(claims, period) {
			entries[period] = reportEntry{Period: period, Start: entries[period].Start}
		}
	}
	first := reportEntry{Period: current, Start: entries[current].Start}
	delete(entries, current)
	others := slices.SortedFunc(maps.Values(entries), func(left, right reportEntry) int { return cmp.Compare(right.Start, left.Start) })
	httpapi.WriteJSON(writer, append([]reportEntry{first}, others...))
	return nil
}

func (console *Console) buildReport(request *http.Request, claims auth.Claims) (*statistics.Report, error) {
	period, err := console.readPeriod(request, claims)
	if err != nil {
		return nil, err
	}
	parts, warnings := console.collectParts(request.Context(), period, "", statistics.Projection{})
	report := statistics.BuildReport(period, parts, console.Deployment.Settings.Egress.Cap)
	report.Warnings = append(report.Warnings, warnings...)
	if snapshot := console.Server.GetIngestStatus().Control; snapshot != nil && period == console.period {
		report.AddActions(console.getActions(snapshot)) // The Parts may lack the last second.
	}
	if snapshot := console.getMeetingControl(); snapshot != nil && len(report.Log) > 0 {
		report.Log = addReplayCommands(report.Log, snapshot, period)
	}
	return report, nil
}

func (console *Console) serveReport(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	report, err := console.buildReport(request, claims)
	if err != nil {
		return err
	}
	httpapi.WriteJSON(writer, report)
	return nil
}

func (console *Console) serveReportFile(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	name := request.PathValue("file")
	writeFile, isKnown := statistics.GetCSVWriters()[name]
	if !isKnown {
		return httpapi.NewProblem(http.StatusNotFound, "file is %q, expected one of %q", name, slices.Sorted(maps.Keys(statistics.GetCSVWriters())))
	}
	report, err := console.buildReport(request, claims)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/csv; charset=utf-8")
	writer.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
	writer.Header().Set("Cache-Control", "no-store")
	_ = writeFile(report, writer) // It fails only if the client has gone.
	return nil
}

func (console *Console) serveTimeline(writer http.ResponseWriter, request *http.Request, claims auth.Claims) error {
	period, err := console.readPeriod(request, claims)
	if err != nil {
		return err
	}
	query := request.URL.Query()
	scope := statistics.Scope{Region: query.Get("region")}
	if query.Has("site") {
		scope.Site = new(query.Get("site"))
	}
	parts, _ := console.collectParts(request.Context(), period, scope.Region, statistics.Projection{IsTimelineOnly: true, Site: scope.Site})
	httpapi.WriteJSON(writer, statistics.BuildTimeline(parts, scope, console.Deployment.Settings.Egress.Cap))
	return nil
}
