package archive

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/history"
)

// AcceptedLoss is a speaker with a gap that a producer or operator has accepted.
type AcceptedLoss struct {
	Subject    string    `json:"subject"`
	Name       string    `json:"name"`
	AcceptedBy string    `json:"accepted_by"`
	Time       time.Time `json:"time"`
}

// acceptances has what excuses a meeting's gaps.
type acceptances struct {
	// entries has the meeting's control.AcceptLoss entries, and can have others.
	entries  []control.Entry
	removals laterRemovals
}

func (archive *Archive) isOver(report *Report) bool {
	return report.HasWholeSeal || slices.ContainsFunc(archive.sources, func(state *sourceState) bool { return state.listing.Control.hasEnded() })
}

// GetRevisions follows ReadChunks, and returns the revisions in the closing record of source.
func (archive *Archive) GetRevisions(source history.Source) recording.Revisions {
	records := archive.extent.GetClosingRecords()
	if index, isFound := records.FindRecord(source.Speaker, source.Epoch); isFound {
		return records[index].Revisions
	}
	return recording.Revisions{}
}

// BuildReport follows ReadChunks, and replaces its report by one that applies rule to the speakers' closing records.
func (archive *Archive) BuildReport(rule *history.Rule) Report {
	report := archive.buildReport(rule)
	archive.reportEmptiedRegions(&report, rule)
	archive.reportSpeakers(&report, rule)
	return report
}

const emptiedRegionFormat = "region %s lost all its disks during %s, and can have recorded media and text that no other region knows of"

// reportEmptiedRegions reports the regions that have signed the seal on empty disks.
func (archive *Archive) reportEmptiedRegions(report *Report, rule *history.Rule) {
	if slices.ContainsFunc(archive.deleted, isHistory) {
		return
	}
	for index, region := range archive.GetRegions() {
		if archive.seal.HasRegion(region.Name) && rule.HasLostAllDisks(index) {
			report.AddProblem(Unverified, emptiedRegionFormat, region.Name, "the meeting")
		}
	}
}

// reportSpeakers omits the gaps of a meeting that is neither ended nor sealed, whose speakers are expected to be on air.
func (archive *Archive) reportSpeakers(report *Report, rule *history.Rule) {
	if !archive.isOver(report) {
		return
	}
	gaps := rule.FindGaps(history.Evidence{
		Extent: &archive.extent, Held: archive.visited.GetUnion(archive.deleted).GetUnion(archive.getExpectedChunks()),
		HasDeletedHistory: slices.ContainsFunc(archive.deleted, isHistory), Restored: awaitedMarks(archive.seal),
	})
	var accepted acceptances
	for _, state := range archive.sources {
		accepted.entries = append(accepted.entries, state.listing.AcceptedLosses.getEntries()...)
		accepted.removals = append(accepted.removals, state.listing.LaterRemovals...)
	}
	report.AcceptedLosses = append(report.AcceptedLosses, report.addGaps(archive.meeting, gaps, accepted)...)
}

// addGaps makes verdict Unverified for each of gaps, or adds a warning for an accepted one.
func (verdict *Verdict) addGaps(meeting string, gaps []history.Gap, accepted acceptances) (losses []AcceptedLoss) {
	for _, gap := range gaps {
		subject := gap.Person.Subject
		description, remedy := describeGap(meeting, gap)
		index := slices.IndexFunc(accepted.entries, func(entry control.Entry) bool {
			return entry.Kind == control.AcceptLoss && entry.Meeting == meeting && entry.Text == control.GetPseudonym(getGapSubject(gap))
		})
		switch {
		case accepted.removals.hasSubject(subject):
		case index >= 0:
			loss := AcceptedLoss{Subject: subject, Name: gap.Person.Name, AcceptedBy: accepted.entries[index].Actor, Time: accepted.entries[index].Time}
			if verdict.AddProblem(Complete, "%s; %s has accepted that loss", description, loss.AcceptedBy); !slices.Contains(losses, loss) {
				losses = append(losses, loss)
			}
		default:
			verdict.gaps = append(verdict.gaps, gap)
			verdict.AddProblem(Unverified, "%s; %saccept the loss of %q (recording accept-loss)", description, remedy, getGapSubject(gap))
		}
	}
	return losses
}

// getGapSubject returns the subject that a control.AcceptLoss names: the person's, or the speaker ID if the control log lacks that.
func getGapSubject(gap history.Gap) string {
	return cmp.Or(gap.Person.Subject, fmt.Sprint(gap.Source.Speaker))
}

// describeGap returns the cause of gap, and the alternative to accepting it.
func describeGap(meeting string, gap history.Gap) (description, remedy string) {
	epoch := fmt.Sprintf("speaker %d in epoch %016x of meeting %s", gap.Source.Speaker, uint64(gap.Source.Epoch), meeting)
	remedy = "open their link on that computer again, or "
	switch gap.Cause {
	case history.OpenRecord:
		return epoch + " was on air or had unsent media at its last contact", remedy
	case history.UnsentChunks:
		return epoch + " had unsent media at its last contact", remedy
	case history.Crash:
		return epoch + " crashed or reloaded on air, or lost its closing record, and its computer has sent all that remains", ""
	case history.LostChunks:
		return epoch + " lost unsent media in a crash or with its spool, and its computer has sent all that remains", ""
	case history.DiskLoss:
		return epoch + " follows a start that had unsent media on a failing disk", ""
	default:
		return fmt.Sprintf("speaker %q was on air in meeting %s without a connection at the end of that time or since, and can have spoken offline",
			gap.Person.Subject, meeting), remedy
	}
}
