package archive

import (
	"fmt"
	"slices"
	"strings"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// ServerState is how much a server's copy proves.
type ServerState string

const (
	// Missing means that no source gave the server's files.
	Missing ServerState = "missing"
	// Damaged means that the server lists chunks that could not be read from any source.
	Damaged ServerState = "damaged"
	// Unconfirmed means that the files were read, but may be those of an old or empty disk: the server is
	// stale, or the source is a directory.
	Unconfirmed ServerState = "unconfirmed"
	// Outdated means that the files can be a copy from before the last chunk was saved.
	Outdated ServerState = "outdated"
	// Final means that the server is stale or the source is a directory, but the disk was reconciled after the meeting's end.
	Final ServerState = "final"
	// Reconciled means that the server holds every chunk that it ever acknowledged, and all were read.
	Reconciled ServerState = "reconciled"
)

// statesByStrength has the states in ascending order of what they prove.
var statesByStrength = []ServerState{Missing, Damaged, Outdated, Unconfirmed, Final, Reconciled}

// ServerReport is one server's part in an export.
type ServerReport struct {
	Region string      `json:"region"`
	Name   string      `json:"name"`
	State  ServerState `json:"state"`
}

// Report says what ReadChunks found.
type Report struct {
	// IsComplete is true if the chunks that were read must include every chunk saved before Open.
	IsComplete bool `json:"is_complete"`
	// Problems explains each region that is not proven complete, and each failure of a source.
	Problems []string       `json:"problems"`
	Servers  []ServerReport `json:"servers"`
	// ChunkCount is the number of media chunks. GapChunkCount is the number of counters that are absent
	// although a later one of their stream is present; in a complete export none of them was ever saved.
	ChunkCount    uint64 `json:"chunk_count"`
	GapChunkCount uint64 `json:"gap_chunk_count"`
	// Missing has the chunks that were acknowledged, and that no source could supply.
	Missing []MissingChunks `json:"missing"`
	// DependsOnBackup is true if some region is complete only by a directory that can be a backup.
	DependsOnBackup bool `json:"-"`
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

func (archive *Archive) listMissingChunks() []MissingChunks {
	list, missing := []MissingChunks{}, archive.getExpectedChunks().GetDifference(archive.visited)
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

func (archive *Archive) buildReport() Report {
	report := Report{IsComplete: true, Problems: []string{}}
	for _, state := range archive.sources {
		for _, err := range []error{state.listError, state.readError, state.damage} {
			if err != nil {
				report.Problems = append(report.Problems, fmt.Sprintf("%v: %v", state.source, err))
			}
		}
	}
	if count := archive.excludeUncopiedChunks(); count > 0 {
		report.Problems = append(report.Problems, fmt.Sprintf(
			"the directories lack %d off-air chunks that their ledgers list, as copies of running servers can; no playable file needs them", count))
	}
	report.Missing = archive.listMissingChunks()
	for _, missing := range report.Missing {
		report.IsComplete, report.Problems = false, append(report.Problems, missing.String())
	}
	exported := slices.DeleteFunc(slices.Clone(archive.visited), func(part ranges.Range) bool { return history.IsHistoryStream(part.Stream) })
	report.ChunkCount = exported.GetCounterCount()
	gaps := exported.GetPrefixes().GetDifference(exported).GetDifference(archive.deleted)
	report.GapChunkCount = gaps.GetCounterCount()
	hasGaps, speakerProblems := len(gaps.GetDifference(archive.extent.GetChunksAfterEnd())) > 0, archive.describeUnfinishedSpeakers()
	for _, index := range archive.findRemovedRegions() {
		report.IsComplete, report.Problems = false, append(report.Problems, fmt.Sprintf(
			"region number %d took part in the meeting, and is no longer in the deployment; expected its servers' data directories", index+1))
	}
	for regionIndex, region := range archive.GetRegions() {
		counts, countsWithoutBackups := make(map[ServerState]int), make(map[ServerState]int)
		var unreconciled []string
		for serverIndex, name := range region.Servers {
			if name == segment.VacantName {
				continue
			}
			state := archive.getServerState(regionIndex, serverIndex, hasGaps, len(speakerProblems) > 0)
			countsWithoutBackups[archive.getServerState(regionIndex, serverIndex, hasGaps, true)]++
			report.Servers = append(report.Servers, ServerReport{Region: region.Name, Name: name, State: state})
			if counts[state]++; state != Reconciled && state != Final {
				unreconciled = append(unreconciled, fmt.Sprintf("%s is %s", name, state))
			}
		}
		report.DependsOnBackup = report.DependsOnBackup || isRegionComplete(counts) && !isRegionComplete(countsWithoutBackups)
		if !isRegionComplete(counts) {
			report.IsComplete = false
			report.Problems = append(report.Problems, fmt.Sprintf(
				"region %s may lack saved chunks: %s; expected all its servers to be readable, or all but one to be running and reconciled",
				region.Name, strings.Join(unreconciled, ", ")))
			if counts[Outdated] > 0 {
				report.Problems = append(report.Problems, fmt.Sprintf("a directory of region %s can be a copy from before the last chunk was "+
					"saved, since it lacks the end of the meeting or of a speaker's media, or a stream has gaps; export from the running servers", region.Name))
			}
		}
	}
	if !report.IsComplete && slices.ContainsFunc(report.Servers, func(server ServerReport) bool { return server.State == Outdated }) {
		report.Problems = append(report.Problems, speakerProblems...)
	}
	return report
}

// isRegionComplete takes the number of a region's servers in each state. A saved chunk was on two servers. If all but one are
// reconciled, one of the two is. If all were read, the union is what reconciliation would give each of them.
func isRegionComplete(counts map[ServerState]int) bool {
	unreadCount := counts[Missing] + counts[Damaged] + counts[Outdated]
	return unreadCount == 0 || unreadCount+counts[Unconfirmed] == 1 && counts[Reconciled]+counts[Final] > 0
}

// getServerState returns the best state among the sources of one server. If a stream hasGaps, its speaker can have resent
// chunks after the meeting's end. With hasUnfinishedSpeaker, a speaker can have sent later chunks after a directory was copied.
func (archive *Archive) getServerState(region, server int, hasGaps, hasUnfinishedSpeaker bool) ServerState {
	strength := 0
	for _, source := range archive.sources {
		listing, state := &source.listing, Unconfirmed
		if source.listError != nil || listing.Identity.Region != region || listing.Identity.Server != server {
			continue
		}
		switch isSettled := !hasGaps && listing.Control.hasEnded(); {
		case source.hasUnreadChunks || len(source.expected.GetDifference(archive.visited).GetDifference(archive.deleted)) > 0:
			state = Damaged
		case listing.IsReconciled:
			state = Reconciled
		case listing.isPossibleBackup && (!isSettled || hasUnfinishedSpeaker):
			state = Outdated
		case listing.IsFinal && isSettled:
			state = Final
		}
		strength = max(strength, slices.Index(statesByStrength, state))
	}
	return statesByStrength[strength]
}
