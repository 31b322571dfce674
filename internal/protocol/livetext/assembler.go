package livetext

import (
	"slices"
	"strings"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
)

// assembly is the latest version of one key.
type assembly struct {
	key          string
	version      uint32
	manifestTime clock.Instant
	// fragments has an empty element for each chunk that has not arrived.
	fragments []string
}

// Assembler restores items from the text of verified manifests, in any order and from any server of a region. The manifests'
// times order the versions of a key. The zero value is ready for use.
type Assembler struct {
	// assemblies is ordered by last use.
	assemblies []*assembly
}

// AddText calls handleItem for each changed item that text completes, and for each that it evicts. Item.Time is on the clock of manifestTime.
func (assembler *Assembler) AddText(text []byte, manifestTime clock.Instant, handleItem func(item Item)) {
	for reader := binenc.NewReader(text); reader.GetRemainingBytes() > 0; {
		next, isValid := readChunk(&reader)
		if !isValid {
			return
		}
		current := assembler.getOrAddAssembly(next.key, handleItem)
		if current.version != next.version || len(current.fragments) != int(next.count) {
			if current.fragments != nil && manifestTime < current.manifestTime {
				continue
			}
			current.version, current.fragments = next.version, make([]string, next.count)
		}
		current.manifestTime = max(current.manifestTime, manifestTime)
		if current.fragments[next.index] != "" {
			continue
		}
		if current.fragments[next.index] = next.fragment; !slices.Contains(current.fragments, "") {
			handleItem(Item{Key: next.key, Value: strings.Join(current.fragments, ""), Time: manifestTime.Add(next.offset)})
		}
	}
}

// getOrAddAssembly evicts the least recently used key at MaxItemCount.
func (assembler *Assembler) getOrAddAssembly(key string, handleItem func(item Item)) *assembly {
	found := &assembly{key: key}
	if index := slices.IndexFunc(assembler.assemblies, func(candidate *assembly) bool { return candidate.key == key }); index >= 0 {
		found = assembler.assemblies[index]
		assembler.assemblies = slices.Delete(assembler.assemblies, index, index+1)
	} else if len(assembler.assemblies) == MaxItemCount {
		handleItem(Item{Key: assembler.assemblies[0].key})
		assembler.assemblies = slices.Delete(assembler.assemblies, 0, 1)
	}
	assembler.assemblies = append(assembler.assemblies, found)
	return found
}
