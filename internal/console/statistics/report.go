package statistics

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/cell"
)

// Reason tells whether an attendee uploaded to others, or why not.
type Reason struct {
	Key         string `json:"key"`
	Label       string `json:"label"`
	Explanation string `json:"explanation"`
}

// reasons has the entry of each cell.Sharing at its index, and then that of an attendee who shared.
var reasons = [cell.SharingCount + 1]Reason{
	cell.CanShare:         {"not_needed", "Not needed", "Able to share, but other attendees or the servers supplied everyone."},
	cell.UDPBlocked:       {"udp_blocked", "UDP blocked", "A firewall blocks UDP to the servers, so the agent used the TCP fallback."},
	cell.PeeringOff:       {"peering_off", "Peering off", "The subnet map or a producer turned off peering for this network."},
	cell.ReceiveOnly:      {"receive_only", "Receive-only subnet", "The subnet map makes this network receive-only."},
	cell.UserDeclined:     {"user_declined", "Sharing turned off", "The attendee or the agent's upload_limit turned sharing off."},
	cell.SymmetricNAT:     {"symmetric_nat", "Symmetric NAT", "The NAT maps each destination to another port, so few peers can connect."},
	cell.PeersUnreachable: {"peers_unreachable", "Peers unreachable", "UDP reached the servers but not other attendees; check host firewalls and client isolation."},
	cell.NoAgent:          {"no_agent", "No agent", "Watched in a browser without the agent, directly from a server."},
	sharedIndex:           {"shared", "Shared", "Uploaded to other attendees."},
}

const sharedIndex = cell.SharingCount

// GetReasons returns every Reason in the order of Row.ReasonCounts.
func GetReasons() []Reason { return slices.Clone(reasons[:]) }

// getReasonIndex returns sharedIndex, or else the cell.Sharing that applied longest.
func (record *AttendeeRecord) getReasonIndex() int {
	if record.SupplyingSeconds > 0 {
		return sharedIndex
	}
	return slices.Index(record.Seconds[:], slices.Max(record.Seconds[:]))
}

func (record *AttendeeRecord) addRecord(other *AttendeeRecord) {
	record.Name = cmp.Or(record.Name, other.Name)
	record.SupplyingSeconds += other.SupplyingSeconds
	for index, seconds := range other.Seconds {
		record.Seconds[index] += seconds
	}
}

// Row sums one scope over the whole period.
type Row struct {
	Region string `json:"region"`
	// Site is nil for a region or the total, and empty for the attendees outside the subnet map.
	Site *string `json:"site"`
	Figures
	// PersonCount counts distinct subjects, and ReasonCounts divides it by Reason.
	PersonCount  int               `json:"person_count"`
	ReasonCounts [len(reasons)]int `json:"reason_counts"`
	// PeakCount is the highest mean audience of one step of the timeline.
	PeakCount      int    `json:"peak_count"`
	DeliveredBytes uint64 `json:"delivered_bytes"`
	EgressBytes    uint64 `json:"egress_bytes"`
	RefusalCount   uint64 `json:"refusal_count"`
	// RecordingFaults describes the disk faults of a region's servers.
	RecordingFaults []string `json:"recording_faults"`
}

// AttendeeRow is one person in one site.
type AttendeeRow struct {
	Region           string `json:"region"`
	Site             string `json:"site"`
	Subject          string `json:"subject"`
	Name             string `json:"name"`
	Seconds          uint32 `json:"seconds"`
	SupplyingSeconds uint32 `json:"supplying_seconds"`
	// ReasonIndex is an index of Report.Reasons.
	ReasonIndex int `json:"reason_index"`
}

// Report is the result of one Period.
type Report struct {
	Period
	// Start and End are zero if the period had no audience.
	Start    time.Time `json:"start,omitzero"`
	End      time.Time `json:"end,omitzero"`
	CapShare float64   `json:"cap_share"`
	Reasons  []Reason  `json:"reasons"`
	Total    Row       `json:"total"`
	// Rows has each region, followed by its sites.
	Rows      []Row         `json:"rows"`
	Attendees []AttendeeRow `json:"attendees"`
	Timeline  []Point       `json:"timeline"`
	// Warnings name what the report may lack.
	Warnings []string `json:"warnings"`
}

// audience holds the records of a scope by subject.
type audience map[string]*AttendeeRecord

func (people audience) addRecord(record *AttendeeRecord) {
	if people[record.Subject] == nil {
		people[record.Subject] = &AttendeeRecord{Subject: record.Subject}
	}
	people[record.Subject].addRecord(record)
}

// BuildReport sums parts, which must have distinct IDs.
func BuildReport(period Period, parts []*Part, capShare float64) *Report {
	report := &Report{Period: period, CapShare: capShare, Reasons: GetReasons(), Rows: []Row{}, Attendees: []AttendeeRow{}, Warnings: []string{}}
	everyone, partsByRegion := audience{}, map[string][]*Part{}
	for _, part := range parts {
		partsByRegion[part.Region] = append(partsByRegion[part.Region], part)
		for index := range part.Attendees {
			everyone.addRecord(&part.Attendees[index])
		}
		if part.IsTruncated {
			report.Warnings = append(report.Warnings, fmt.Sprintf("Server %s lists only its first %d attendees.", part.Server, maxAttendeeCount))
		}
	}
	total := selectSeries(parts, Scope{})
	report.Total, report.Timeline = buildRow(parts, Scope{}, everyone, capShare), total.getPoints(capShare)
	if len(parts) > 0 {
		report.Start, report.End = time.Unix(total.firstSecond, 0).UTC(), time.Unix(total.lastSecond+1, 0).UTC()
	}
	for _, region := range slices.Sorted(maps.Keys(partsByRegion)) {
		report.addRegion(parts, region, partsByRegion[region])
	}
	return report
}

func (report *Report) addRegion(parts []*Part, region string, regionParts []*Part) {
	people, sites, faultSeconds := audience{}, map[string]audience{}, map[string]uint64{}
	addSite := func(name string) audience {
		if sites[name] == nil {
			sites[name] = audience{}
		}
		return sites[name]
	}
	for _, part := range regionParts {
		for name := range part.Sites {
			addSite(name)
		}
		for index := range part.Attendees {
			people.addRecord(&part.Attendees[index])
			addSite(part.Attendees[index].Site).addRecord(&part.Attendees[index])
		}
		for health, seconds := range part.RecordingFaultSeconds {
			faultSeconds[part.Server+": "+health] += seconds
		}
	}
	row := buildRow(parts, Scope{Region: region}, people, report.CapShare)
	for _, fault := range slices.Sorted(maps.Keys(faultSeconds)) {
		row.RecordingFaults = append(row.RecordingFaults, fmt.Sprintf("%s for %d s", fault, faultSeconds[fault]))
	}
	report.Rows, report.Total.RecordingFaults = append(report.Rows, row), append(report.Total.RecordingFaults, row.RecordingFaults...)
	for _, site := range slices.Sorted(maps.Keys(sites)) {
		report.Rows = append(report.Rows, buildRow(parts, Scope{Region: region, Site: &site}, sites[site], report.CapShare))
		for _, subject := range slices.Sorted(maps.Keys(sites[site])) {
			record := sites[site][subject]
			attendee := AttendeeRow{Region: region, Site: site, Subject: subject, Name: record.Name, SupplyingSeconds: record.SupplyingSeconds, ReasonIndex: record.getReasonIndex()}
			for _, seconds := range record.Seconds {
				attendee.Seconds += seconds
			}
			report.Attendees = append(report.Attendees, attendee)
		}
	}
}

func buildRow(parts []*Part, scope Scope, people audience, capShare float64) Row {
	selected, byRegion := selectSeries(parts, scope), map[string]Counts{}
	var total Counts
	for region, timelines := range selected.timelines {
		for _, timeline := range timelines {
			for _, bucket := range timeline.Buckets {
				addToMap(byRegion, region, bucket.Counts)
			}
		}
		total.Add(byRegion[region])
	}
	row := Row{
		Region: scope.Region, Site: scope.Site, Figures: selected.getFigures(capShare, selected.lastSecond+1-selected.firstSecond, byRegion), PersonCount: len(people),
		DeliveredBytes: total[DeliveredBytes], EgressBytes: total[EgressBytes], RefusalCount: total[Refusals], RecordingFaults: []string{},
	}
	for _, point := range selected.getPoints(capShare) {
		row.PeakCount = max(row.PeakCount, int(math.Ceil(point.AttendeeCount)))
	}
	for _, record := range people {
		row.ReasonCounts[record.getReasonIndex()]++
	}
	return row
}
