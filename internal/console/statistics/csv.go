package statistics

import (
	"io"
	"strconv"
	"strings"

	"example.com/meshrelay/internal/csvtable"
)

func formatShare(share *float64) string {
	if share == nil {
		return ""
	}
	return strconv.FormatFloat(*share, 'f', -1, 64)
}

func formatCount[T int | uint32 | uint64](count T) string {
	return strconv.FormatUint(uint64(count), 10)
}

// GetCSVWriters returns, by file name, the function that writes each CSV file of a report.
func GetCSVWriters() map[string]func(report *Report, output io.Writer) error {
	return map[string]func(*Report, io.Writer) error{"sites.csv": (*Report).writeSitesCSV, "attendees.csv": (*Report).writeAttendeesCSV}
}

// writeSitesCSV writes the total, each region and each site, with one column for each Reason. The total
// carries the warnings, so that an incomplete file says so.
func (report *Report) writeSitesCSV(output io.Writer) error {
	header := []string{
		csvtable.ByteOrderMark + "scope", "region", "site", "people", "peak_audience", "delivered_bytes", "egress_bytes", "egress_share",
		"audio_on_time", "video_on_time", "reduced_share", "refusals", "recording_faults",
	}
	for _, reason := range report.Reasons {
		header = append(header, reason.Key)
	}
	records := [][]string{append(header, "warnings")}
	for _, row := range append([]Row{report.Total}, report.Rows...) {
		scope, site, warnings := "region", "", ""
		if row.Site != nil {
			scope, site = "site", *row.Site
		} else if row.Region == "" {
			scope, warnings = "total", strings.Join(report.Warnings, " ")
		}
		record := []string{
			scope, row.Region, site, formatCount(row.PersonCount), formatCount(row.PeakCount), formatCount(row.DeliveredBytes), formatCount(row.EgressBytes),
			formatShare(row.EgressShare), formatShare(row.AudioOnTime), formatShare(row.VideoOnTime), formatShare(row.ReducedShare),
			formatCount(row.RefusalCount), strings.Join(row.RecordingFaults, "; "),
		}
		for _, count := range row.ReasonCounts {
			record = append(record, formatCount(count))
		}
		records = append(records, append(record, warnings))
	}
	return csvtable.Write(output, records)
}

// writeAttendeesCSV writes each person of each site, and why they did not share.
func (report *Report) writeAttendeesCSV(output io.Writer) error {
	records := [][]string{{csvtable.ByteOrderMark + "region", "site", "subject", "name", "present_seconds", "sharing_seconds", "sharing", "explanation"}}
	for _, row := range report.Attendees {
		reason := report.Reasons[row.ReasonIndex]
		records = append(records, []string{row.Region, row.Site, row.Subject, row.Name, formatCount(row.Seconds), formatCount(row.SupplyingSeconds), reason.Key, reason.Explanation})
	}
	return csvtable.Write(output, records)
}
