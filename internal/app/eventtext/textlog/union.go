package textlog

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/meshrelay/internal/base/record"
)

// Union reads the files of one meeting from several servers. The zero value is empty.
type Union struct {
	records recordSet
	seals   []seal
	// Damage is the first damage of a file. HasInteriorDamage is false if an interrupted append explains all of it.
	Damage            error
	HasInteriorDamage bool
}

// AddFile calls visit for each intact record in data that no earlier file had. It omits the seals.
func (union *Union) AddFile(data []byte, visit func(payload []byte)) error {
	if union.records == nil {
		union.records = recordSet{}
	}
	damage, err := scanFile(data, func(next entry) {
		isNew := union.records.addEntry(next)
		if added, isSeal := parseSeal(next.payload); isSeal {
			added.origin = next.origin
			union.seals = append(union.seals, added)
		} else if isNew || string(union.records[next.origin][next.index]) != string(next.payload) {
			visit(next.payload) // A redacted copy differs from the original, and the reader needs both.
		}
	})
	union.Damage = cmp.Or(union.Damage, record.Contents{Damage: damage}.GetDamageError())
	union.HasInteriorDamage = union.HasInteriorDamage || hasInteriorDamage(damage, len(data))
	return err
}

func hasInteriorDamage(damage []record.Span, sizeBytes int) bool {
	return len(damage) > 0 && (damage[0].Start == 0 || damage[0].End < sizeBytes)
}

// CountMissingRecords returns the number of records that are in no file, although a later one of their origin is, or a seal
// of region lists them. An empty region selects the seals of all.
func (union *Union) CountMissingRecords(region string) (count int) {
	for _, payloads := range union.records {
		for _, payload := range payloads {
			if payload == nil {
				count++
			}
		}
	}
	// Several servers can seal at once, and any one seal of a region's latest generation suffices.
	lackedCounts := map[string]int{}
	for _, last := range union.seals {
		isSuperseded := last.Generation < math.MaxUint32 && union.HasSeal(last.Region, last.Generation+1)
		if last.IsPartial || isSuperseded || region != "" && last.Region != region {
			continue
		}
		lackedCount := union.countLackedRecords(last)
		if previous, isKnown := lackedCounts[last.Region]; !isKnown || lackedCount < previous {
			lackedCounts[last.Region] = lackedCount
		}
	}
	return count + slices.Max(append(slices.Collect(maps.Values(lackedCounts)), 0))
}

// countLackedRecords counts the records that last and its partial seals list, and that follow all those of their origin in union.
func (union *Union) countLackedRecords(last seal) (count int) {
	sealed := Vector{}
	for _, part := range union.seals {
		if part.origin == last.origin {
			sealed.addVector(part.Held)
		}
	}
	for origin, sealedCount := range sealed {
		count += max(sealedCount-len(union.records[origin]), 0)
	}
	return count
}

// HasSeal reports whether region has sealed the meeting in generation or a later one.
func (union *Union) HasSeal(region string, generation uint32) bool {
	return hasSeal(union.seals, region, generation)
}
