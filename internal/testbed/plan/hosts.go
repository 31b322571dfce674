package plan

import (
	"math"
	"time"

	"example.com/meshrelay/internal/testbed/link"
	"example.com/meshrelay/internal/testbed/scenario"
)

// GetSpeakerHost returns the host index of the speaker at index speaker. The host indexes of a run
// number the servers first, as in Plan.Servers, then the speakers, then the attendees.
func (plan *Plan) GetSpeakerHost(speaker int) int { return len(plan.Servers) + speaker }

// GetAttendeeHost returns the host index of the attendee at index attendee.
func (plan *Plan) GetAttendeeHost(attendee int) int {
	return len(plan.Servers) + len(plan.Speakers) + attendee
}

// GetHostCount returns the number of servers, speakers and attendees.
func (plan *Plan) GetHostCount() int { return plan.GetAttendeeHost(len(plan.Attendees)) }

// GetServerHost returns the host index of the server at index of region.
func (plan *Plan) GetServerHost(region, index int) int {
	for _, earlier := range plan.Scenario.Regions[:region] {
		index += earlier.ServerCount
	}
	return index
}

// LocateHost returns the role of host and its index in Servers, Speakers or Attendees.
func (plan *Plan) LocateHost(host int) (role link.Role, index int) {
	switch {
	case host < plan.GetSpeakerHost(0):
		return link.Server, host
	case host < plan.GetAttendeeHost(0):
		return link.Speaker, host - plan.GetSpeakerHost(0)
	default:
		return link.Attendee, host - plan.GetAttendeeHost(0)
	}
}

// GetLinkConfig returns the network of the run, before any event.
func (plan *Plan) GetLinkConfig() link.Config {
	source := plan.Scenario
	config := link.Config{Seed: source.Seed, Hosts: make([]link.HostConfig, 0, plan.GetHostCount())}
	for _, server := range plan.Servers {
		position := getDataCentrePosition(int(server.Index), source.Regions[server.Region].DataCentreDelay)
		config.Hosts = append(config.Hosts, link.HostConfig{Role: link.Server, Region: int(server.Region), Site: link.NoSite, Position: position})
	}
	for _, speaker := range plan.Speakers {
		config.Hosts = append(config.Hosts, link.HostConfig{
			Role: link.Speaker, Region: speaker.Region, Site: link.NoSite,
			Position: link.Position(speaker.Position), Access: ConvertAccess(source.SpeakerAccess),
		})
	}
	for _, attendee := range plan.Attendees {
		class := &source.AccessClasses[attendee.Class]
		access := class.Access
		if attendee.IsOfficeRelay {
			access.Uplink, access.Downlink = RelayLANRate, RelayLANRate
		}
		config.Hosts = append(config.Hosts, link.HostConfig{
			Role: link.Attendee, Region: attendee.Region, Class: attendee.Class, Site: attendee.Site,
			Position: link.Position(attendee.Position), NAT: linkNATs[class.NAT], Access: ConvertAccess(access),
		})
	}
	for _, site := range plan.Sites {
		class := &source.AccessClasses[site.Class]
		config.Sites = append(config.Sites, link.SiteConfig{
			Position: link.Position(site.Position), NAT: linkNATs[class.NAT],
			Uplink: link.Rate(class.Site.Uplink), Downlink: link.Rate(class.Site.Downlink),
		})
	}
	config.Backbone = make([][]link.Backbone, len(source.Backbone))
	for from, links := range source.Backbone {
		for _, backbone := range links {
			config.Backbone[from] = append(config.Backbone[from], ConvertBackbone(backbone))
		}
	}
	return config
}

var linkNATs = [...]link.NAT{
	scenario.NATNone: link.NoNAT, scenario.NATCone: link.ConeNAT,
	scenario.NATSymmetric: link.SymmetricNAT, scenario.NATUDPBlocked: link.UDPBlocked,
}

// ConvertAccess returns the link model's form of access.
func ConvertAccess(access scenario.Access) link.Access {
	return link.Access{
		Uplink: link.Rate(access.Uplink), Downlink: link.Rate(access.Downlink), Delay: access.Delay, Jitter: access.Jitter,
		Loss: access.Loss, LossBurst: access.LossBurst, Queue: access.Queue,
		Stall: link.Stall(access.Stall), CrossTraffic: link.Rate(access.CrossTraffic), UDPRate: link.Rate(access.UDPRate),
	}
}

// ConvertBackbone returns the link model's form of backbone.
func ConvertBackbone(backbone scenario.Link) link.Backbone {
	return link.Backbone{
		Delay: backbone.Delay, Jitter: backbone.Jitter, Loss: backbone.Loss, LossBurst: backbone.LossBurst,
		Bandwidth: link.Rate(backbone.Bandwidth),
	}
}

// getDataCentrePosition returns a corner of the triangle around a region's centre whose sides have the length delay.
func getDataCentrePosition(serverIndex int, delay time.Duration) link.Position {
	radius := float64(delay) / math.Sqrt(3)
	sine, cosine := math.Sincos(2 * math.Pi * float64(serverIndex%3) / 3)
	return link.Position{X: time.Duration(radius * cosine), Y: time.Duration(radius * sine)}
}
