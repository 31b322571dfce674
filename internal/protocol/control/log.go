package control

import (
	"slices"
)

// Log is a grow-only set of entries with their causal order. It tolerates missing parents.
type Log struct {
	// entries is in the order of arrival, and indexes has each entry's position in it.
	entries []*Entry
	indexes map[EntryID]int
	// ordered has the same entries, ordered by compareEntries.
	ordered []*Entry
	// startModeCounts has the number of entries by startMode, and hasReturnToWaiting is true if one is of that kind.
	startModeCounts    [startModeCount]int
	hasReturnToWaiting bool
}

// NewLog returns the set of entries, which may contain duplicates.
func NewLog(entries ...Entry) *Log {
	log := &Log{indexes: map[EntryID]int{}}
	for _, entry := range entries {
		log.addEntry(&entry)
	}
	return log
}

func (log *Log) hasEntry(id EntryID) bool {
	_, isKnown := log.indexes[id]
	return isKnown
}

func (log *Log) addEntry(entry *Entry) {
	if log.hasEntry(entry.ID) {
		return
	}
	log.indexes[entry.ID] = len(log.entries)
	log.entries = append(log.entries, entry)
	log.startModeCounts[entry.startMode]++
	log.hasReturnToWaiting = log.hasReturnToWaiting || entry.Kind == ReturnToWaiting
	position, _ := slices.BinarySearchFunc(log.ordered, entry, compareEntries)
	log.ordered = slices.Insert(log.ordered, position, entry)
}

// GetEntries returns the entries in an order that is equal on all servers. An entry follows all that its issuer had.
func (log *Log) GetEntries() []Entry { return copyEntries(log.ordered) }

func copyEntries(entries []*Entry) []Entry {
	copies := make([]Entry, len(entries))
	for index, entry := range entries {
		copies[index] = *entry
	}
	return copies
}

// newAncestry returns a function that reports whether an entry happens before one of successors.
func (log *Log) newAncestry(successors []*Entry) func(entry *Entry) bool {
	if len(successors) == 0 {
		return func(*Entry) bool { return false }
	}
	ancestors := &closedSet{log: log}
	for _, successor := range successors {
		ancestors.addClosure(successor.parents...)
	}
	last := slices.MaxFunc(successors, compareEntries)
	return func(entry *Entry) bool {
		if entry.IsVersion1 {
			return compareEntries(entry, last) < 0
		}
		return ancestors.hasEntry(entry)
	}
}

// closedSet is a subset of a log that has the ancestors of each member. Its heads, the members without a
// successor in it, therefore describe it. Version 1 entries are members of every set.
type closedSet struct {
	log *Log
	// members is indexed like log.entries, and may be shorter.
	members []bool
	count   int
	heads   []EntryID
}

func (set *closedSet) hasIndex(index int) bool {
	return (index < len(set.members) && set.members[index]) || set.log.entries[index].IsVersion1
}

func (set *closedSet) hasEntry(entry *Entry) bool { return set.hasIndex(set.log.indexes[entry.ID]) }

// addClosure adds those of ids that the log has, and their ancestors.
func (set *closedSet) addClosure(ids ...EntryID) {
	for _, id := range ids {
		if index, isKnown := set.log.indexes[id]; !isKnown || set.hasIndex(index) {
			continue
		}
		set.members = append(set.members, make([]bool, len(set.log.entries)-len(set.members))...)
		for stack := []EntryID{id}; len(stack) > 0; {
			next := stack[len(stack)-1]
			stack = stack[:len(stack)-1]
			index, isKnown := set.log.indexes[next]
			switch {
			case !isKnown:
			case set.hasIndex(index):
				set.heads = slices.DeleteFunc(set.heads, func(head EntryID) bool { return head == next })
			default:
				set.members[index] = true
				set.count++
				stack = append(stack, set.log.entries[index].parents...)
			}
		}
		set.heads = append(set.heads, id)
	}
}

// getHeads returns at most maxCount heads, the latest first. Fewer heads describe a subset.
func (set *closedSet) getHeads(maxCount int) []EntryID {
	heads := slices.SortedFunc(slices.Values(set.heads), func(left, right EntryID) int {
		return compareEntries(set.log.entries[set.log.indexes[right]], set.log.entries[set.log.indexes[left]])
	})
	return heads[:min(len(heads), maxCount)]
}
