package archive

import (
	"fmt"
	"slices"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// Status tells whether an export or a backup has everything that was saved.
type Status string

const (
	// Complete means that every region has sealed the meeting, every period on air has a closing record or an accepted loss, and nothing is missing.
	Complete Status = "complete"
	// Unverified means that no saved chunk is known to be missing, and the sources do not prove completeness.
	Unverified Status = "unverified"
	// Incomplete means that something is missing or withheld.
	Incomplete Status = "incomplete"
)

// Verdict is a Status with its reasons.
type Verdict struct {
	Status Status `json:"status"`
	// Problems explains a Status other than Complete, and has the warnings.
	Problems []string `json:"problems"`
	// failureCount is the number of Problems that are no warnings. gaps has the gap of each that names one.
	failureCount int
	gaps         []history.Gap
}

// GetSoleGaps returns the speakers' gaps if Status would be Complete without them, and otherwise nil.
func (verdict *Verdict) GetSoleGaps() []history.Gap {
	if verdict.failureCount > len(verdict.gaps) {
		return nil
	}
	return verdict.gaps
}

// AddProblem adds a line to Problems, and lowers Status to status. A warning has the status Complete.
func (verdict *Verdict) AddProblem(status Status, format string, arguments ...any) {
	if verdict.Status == Complete || status == Incomplete {
		verdict.Status = status
	}
	if status != Complete {
		verdict.failureCount++
	}
	verdict.Problems = append(verdict.Problems, fmt.Sprintf(format, arguments...))
}

// ServerState tells how a server's copy was read.
type ServerState string

const (
	// Missing means that no source gave the server's files.
	Missing ServerState = "missing"
	// Unconfirmed means that the source is a directory, or a server that is stale.
	Unconfirmed ServerState = "unconfirmed"
	// Reconciled means that the source is a server that is not stale.
	Reconciled ServerState = "reconciled"
)

// ServerReport is one server's part in an export.
type ServerReport struct {
	Region string      `json:"region"`
	Name   string      `json:"name"`
	State  ServerState `json:"state"`
}

// Report says what ReadChunks found.
type Report struct {
	Verdict
	Servers []ServerReport `json:"servers"`
	// ChunkCount is the number of media chunks. GapChunkCount is the number of counters that are absent
	// although a later one of their stream is present; in a complete export none of them was ever saved.
	ChunkCount    uint64 `json:"chunk_count"`
	GapChunkCount uint64 `json:"gap_chunk_count"`
	// Missing has the chunks that were sealed or acknowledged, and that no source could supply.
	Missing []MissingChunks `json:"missing"`
	// AcceptedLosses has the speakers whose media can be absent without lowering Status.
	AcceptedLosses []AcceptedLoss `json:"accepted_losses"`
	// HasWholeSeal is true if every region has sealed the meeting, and no sealed chunk is missing.
	HasWholeSeal bool `json:"-"`
}

// MissingChunks is the missing part of one stream. Speaker 0 is a server's history of the programme.
type MissingChunks struct {
	Speaker    media.SpeakerID `json:"speaker"`
	Kind       string          `json:"kind"`
	Epoch      string          `json:"epoch"`
	ChunkCount uint64          `json:"chunk_count"`
	// FirstCounter and LastCounter are those of the first and the last missing chunk.
	FirstCounter uint32 `json:"first_counter"`
	LastCounter  uint32 `json:"last_counter"`
}

func (missing MissingChunks) String() string {
	owner := fmt.Sprintf("speaker %d's %s stream", missing.Speaker, missing.Kind)
	if missing.Speaker == 0 {
		owner = "the programme's history"
	}
	return fmt.Sprintf("%d acknowledged chunks of %s are missing (epoch %s, counters %d to %d): every copy is damaged, lost or unreadable",
		missing.ChunkCount, owner, missing.Epoch, missing.FirstCounter, missing.LastCounter)
}

func listMissingChunks(missing ranges.Set) []MissingChunks {
	list := []MissingChunks{}
	for index, part := range missing {
		if index == 0 || missing[index-1].Stream != part.Stream {
			list = append(list, MissingChunks{
				Speaker: part.Stream.Speaker, Kind: part.Stream.Kind.String(), Epoch: fmt.Sprintf("%016x", uint64(part.Stream.Epoch)),
				FirstCounter: part.First,
			})
		}
		last := &list[len(list)-1]
		last.ChunkCount, last.LastCounter = last.ChunkCount+uint64(part.End-part.First), part.End-1
	}
	return list
}

func isHistory(part ranges.Range) bool { return history.IsHistoryStream(part.Stream) }

// buildReport accepts the absence of the chunks that rule, which may be nil, proves off air.
func (archive *Archive) buildReport(rule *history.Rule) Report {
	report := Report{Verdict: Verdict{Status: Complete, Problems: []string{}}, AcceptedLosses: []AcceptedLoss{}}
	for _, state := range archive.sources {
		for _, err := range []error{state.listError, state.readError, state.damage} {
			if err != nil {
				report.AddProblem(Complete, "%v: %v", state.source, err)
			}
		}
	}
	absent := archive.getExpectedChunks().GetDifference(archive.visited)
	unneeded := absent.GetIntersection(archive.extent.GetChunksAfterEnd())
	if !slices.ContainsFunc(archive.GetRegions(), func(region segment.RegionNames) bool {
		return !archive.seal.HasRegion(region.Name) && !archive.WasParked(region)
	}) {
		unneeded.AddSet(absent.GetDifference(archive.seal.Chunks))
	}
	if rule != nil {
		unneeded.AddSet(rule.SelectOffAirChunks(&archive.extent, absent))
	}
	if len(unneeded) > 0 {
		report.AddProblem(Complete, "the sources lack %d off-air chunks or notes of the servers; no on-air media is among them", unneeded.GetCounterCount())
	}
	report.Missing = listMissingChunks(absent.GetDifference(unneeded))
	for _, missing := range report.Missing {
		report.AddProblem(Incomplete, "%v", missing)
	}
	exported := slices.DeleteFunc(slices.Clone(archive.visited), isHistory)
	report.ChunkCount = exported.GetCounterCount()
	report.GapChunkCount = exported.GetPrefixes().GetDifference(exported).GetDifference(archive.deleted).GetCounterCount()
	archive.reportRegions(&report)
	report.HasWholeSeal = report.Status == Complete
	return report
}

func (archive *Archive) reportRegions(report *Report) {
	for _, index := range archive.findRemovedRegions() {
		report.AddProblem(Incomplete,
			"region number %d took part in the meeting, and is no longer in the deployment; expected its servers' data directories", index+1)
	}
	for regionIndex, region := range archive.GetRegions() {
		for serverIndex, name := range region.Servers {
			if name != segment.VacantName {
				report.Servers = append(report.Servers, ServerReport{Region: region.Name, Name: name, State: archive.getServerState(regionIndex, serverIndex)})
			}
		}
		isRestored := func(state *sourceState) bool {
			return state.listing.IsRestored && state.listing.Identity.Region == regionIndex
		}
		switch {
		case archive.WasParked(region) && archive.seal.HasRegion(segment.GetRestoredName(region.Name)):
			report.AddProblem(Unverified, "region %s was restored from a backup before it was parked, and can have saved more after that backup", region.Name)
		case archive.seal.HasRegion(region.Name), archive.WasParked(region):
		case archive.hasUnreadableSegments(regionIndex):
			report.AddProblem(Incomplete, "region %s has segments that none of its sources can read; correct the errors in the warnings", region.Name)
		case slices.ContainsFunc(archive.sources, isRestored):
			report.AddProblem(Unverified, "region %s was restored from a backup that it had not sealed, and can have saved more after that backup", region.Name)
		default:
			report.AddProblem(Unverified, "region %s has not sealed the meeting in any source; it does once the meeting is over, "+
				"and all its servers but one are running and not stale", region.Name)
		}
	}
}

// hasUnreadableSegments reports whether region has sources, and each has a segment whose chunks are unknown.
func (archive *Archive) hasUnreadableSegments(region int) bool {
	states := slices.DeleteFunc(slices.Clone(archive.sources), func(state *sourceState) bool {
		return state.listError != nil || state.listing.Identity.Region != region
	})
	return len(states) > 0 && !slices.ContainsFunc(states, func(state *sourceState) bool { return !state.hasUnknownSegment })
}

// getServerState returns the best state among the sources of one server.
func (archive *Archive) getServerState(region, server int) ServerState {
	state := Missing
	for _, source := range archive.sources {
		switch listing := &source.listing; {
		case source.listError != nil || listing.Identity.Region != region || listing.Identity.Server != server:
		case listing.IsReconciled:
			return Reconciled
		default:
			state = Unconfirmed
		}
	}
	return state
}
