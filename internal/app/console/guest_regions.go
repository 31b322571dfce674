package console

import (
	"maps"
	"slices"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/server/cell"
)

func (console *Console) listRecorders() []*statistics.Recorder {
	return slices.AppendSeq([]*statistics.Recorder{console.recorder}, maps.Values(console.guestRecorders))
}

// findRecorder returns nil unless this console is recording the Part with id.
func (console *Console) findRecorder(id statistics.PartID) *statistics.Recorder {
	for _, recorder := range console.listRecorders() {
		if recorder.GetHeader().PartID == id {
			return recorder
		}
	}
	return nil
}

// listAttendees returns the present attendees of all cells.
func (console *Console) listAttendees() []cell.Attendee {
	_, attendees := console.Server.GetAudience(int(console.ID.Region))
	for region := range console.guestRecorders {
		_, guests := console.Server.GetAudience(region)
		attendees = append(attendees, guests...)
	}
	return attendees
}

// takeGuestSamples gives each guest region's recorder a sample with the times of own, and returns the cells and attendees of all.
func (console *Console) takeGuestSamples(own statistics.Sample) (cells []cell.Statistics, guests []cell.Attendee) {
	for region, recorder := range console.guestRecorders {
		sample := statistics.Sample{Second: own.Second, Tick: own.Tick, IsLive: own.IsLive}
		sample.Cells, sample.Attendees = console.Server.GetAudience(region)
		recorder.AddSample(sample)
		cells, guests = append(cells, sample.Cells...), append(guests, sample.Attendees...)
	}
	return cells, guests
}

func (console *Console) getGuestWindows() map[string]statistics.Windows {
	windows := map[string]statistics.Windows{}
	for region, recorder := range console.guestRecorders {
		windows[console.Deployment.Regions[region].Name] = recorder.GetWindows()
	}
	return windows
}

// excludeSubjects removes from pages those of the people in excluded.
func excludeSubjects(pages, excluded []cell.Attendee) []cell.Attendee {
	isExcluded := make(map[string]bool, len(excluded))
	for _, attendee := range excluded {
		isExcluded[attendee.Subject] = true
	}
	return slices.DeleteFunc(pages, func(page cell.Attendee) bool { return isExcluded[page.Subject] })
}

// servesRegion reports whether server is in the region with name, or in its fallback region.
func (console *Console) servesRegion(server *peer, name string) bool {
	return server.region == name || slices.ContainsFunc(console.Deployment.ListGuestRegions(int(server.id.Region)), func(region int) bool {
		return console.Deployment.Regions[region].Name == name
	})
}
