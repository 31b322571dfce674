package statistics

import (
	"io"
	"strconv"
	"strings"

	"example.com/meshrelay/internal/base/csvtable"
	"example.com/meshrelay/internal/server/cell"
)

// reasonColumns orders the indexes of reasons. A new one comes last, so that no released column moves.
var reasonColumns = [len(reasons)]cell.Sharing{
	cell.CanShare, cell.UDPBlocked, cell.PeeringOff, cell.ReceiveOnly, cell.UserDeclined, cell.SymmetricNAT, cell.PeersUnreachable, cell.NoAgent,
	sharedIndex, cell.AddressHidden,
}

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
	return map[string]func(*Report, io.Writer) error{
		"sites.csv": (*Report).writeSitesCSV, "attendees.csv": (*Report).writeAttendeesCSV, "replay-viewers.csv": (*Report).writeViewersCSV,
	}
}

// writeSitesCSV writes the total, each region and each site, with one column for each Reason. The total
// carries the warnings, so that an incomplete file says so.
func (report *Report) writeSitesCSV(output io.Writer) error {
	header := []string{
		csvtable.ByteOrderMark + "scope", "region", "site", "people", "peak_audience", "delivered_bytes", "egress_bytes", "egress_share",
		"audio_on_time", "video_on_time", "reduced_share", "refusals", "recording_faults",
	}
	for _, index := range reasonColumns {
		header = append(header, report.Reasons[index].Key)
	}
	records := [][]string{append(header, "warnings", "whep_audio_sent", "whep_video_sent", "good_session_share")}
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
		for _, index := range reasonColumns {
			record = append(record, formatCount(row.ReasonCounts[index]))
		}
		records = append(records, append(record, warnings, formatShare(row.WHEPAudioSent), formatShare(row.WHEPVideoSent), formatShare(row.GoodSessionShare)))
	}
	return csvtable.Write(output, records)
}

// writeAttendeesCSV writes each person of each site, and why they did not share. The first record carries the
// warnings, and holds nothing else if the report has no attendees.
func (report *Report) writeAttendeesCSV(output io.Writer) error {
	header := []string{
		csvtable.ByteOrderMark + "region", "site", "subject", "name", "present_seconds", "sharing_seconds", "sharing", "explanation", "warnings",
	}
	records := [][]string{header}
	for _, row := range report.Attendees {
		reason := report.Reasons[row.ReasonIndex]
		records = append(records, []string{
			row.Region, row.Site, row.Subject, row.Name, formatCount(row.Seconds), formatCount(row.SupplyingSeconds),
			reason.Key, reason.Explanation, "",
		})
	}
	if len(report.Warnings) > 0 {
		if len(records) == 1 {
			records = append(records, make([]string, len(header)))
		}
		records[1][len(header)-1] = strings.Join(report.Warnings, " ")
	}
	return csvtable.Write(output, records)
}
