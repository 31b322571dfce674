package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"example.com/meshrelay/internal/testbed/checker"
)

// The geometry of one plot in SVG units. The data area lies between the four edges.
const (
	plotWidth, plotHeight                           = 640, 250
	leftEdge, rightEdge, topEdge, bottomEdge        = 58, 620, 30, 190
	legendTop, legendColumnWidth, legendColumnCount = 224, 143, 4
	legendRowHeight                                 = 16
)

// seriesColors are distinguishable with the common forms of colour blindness.
var seriesColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#444444"}

// plotTitles names the timeline keys that can be plotted.
var plotTitles = map[string]string{
	"audio_on_time": "Audio on time", "main_on_time": "Main video on time", "picture_on_time": "Picture on time",
	"thumbnail_on_time": "Thumbnails on time", "egress_share": "Server egress over delivered bytes", "saved_share": "Chunks saved within 2 s",
	"attendee_count": "Attendees", "starving_count": "Attendees that asked for a rescue", "refusal_count": "Refused rescues",
	"stale_request_count": "Stale requests",
}

//go:embed page.html.tmpl
var templateText string

var templates = template.Must(template.New("").Parse(templateText))

// Series is one line of a plot.
type Series struct {
	Label  string
	Points []checker.TimelinePoint
}

// mark is a label at a position.
type mark struct {
	X, Y  float64
	Label string
}

type line struct {
	Legend      mark
	Color, Path string
}

// plot is the input of the SVG template.
type plot struct {
	Title                    string
	Top                      int
	Left, Right, Upper, Base float64
	XTicks, YTicks, Events   []mark
	Lines                    []line
}

// image is a column of plots.
type image struct {
	Width, Height int
	Plots         []plot
}

// axis maps values to positions linearly.
type axis struct {
	low, high, start, end float64
}

func (scale axis) getPosition(value float64) float64 {
	share := (min(max(value, scale.low), scale.high) - scale.low) / (scale.high - scale.low)
	return math.Round(10*(scale.start+share*(scale.end-scale.start))) / 10
}

// getTickStep returns the smallest step of 1, 2 or 5 times a power of 10 that divides span into at most
// count parts.
func getTickStep(span float64, count int) float64 {
	power := math.Pow(10, math.Floor(math.Log10(span/float64(count))))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*float64(count) >= span*(1-1e-9) {
			return factor * power
		}
	}
	return 10 * power
}

func (scale axis) listTicks(step float64, unit string, factor float64) (ticks []mark) {
	for index := math.Ceil(scale.low/step - 1e-9); index*step <= scale.high+step*1e-9; index++ {
		position := scale.getPosition(index * step)
		ticks = append(ticks, mark{position, position, strconv.FormatFloat(math.Round(index*step*factor*1e4)/1e4+0, 'f', -1, 64) + unit})
	}
	return ticks
}

// buildValueAxis covers the measured time; values of the warmup outside that range are clipped.
func buildValueAxis(key string, series []Series) (axis, []mark) {
	low, high, unit, factor := 0.0, 5.0, "", 1.0
	if isShare(key) {
		high, unit, factor = 0.01, "%", 100
	}
	if isShare(key) && key != "egress_share" {
		low, high = 0.995, 1
	}
	for _, current := range series {
		for index := range current.Points {
			if value := getFigure(&current.Points[index], key); current.Points[index].Second >= 0 && !value.IsMissing() {
				low, high = min(low, float64(value)), max(high, float64(value))
			}
		}
	}
	if isShare(key) {
		high = min(high, 1)
	}
	step := getTickStep(high-low, 5)
	scale := axis{math.Floor(low/step+1e-9) * step, math.Ceil(high/step-1e-9) * step, bottomEdge, topEdge}
	return scale, scale.listTicks(step, unit, factor)
}

func buildPlot(key string, series []Series, events []checker.EventResult) plot {
	timeAxis := axis{0, 1, leftEdge, rightEdge}
	for _, current := range series {
		for _, point := range current.Points {
			timeAxis.low, timeAxis.high = min(timeAxis.low, float64(point.Second)), max(timeAxis.high, float64(point.Second+1))
		}
	}
	valueAxis, valueTicks := buildValueAxis(key, series)
	result := plot{
		Title: plotTitles[key], Left: leftEdge, Right: rightEdge, Upper: topEdge, Base: bottomEdge,
		XTicks: timeAxis.listTicks(getTickStep(timeAxis.high-timeAxis.low, 12), " s", 1), YTicks: valueTicks,
	}
	for _, event := range events {
		result.Events = append(result.Events, mark{X: timeAxis.getPosition(event.AtSeconds), Label: describeEvent(event)})
	}
	for index, current := range series {
		var path strings.Builder
		command := "M"
		for _, point := range current.Points {
			if value := getFigure(&point, key); value.IsMissing() {
				command = "M"
			} else {
				fmt.Fprintf(&path, "%s%g %g", command, timeAxis.getPosition(float64(point.Second)+0.5), valueAxis.getPosition(float64(value)))
				command = "L"
			}
		}
		legend := mark{float64(leftEdge + index%legendColumnCount*legendColumnWidth), float64(legendTop + index/legendColumnCount*legendRowHeight), current.Label}
		result.Lines = append(result.Lines, line{legend, seriesColors[index%len(seriesColors)], path.String()})
	}
	return result
}

func buildImage(keys []string, series []Series, events []checker.EventResult) image {
	result := image{Width: plotWidth}
	for _, key := range keys {
		current := buildPlot(key, series, events)
		current.Top = result.Height
		result.Plots, result.Height = append(result.Plots, current), result.Height+plotHeight+max((len(series)-1)/legendColumnCount-1, 0)*legendRowHeight
	}
	return result
}

// GetSeries returns the timeline of region, or of the whole meeting if region is empty, under label.
func (report *Report) GetSeries(label, region string) Series {
	if region == "" {
		return Series{label, report.TotalTimeline}
	}
	return Series{label, slices.DeleteFunc(slices.Clone(report.Timeline), func(point checker.TimelinePoint) bool { return point.Region != region })}
}

// WriteOverlay writes an SVG image with one plot for each timeline key, each with all series and events.
func WriteOverlay(writer io.Writer, keys []string, series []Series, events []checker.EventResult) error {
	for _, key := range keys {
		if plotTitles[key] == "" {
			return fmt.Errorf("plot timeline: key is %q, expected one of %s", key, strings.Join(slices.Sorted(maps.Keys(plotTitles)), ", "))
		}
	}
	return templates.ExecuteTemplate(writer, "image", buildImage(keys, series, events))
}

func (report *Report) writePage(writer io.Writer) error {
	keys := []string{"egress_share", "audio_on_time", "main_on_time", "picture_on_time", "thumbnail_on_time", "saved_share", "attendee_count"}
	if report.Total.EgressByCause != nil {
		keys = append(keys, "starving_count", "refusal_count", "stale_request_count")
	}
	var series []Series
	for _, region := range report.RegionNames {
		series = append(series, report.GetSeries(region, region))
	}
	images := make([]image, len(keys))
	for index, key := range keys {
		images[index] = buildImage([]string{key}, series, report.Events)
	}
	return templates.ExecuteTemplate(writer, "page", map[string]any{
		"Title": report.describeRun(), "Commit": report.Commit, "Verdict": report.describeVerdict(), "HasFailed": report.GetError() != nil,
		"Images": images, "Tables": report.buildTables(),
	})
}
