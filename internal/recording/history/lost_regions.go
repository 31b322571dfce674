package history

import (
	"slices"
	"time"
)

// minMatchDuration is the time for which a server must have shared a control log with an observer to have written notes itself.
const minMatchDuration = time.Second

// FindLostRegions returns the indexes of the regions whose recording of some period was not collected: another region noted a
// start of one of their servers, and no note of their own is by or about that start. Without a backbone, a speaker of
// that period leaves no trace elsewhere.
func (collector *Collector) FindLostRegions() (regions []int) {
	isCovered := map[ClockID]bool{}
	for _, author := range collector.observers {
		isCovered[author.clock] = true
		for id, match := range author.matches {
			isCovered[id] = isCovered[id] || match.server.Region == author.server.Region
		}
	}
	for _, author := range collector.observers {
		for id, match := range author.matches {
			if !isCovered[id] && match.time.Sub(match.firstTime) >= minMatchDuration {
				regions = append(regions, int(match.server.Region))
			}
		}
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}
