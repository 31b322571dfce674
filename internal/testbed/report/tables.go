package report

import (
	"fmt"
	"io"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"example.com/meshrelay/internal/testbed/checker"
)

// table is text that the terminal summary and the page both show. Its first row is the header.
type table struct {
	Title string
	Rows  [][]string
}

type column struct {
	heading, key string
}

var qualityColumns = []column{
	{"attendees", "attendee_count"}, {"egress", "egress_share"}, {"window", "max_window_egress_share"}, {"mesh", "mesh_egress_share"},
	{"audio", "audio_on_time"}, {"main", "main_on_time"}, {"thumbnail", "thumbnail_on_time"}, {"picture", "picture_on_time"},
	{"late", "main_late"}, {"good audio", "good_audio_attendee_share"}, {"saved", "saved_share"},
	{"good session", "good_session_share"}, {"worst site", "worst_site_good_session_share"}, {"collateral", collateralKey},
}

var delayColumns = []column{
	{"arrival p50", "audio_arrival_p50_ms"}, {"p99", "audio_arrival_p99_ms"}, {"play", "audio_play_p99_ms"}, {"1st audio", "first_audio_p99_ms"},
	{"1st video", "first_video_p99_ms"}, {"max gap", "longest_audio_gap_ms"}, {"queue", "uplink_queue_p99_ms"}, {"merge", "merge_p99_ms"}, {"upload", "upload_per_delivered"},
	{"site", "site_copies"}, {"changes", "quality_changes_per_minute"}, {"stale", "stale_request_share"}, {"starving", "max_starving_count"},
	{"busiest server", "max_server_attendee_share"},
}

// getFigure returns the numeric field of the struct at record whose JSON key is key, or NaN.
func getFigure(record any, key string) checker.Figure {
	for field, value := range reflect.ValueOf(record).Elem().Fields() {
		if field.Tag.Get("json") == key && value.CanConvert(reflect.TypeFor[float64]()) {
			return checker.Figure(value.Convert(reflect.TypeFor[float64]()).Float())
		}
	}
	return checker.Figure(math.NaN())
}

func isShare(key string) bool {
	return strings.HasSuffix(key, "_share") || strings.HasSuffix(key, "_on_time") || key == "main_late"
}

func formatFigure(key string, figure checker.Figure) string {
	switch value := float64(figure); {
	case figure.IsMissing():
		return "-"
	case key == "audio_on_time" || key == interpretationKey || key == "saved_share" || key == collateralKey:
		return fmt.Sprintf("%.3f%%", 100*value)
	case isShare(key):
		return fmt.Sprintf("%.2f%%", 100*value)
	case value == math.Trunc(value):
		return fmt.Sprintf("%.0f", value)
	default:
		return fmt.Sprintf("%.2f", value)
	}
}

func describeEvent(event checker.EventResult) string {
	return fmt.Sprintf("%s at %g s", event.Action, event.AtSeconds)
}

func (report *Report) describeRun() string {
	return strings.TrimSpace(fmt.Sprintf("%s (%s, scale %g, seed %d) %s", report.Scenario, report.Mode, report.Scale, report.Seed, strings.Join(report.Settings, " ")))
}

func (report *Report) describeVerdict() string {
	if err := report.GetError(); err != nil {
		return "FAILED: " + err.Error()
	}
	if len(report.UnservedClasses) == 0 {
		return "No violation."
	}
	var names []string
	for _, unserved := range report.UnservedClasses {
		names = append(names, unserved.Class+" in "+unserved.Region)
	}
	return "No violation, but this network cannot carry everybody's audio under the egress cap. Not even audio is due to: " +
		strings.Join(names, ", ") + ". The cap was judged only in the regions' windows."
}

func (report *Report) buildTables() []table {
	scopes := slices.Concat([]scope{{"total", report.Total}}, selectScopes("", report.RegionNames, report.Regions), selectScopes("class ", report.ClassNames, report.Classes))
	tables := []table{
		buildFigureTable("Egress and quality", scopes, qualityColumns), buildFigureTable("Delays in ms (p99), and cost", scopes, delayColumns),
		buildFigureTable("Languages", report.selectLanguages(), languageColumns), buildRewindTable(scopes),
		buildCauseTable(scopes), report.buildProcessTable(), report.buildEventTable(), report.buildTargetTable(), report.buildViolationTable(),
	}
	return slices.DeleteFunc(tables, func(candidate table) bool { return len(candidate.Rows) < 2 })
}

func buildFigureTable(title string, scopes []scope, columns []column) table {
	rows := [][]string{{""}}
	for _, selected := range columns {
		rows[0] = append(rows[0], selected.heading)
	}
	for _, current := range scopes {
		row := []string{current.name}
		for _, selected := range columns {
			row = append(row, formatFigure(selected.key, getFigure(&current.figures, selected.key)))
		}
		rows = append(rows, row)
	}
	return table{title, rows}
}

func buildCauseTable(scopes []scope) table {
	rows := [][]string{{"", "seeds", "rescues", "leases", "server-fed", "control", "of which TCP", "peer requests", "rescue requests", "refusals"}}
	for _, current := range scopes {
		if causes := current.figures.EgressByCause; causes != nil && !strings.HasPrefix(current.name, "class ") {
			row := []string{current.name}
			for _, share := range []checker.Figure{causes.Seeds, causes.Rescues, causes.Leases, causes.ServerFed, causes.Control, causes.TCP} {
				row = append(row, formatFigure("egress_share", share))
			}
			for _, count := range []int64{current.figures.ChunkRequestCount, current.figures.RescueRequestCount, current.figures.RefusalCount} {
				row = append(row, strconv.FormatInt(count, 10))
			}
			rows = append(rows, row)
		}
	}
	return table{"Egress by cause", rows}
}

func (report *Report) buildProcessTable() table {
	if report.Total.ServerCPUSeconds.IsMissing() && report.EmulatorLagP99.IsMissing() {
		return table{}
	}
	return table{"Processes", [][]string{
		{"server CPU s", "attendees per core", "largest server MiB", "emulator lag p99 ms"},
		{
			formatFigure("", report.Total.ServerCPUSeconds), formatFigure("", report.Total.AttendeesPerServerCore),
			formatFigure("", report.Total.ServerMaxResidentBytes/(1<<20)), formatFigure("", report.EmulatorLagP99),
		},
	}}
}

func (report *Report) buildEventTable() table {
	rows := [][]string{{"event", "recovery_s", "longest audio gap ms", "max audio loss ms"}}
	for _, event := range report.Events {
		recovery := formatFigure("", checker.Figure(event.RecoverySeconds))
		if event.IsUnrecovered {
			recovery = "at least " + recovery
		}
		rows = append(rows, []string{describeEvent(event), recovery, strconv.FormatInt(event.LongestAudioGap, 10), strconv.FormatInt(event.MaxAudioLoss, 10)})
	}
	return table{"Events", rows}
}

func (report *Report) buildTargetTable() table {
	rows, metCount := [][]string{{"figure", "worst scope", "value", "target", ""}}, 0
	for _, target := range report.Targets {
		comparison, verdict := ">= ", "MISSED"
		if target.IsMaximum {
			comparison = "<= "
		}
		if target.IsMet {
			verdict, metCount = "met", metCount+1
		} else if target.Value.IsMissing() {
			verdict = "no data"
		}
		rows = append(rows, []string{target.Key, target.Scope, formatFigure(target.Key, target.Value), comparison + formatFigure(target.Key, checker.Figure(target.Limit)), verdict})
	}
	return table{fmt.Sprintf("Targets: %d of %d met", metCount, len(report.Targets)), rows}
}

func (report *Report) buildViolationTable() table {
	rows := [][]string{{"violation", "count", "run time s", "example"}}
	for violation := range checker.Violation(checker.ViolationCount) {
		name := violation.String()
		for _, example := range report.Examples[name] {
			rows = append(rows, []string{name, strconv.FormatInt(report.Violations[name], 10), fmt.Sprintf("%.3f", example.RunSeconds), example.Node + " " + example.Detail})
		}
	}
	return table{"Violations", rows}
}

// WriteSummary writes the report's tables as aligned text.
func (report *Report) WriteSummary(writer io.Writer) error {
	var text strings.Builder
	text.WriteString(report.describeRun() + "\n")
	for _, current := range report.buildTables() {
		text.WriteString("\n" + current.Title + "\n")
		for _, row := range current.Rows {
			text.WriteString(strings.Join(row, "\t") + "\n")
		}
	}
	text.WriteString("\n" + report.describeVerdict() + "\n")
	aligner := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(aligner, text.String()); err != nil {
		return fmt.Errorf("write report summary: %w", err)
	}
	return aligner.Flush()
}
