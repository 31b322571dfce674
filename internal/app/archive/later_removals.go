package archive

import (
	"io/fs"
	"slices"

	"example.com/meshrelay/internal/protocol/control"
)

// laterRemovals has the pseudonyms of a meeting's speakers whom a producer has removed from a later meeting. Releases without
// control.AcceptLoss accepted a loss in that way.
type laterRemovals []string

func (removals laterRemovals) hasSubject(subject string) bool {
	return slices.Contains(removals, control.GetPseudonym(subject))
}

// findLaterRemovals returns the subjects of entries, a meeting's log, that one of removalEntries removes after the last of them.
func findLaterRemovals(entries, removalEntries []control.Entry) (removals laterRemovals) {
	if len(entries) == 0 {
		return nil
	}
	lastTime := slices.MaxFunc(entries, func(left, right control.Entry) int { return left.Time.Compare(right.Time) }).Time
	pseudonyms := map[string]bool{}
	for _, entry := range entries {
		if entry.Subject != "" {
			pseudonyms[control.GetPseudonym(entry.Subject)] = true
		}
	}
	for _, entry := range removalEntries {
		if entry.Time.After(lastTime) && pseudonyms[control.GetPseudonym(entry.Text)] {
			removals = append(removals, control.GetPseudonym(entry.Text))
		}
	}
	return removals
}

// readRemovalEntries returns the removals in the logs of the meetings other than excludedMeeting in the data directory files.
func readRemovalEntries(files fs.FS, excludedMeeting string) (entries []control.Entry) {
	logs, _ := (&Refiller{Files: files, Meeting: excludedMeeting}).readEarlierLogs()
	for _, file := range logs {
		entries = append(entries, selectRemovalEntries(file.Entries)...)
	}
	return entries
}

func selectRemovalEntries(entries []control.Entry) []control.Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(entry control.Entry) bool { return entry.Kind != control.RevokeSubject || entry.IsReturn })
}
