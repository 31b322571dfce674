package archive

import (
	"slices"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/segment"
)

// GetRegions returns the regions and servers that any source names, without the regions that were added after the meeting.
// A directory can be from before one was added or removed, so running servers decide which servers of their regions are retired.
func (archive *Archive) GetRegions() (regions []segment.RegionNames) {
	currentCount := 0
	for _, isRunning := range []bool{true, false} {
		for _, state := range archive.sources {
			if state.listing.IsRunning != isRunning {
				continue
			}
			for index, region := range state.listing.Identity.Regions {
				if index == len(regions) {
					regions = append(regions, segment.RegionNames{Name: region.Name})
				}
				if index >= currentCount {
					regions[index].Servers = uniteServerNames(regions[index].Servers, region.Servers)
				}
			}
		}
		currentCount = len(regions)
	}
	for len(regions) > 1 && archive.isAddedAfterMeeting(len(regions)-1, regions[len(regions)-1]) {
		regions = regions[:len(regions)-1]
	}
	return regions
}

// WasParked reports whether region, a result of GetRegions, is parked, or has been since the meeting was over. The home region then
// has its chunks, commands and text.
func (archive *Archive) WasParked(region segment.RegionNames) bool {
	return len(region.Servers) == 0 || archive.seal.HasRegion(segment.GetParkedName(region.Name))
}

// isAddedAfterMeeting reports whether the region at index has no entry in the meeting's control log, and all its servers
// but one were listed and have nothing of the meeting.
func (archive *Archive) isAddedAfterMeeting(index int, region segment.RegionNames) bool {
	unlisted, isListed := slices.Clone(region.Servers), false
	isOfRegion := func(entry control.Entry) bool { return int(entry.Stamp.Server.Region) == index }
	for _, state := range archive.sources {
		listing := &state.listing
		switch {
		case slices.ContainsFunc(listing.Control.getEntries(), isOfRegion):
			return false
		case state.listError != nil || listing.Identity.Region != index:
		case listing.Control.File != nil || listing.Control.ReadError != "" || len(listing.Segments)+len(listing.Acknowledged) > 0:
			return false
		case (listing.IsRunning || archive.seal.HasRegion(region.Name)) && listing.Identity.Server < len(unlisted):
			unlisted[listing.Identity.Server], isListed = segment.VacantName, true
		}
	}
	return isListed && len(slices.DeleteFunc(unlisted, func(name string) bool { return name == segment.VacantName })) <= 1
}

func uniteServerNames(united, added []string) []string {
	for index, name := range added {
		if index == len(united) {
			united = append(united, name)
		} else if united[index] == segment.VacantName {
			united[index] = name
		}
	}
	return united
}

// findRemovedRegions returns the indexes of the regions that no source names, although they have written to the meeting's control
// log. A region does that when it admits a new speaker.
func (archive *Archive) findRemovedRegions() (indexes []int) {
	regionCount := len(archive.GetRegions())
	for _, state := range archive.sources {
		for _, entry := range state.listing.Control.getEntries() {
			if index := int(entry.Stamp.Server.Region); index >= regionCount && !slices.Contains(indexes, index) {
				indexes = append(indexes, index)
			}
		}
	}
	slices.Sort(indexes)
	return indexes
}

// alignRegions gives all listings the region indexes of the meeting's time, which its control log and history use. The removal
// of a region lowers the later indexes, and only a directory from before it has the earlier ones.
func (archive *Archive) alignRegions() {
	var original []segment.RegionNames
	for _, state := range archive.sources {
		if listing := &state.listing; listing.Control.File != nil && (original == nil || hasLoweredIndex(listing.Identity.Regions, original)) {
			original = slices.Clone(listing.Identity.Regions)
		}
	}
	for _, state := range archive.sources {
		identity := &state.listing.Identity
		if !hasLoweredIndex(original, identity.Regions) {
			continue
		}
		aligned := slices.Clone(original)
		for _, region := range identity.Regions {
			if index := findRegion(aligned, region.Name); index >= 0 {
				aligned[index] = region
			} else {
				original, aligned = append(original, region), append(aligned, region)
			}
		}
		identity.Region, identity.Regions = findRegion(aligned, identity.Regions[identity.Region].Name), aligned
	}
}

func findRegion(regions []segment.RegionNames, name string) int {
	return slices.IndexFunc(regions, func(region segment.RegionNames) bool { return region.Name == name })
}

// hasLoweredIndex reports whether some region has a lower index in later than in earlier.
func hasLoweredIndex(earlier, later []segment.RegionNames) bool {
	for index, region := range later {
		if index < findRegion(earlier, region.Name) {
			return true
		}
	}
	return false
}
