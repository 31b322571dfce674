// Package pageconfig defines what a server tells the attendee core in a page.
package pageconfig

import (
	"encoding/json"
	"fmt"
	"time"

	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/settings"
)

// outputAllowance is how much earlier than an agent a page plays. Its mixer and a usual output device take about 75 ms.
const outputAllowance = 15 * time.Millisecond

// GetPlayoutDelay returns a page's time from capture to the release of a frame.
func GetPlayoutDelay(deployed settings.Settings) time.Duration {
	return deployed.Playout.Delay - outputAllowance
}

// Config is encoded with encoding/json. A module and its configuration come from one build, so the encoding has no version.
type Config struct {
	Regions []deployment.Region
	// Region is the index of the page's region. IsRegionLost is true if the server reaches other servers, and none of that region,
	// or if it still has that region's attendees.
	Region       int
	IsRegionLost bool
	Settings     settings.Settings
}

// Parse decodes and validates a Config.
func Parse(text string) (*Config, error) {
	var config Config
	if err := json.Unmarshal([]byte(text), &config); err != nil {
		return nil, fmt.Errorf("parse page configuration: %w", err)
	}
	if uint(config.Region) >= uint(len(config.Regions)) {
		return nil, fmt.Errorf("parse page configuration: region is %d, expected below %d", config.Region, len(config.Regions))
	}
	for index, region := range config.Regions {
		if count := len(region.Servers); region.CountServers() == 0 && (index == config.Region || !region.IsParked()) || count > deployment.MaxServersPerRegion {
			return nil, fmt.Errorf("parse page configuration: server count is %d, expected 1 to %d", count, deployment.MaxServersPerRegion)
		}
		for _, server := range region.IterateServers() {
			if len(server.CellAddresses) == 0 {
				return nil, fmt.Errorf("parse page configuration: server %q has no cell address, expected at least 1", server.Name)
			}
		}
	}
	if err := config.Settings.Validate(); err != nil {
		return nil, fmt.Errorf("parse page configuration: %w", err)
	}
	return &config, nil
}
