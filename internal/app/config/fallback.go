package config

import (
	"fmt"
	"slices"
	"strings"
)

// SetFallbackRegions applies assignments of the form REGION=FALLBACK, and validates the result.
func (source *Deployment) SetFallbackRegions(assignments []string) error {
	for _, assignment := range assignments {
		name, fallbackName, _ := strings.Cut(assignment, "=")
		var indices [2]int
		for position, text := range [...]string{name, fallbackName} {
			var err error
			if indices[position], err = source.FindRegion(strings.TrimSpace(text)); err != nil {
				return fmt.Errorf("fallback %q of the form REGION=FALLBACK: %w", assignment, err)
			}
		}
		source.Regions[indices[0]].FallbackRegion = source.Regions[indices[1]].Name
	}
	return source.convertToFile().validate()
}

// resolveFallbackRegions gives each fallback_region the spelling of that region's name. Its servers need a cell for each region that they serve.
func (file *deploymentFile) resolveFallbackRegions() error {
	guestCounts := make([]int, len(file.Regions))
	for regionIndex := range file.Regions {
		region, keyPath := &file.Regions[regionIndex], fmt.Sprintf("regions.%d.fallback_region", regionIndex)
		if region.FallbackRegion == "" {
			continue
		}
		fallback := slices.IndexFunc(file.Regions, func(other regionEntry) bool {
			return strings.EqualFold(other.Name, strings.TrimSpace(region.FallbackRegion))
		})
		if fallback < 0 || fallback == regionIndex {
			return newKeyError(keyPath, "is %q, expected the name of another region", region.FallbackRegion)
		}
		region.FallbackRegion = file.Regions[fallback].Name
		guestCounts[fallback]++
		for _, server := range file.Regions[fallback].Servers {
			if len(server.CellAddresses) <= guestCounts[fallback] {
				return newKeyError(keyPath, "is %q, whose server %s has %d cell_addresses, expected at least %d: one for each region that it serves",
					region.FallbackRegion, server.Name, len(server.CellAddresses), guestCounts[fallback]+1)
			}
		}
	}
	return nil
}
