package statistics

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/cell"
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
	cell.UDPBlocked:       {"udp_blocked", "UDP blocked", "A firewall blocks UDP to the servers, or a proxy gives a page's TCP another address than its UDP."},
	cell.PeeringOff:       {"peering_off", "Peering off", "The subnet map or a producer turned off peering for this network."},
	cell.ReceiveOnly:      {"receive_only", "Receive-only subnet", "The subnet map makes this network receive-only."},
	cell.UserDeclined:     {"user_declined", "Sharing turned off", "The attendee or the agent's upload_limit turned sharing off."},
	cell.SymmetricNAT:     {"symmetric_nat", "Symmetric NAT", "The NAT maps each destination to another port, so few peers can connect."},
	cell.PeersUnreachable: {"peers_unreachable", "Peers unreachable", "UDP reached the servers but not other attendees; check host firewalls and client isolation."},
	cell.NoAgent:          {"no_agent", "No agent", "Watched directly from a server, in a browser or player that cannot share."},
	cell.AddressHidden:    {"address_hidden", "Address hidden", "The browser hides its address or denies Local Network Access, and the page reached no colleague in its office."},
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
	return int(record.getLongestSharing())
}

func (record *AttendeeRecord) getLongestSharing() cell.Sharing {
	return cell.Sharing(slices.Index(record.Seconds[:], slices.Max(record.Seconds[:])))
}

// getPresentSeconds counts each second once. Without spans, it is the sum over devices, up to the period's length.
func (record *AttendeeRecord) getPresentSeconds(periodSeconds int64) uint32 {
	var total int64
	for _, span := range record.Spans {
		total += span[1] - span[0]
	}
	if len(record.Spans) == 0 {
		for _, seconds := range record.Seconds {
			total += int64(seconds)
		}
	}
	return uint32(min(total, periodSeconds))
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
	// GoodSessionShare omits the people who were owed nothing, and is nil without others.
	GoodSessionShare *float64 `json:"good_session_share"`
	// PeakCount is the most people who were present at once.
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
	// HasGoodSession is nil for a person who was owed nothing.
	HasGoodSession *bool `json:"has_good_session"`
}

// Report is the result of one Period.
type Report struct {
	Period
	// Start and End are zero if the period had no audience.
	Start    time.Time `json:"start,omitzero"`
	End      time.Time `json:"end,omitzero"`
	CapShare float64   `json:"cap_share"`
	// RaisedCapShare is the highest cap that an operator set, or 0. The figures are compared with CapShare all the same.
	RaisedCapShare float64  `json:"raised_cap_share"`
	Reasons        []Reason `json:"reasons"`
	Total          Row      `json:"total"`
	// Rows has each region, followed by its sites.
	Rows      []Row         `json:"rows"`
	Attendees []AttendeeRow `json:"attendees"`
	Timeline  []Point       `json:"timeline"`
	// ReplayViewers is sorted by subject.
	ReplayViewers []ViewerRow `json:"replay_viewers"`
	Actions
	// Warnings name what the report may lack.
	Warnings []string `json:"warnings"`
	// Advice names each office whose pages could not connect to each other, and the remedy.
	Advice []string `json:"advice"`
}

// BuildReport sums parts, which must have distinct IDs.
func BuildReport(period Period, parts []*Part, capShare float64) *Report {
	report := &Report{Period: period, CapShare: capShare, Reasons: GetReasons(), Rows: []Row{}, Attendees: []AttendeeRow{}, Advice: []string{}}
	parts = report.addViewers(parts)
	report.Warnings = append(listWarnings(parts), report.Warnings...)
	for _, part := range parts {
		report.AddActions(part.Actions)
	}
	allParts, hostedAudiences := slices.Clone(parts), groupByServingRegion(parts)
	parts = selectPartsWithSamples(parts)
	everyone, audiences, partsByRegion := audience{}, map[string]audience{}, map[string][]*Part{}
	for _, part := range parts {
		partsByRegion[part.Region] = append(partsByRegion[part.Region], part)
		if audiences[part.Region] == nil {
			audiences[part.Region] = audience{}
		}
		for index := range part.Attendees {
			everyone.addRecord(part, &part.Attendees[index])
			audiences[part.Region].addRecord(part, &part.Attendees[index])
		}
	}
	total, gaps := selectSeries(parts, Scope{}, everyone), findGaps(allParts, everyone)
	report.Total, report.Timeline = buildRow(parts, Scope{}, everyone, capShare), total.getPoints(capShare, gaps)
	if len(parts) > 0 {
		report.Start, report.End = time.Unix(total.firstSecond, 0).UTC(), time.Unix(total.lastSecond+1, 0).UTC()
	}
	report.Warnings = append(report.Warnings, listUnsampledTimes(allParts, hostedAudiences, report.End.Unix())...)
	report.Warnings = append(report.Warnings, listGapWarnings(allParts, gaps)...)
	for _, region := range slices.Sorted(maps.Keys(partsByRegion)) {
		report.Warnings = append(report.Warnings, listOutages(region, parts, hostedAudiences, report.End.Unix())...)
		report.addRegion(parts, region, partsByRegion[region], audiences[region])
	}
	return report
}

// listWarnings names what parts show to be missing.
func listWarnings(parts []*Part) []string {
	warnings, hasPart := []string{}, map[string]bool{}
	for _, part := range parts {
		// A run that started after the end, as after a restore, has a Part with only the Actions.
		if len(part.LiveSpans) > 0 || part.hasSamples() || part.IsFromVersion1 {
			hasPart[part.getServingRegion()] = true
		}
	}
	for _, part := range selectPartsWithSamples(parts) {
		if part.IsTruncated {
			warnings = append(warnings, fmt.Sprintf("Server %s lists only its first %d attendees.", part.Server, maxAttendeeCount))
		}
		if part.IsFromVersion1 {
			warnings = append(warnings, "An earlier version recorded this report. It lacks the producers' actions, "+
				"and its on-time shares count only the media that reached an attendee.")
		}
		for _, region := range part.Regions {
			if !hasPart[region] {
				warnings = append(warnings,
					fmt.Sprintf("Region %s is missing: its servers do not answer, were down, or have lost their figures.", region))
			}
		}
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

// AddActions adds one server's Actions. The longest log gives the order, and is followed by the entries that it lacks.
func (report *Report) AddActions(added Actions) {
	longer, shorter := report.Actions, added
	if len(shorter.Log) > len(longer.Log) {
		longer, shorter = shorter, longer
	}
	isListed := map[control.EntryID]bool{}
	for _, entry := range longer.Log {
		isListed[entry.ID] = true
	}
	entries := slices.DeleteFunc(slices.Clone(shorter.Log), func(entry control.Entry) bool { return isListed[entry.ID] })
	speakers := slices.DeleteFunc(slices.Clone(shorter.Speakers), func(speaker control.SpeakerState) bool {
		return slices.ContainsFunc(longer.Speakers, func(other control.SpeakerState) bool { return other.ID == speaker.ID })
	})
	report.Actions = Actions{Log: slices.Concat(longer.Log, entries), Speakers: slices.Concat(longer.Speakers, speakers)}
	for _, entry := range added.Log {
		if entry.Kind == control.SetEgressCap {
			report.RaisedCapShare = max(report.RaisedCapShare, entry.GetEgressCap())
		}
	}
}

func (report *Report) addRegion(parts []*Part, region string, regionParts []*Part, people audience) {
	sites, faultSeconds := map[string]audience{}, map[string]uint64{}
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
			addSite(part.Attendees[index].Site).addRecord(part, &part.Attendees[index])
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
		report.Advice = append(report.Advice, listAdvice(region, site, sites[site])...)
		for _, subject := range slices.Sorted(maps.Keys(sites[site])) {
			record := sites[site][subject]
			seconds := record.getPresentSeconds(report.End.Unix() - report.Start.Unix())
			report.Attendees = append(report.Attendees, AttendeeRow{
				Region: region, Site: site, Subject: subject, Name: record.Name, Seconds: seconds,
				SupplyingSeconds: min(record.SupplyingSeconds, seconds), ReasonIndex: record.getReasonIndex(), HasGoodSession: record.Session.isGood(),
			})
		}
	}
}

func buildRow(parts []*Part, scope Scope, people audience, capShare float64) Row {
	selected, byRegion := selectSeries(parts, scope, people), map[string]Counts{}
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
		Region: scope.Region, Site: scope.Site, PersonCount: len(people), GoodSessionShare: people.getGoodSessionShare(),
		Figures:        selected.getFigures(capShare, selected.firstSecond, selected.lastSecond+1, byRegion),
		DeliveredBytes: total[DeliveredBytes], EgressBytes: total[EgressBytes], RefusalCount: total[Refusals], RecordingFaults: []string{},
	}
	if selected.occupancy != nil {
		row.PeakCount = selected.occupancy.getPeak()
	} else {
		for _, point := range selected.getPoints(capShare, nil) {
			row.PeakCount = min(max(row.PeakCount, int(math.Ceil(point.AttendeeCount))), row.PersonCount)
		}
	}
	for _, record := range people {
		row.ReasonCounts[record.getReasonIndex()]++
	}
	return row
}
