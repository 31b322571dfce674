package epochlog

import (
	"cmp"
	"slices"
)

// Two copies of a log can diverge, since a spool has two possible directories. The order of their starts is unknown across a
// reboot, so a merged log has several branches. A programStart without an epoch separates two of them.

// decodeRecords returns the intact records of file. Damage can have removed a separator, so each start then has its own branch.
func decodeRecords(file []byte) (records [][]byte, err error) {
	contents, err := fileFormat.DecodeFile(file)
	if err = cmp.Or(err, contents.GetDamageError()); err == nil {
		return contents.Payloads, nil
	}
	for _, payload := range contents.Payloads {
		records = append(records, make([]byte, startBytes), payload)
	}
	return records, err
}

// MergeFiles returns a file with the intact starts of both.
func MergeFiles(file, otherFile []byte) []byte {
	records, _ := decodeRecords(file) // Only intact records count, as in handleRead.
	otherRecords, _ := decodeRecords(otherFile)
	branches := listMissingBranches(otherRecords, records)
	if len(branches) > 0 && len(listMissingBranches(records, otherRecords)) == 0 {
		return otherFile
	}
	return fileFormat.EncodeFile(append(records, branches...))
}

// listMissingBranches returns the branches of records whose last start known lacks, each after a separator and from its last known start on.
func listMissingBranches(records, known [][]byte) (missing [][]byte) {
	separator := make([]byte, startBytes)
	var branch [][]byte
	hasNewStart := false
	for _, payload := range append(slices.Clip(records), separator) {
		switch {
		case slices.Equal(payload, separator):
			if hasNewStart {
				missing = append(append(missing, separator), branch...)
			}
			branch, hasNewStart = nil, false
		case slices.ContainsFunc(known, func(other []byte) bool { return slices.Equal(payload, other) }):
			branch, hasNewStart = [][]byte{payload}, false
		default:
			branch, hasNewStart = append(branch, payload), true
		}
	}
	return missing
}

// isLastOfBranch reports whether no start is known to follow starts[index], in any branch. Of equal starts, only the last counts.
func isLastOfBranch(starts []programStart, index int) bool {
	hasSuccessor := func(index int) bool { return index+1 < len(starts) && starts[index+1].epoch != 0 }
	if starts[index].epoch == 0 || hasSuccessor(index) {
		return false
	}
	for otherIndex, other := range starts {
		if other == starts[index] && (otherIndex > index || hasSuccessor(otherIndex)) {
			return false
		}
	}
	return true
}

// addBootLinks adds a link to each of starts from the previous one of its boot, which can be in another branch.
func addBootLinks(links []Link, starts []programStart) []Link {
	for _, later := range starts {
		var previous programStart
		for _, other := range starts {
			if other.bootID != 0 && other.bootID == later.bootID && other.endTime < later.startTime && other.endTime > previous.endTime {
				previous = other
			}
		}
		if link := previous.linkTo(later); link.IsExact && !slices.Contains(links, link) {
			links = append(links, link)
		}
	}
	return links
}
