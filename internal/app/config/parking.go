package config

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"example.com/meshrelay/internal/protocol/deployment"
)

// minHomeServerCount keeps two copies of a parked deployment's data.
const minHomeServerCount = 2

// Parking is the state of `meshrelay deployment park`. It is the zero value until the first one.
type Parking struct {
	Generation   int    `yaml:"generation" comment:"Each step raises it. A server uses the list of servers with the highest one that it has seen."`
	HomeRegion   string `yaml:"home_region,omitempty" comment:"The region that holds the data of those that were parked."`
	TargetRegion string `yaml:"target_region,omitempty" comment:"The region to which the data is being moved. The others accept no new data."`
}

func (region *regionEntry) checkServerCount(keyPath string, parking Parking) error {
	switch {
	case !region.IsParked:
		return checkCount(keyPath+"servers", len(region.Servers), deployment.MaxServersPerRegion)
	case len(region.Servers) > 0 || parking.HomeRegion == "":
		return newKeyError(keyPath+"parked", "is true, expected that only as `meshrelay deployment park` writes it")
	}
	return nil
}

func (file *deploymentFile) validateParking() error {
	for _, entry := range [][2]string{{"parking.home_region", file.Parking.HomeRegion}, {"parking.target_region", file.Parking.TargetRegion}} {
		if keyPath, name := entry[0], entry[1]; name != "" && !slices.ContainsFunc(file.Regions, func(region regionEntry) bool { return region.Name == name && !region.IsParked }) {
			return newKeyError(keyPath, "is %q, expected the name of a region that has servers", name)
		}
	}
	return nil
}

// FindUnparkedRegion is FindRegion, and also fails for a parked region.
func (source *Deployment) FindUnparkedRegion(name string) (int, error) {
	index, err := source.FindRegion(name)
	if err == nil && source.Regions[index].IsParked() {
		return 0, fmt.Errorf("region %s is parked, and has no servers until an operator runs `meshrelay deployment resume`", source.Regions[index].Name)
	}
	return index, err
}

// ListParkedRegions returns the names of the regions that have no servers.
func (source *Deployment) ListParkedRegions() (names []string) {
	for _, region := range source.Regions {
		if region.IsParked() {
			names = append(names, region.Name)
		}
	}
	return names
}

// ListLinkServers returns the servers that a link of the region at regionIndex may name. Once there is a home region, only its servers
// outlast the next parking.
func (source *Deployment) ListLinkServers(regionIndex int) []deployment.Server {
	if home, err := source.FindRegion(source.Parking.HomeRegion); err == nil {
		regionIndex = home
	}
	return source.Regions[regionIndex].ListServers()
}

// IsLeaving reports whether the server's region is being parked.
func (loaded *LoadedServer) IsLeaving() bool {
	target := loaded.Deployment.Parking.TargetRegion
	return target != "" && target != loaded.Deployment.Regions[loaded.ID.Region].Name
}

// listResumedRegions returns deployment.Deployment.ResumedRegions. A server that has caught up before has the commands from before
// its region's return on its own disk.
func (loaded *LoadedServer) listResumedRegions() (indexes []int) {
	for index, region := range loaded.Deployment.Regions {
		if home := loaded.Deployment.Parking.HomeRegion; home != "" && region.Name != home && (index != int(loaded.ID.Region) || !loaded.HasCaughtUpBefore) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// FindParkingTarget returns the index of the region with name, if the others can be parked into it.
func (source *Deployment) FindParkingTarget(name string) (int, error) {
	index, err := source.FindUnparkedRegion(name)
	if err != nil {
		return 0, err
	}
	switch region, target := source.Regions[index], source.Parking.TargetRegion; {
	case len(source.Regions) == 1:
		return 0, fmt.Errorf("%s is the only region, expected others to park", region.Name)
	case region.CountServers() < minHomeServerCount:
		return 0, fmt.Errorf("region %s has %d server, expected at least %d, so that two copies of everything remain", region.Name, region.CountServers(), minHomeServerCount)
	case target != "" && target != region.Name:
		return 0, fmt.Errorf("region is %s, expected %s, into which a parking is in progress; or undo that with --cancel", region.Name, target)
	}
	return index, nil
}

// SetParkingTarget begins a parking into the region with name, or cancels one if name is empty.
func (directory *Directory) SetParkingTarget(name string) error {
	directory.Deployment.Parking.TargetRegion = name
	return directory.writeNextGeneration()
}

// CommitParking retires all servers outside the target region. This write is the point of no return.
func (directory *Directory) CommitParking() error {
	source := directory.Deployment
	for index := range source.Regions {
		if region := &source.Regions[index]; region.Name != source.Parking.TargetRegion {
			for _, server := range region.IterateServers() {
				source.RetiredServers = append(source.RetiredServers, server.Name)
			}
			region.Servers = nil
		}
	}
	source.Parking.HomeRegion, source.Parking.TargetRegion = source.Parking.TargetRegion, ""
	return directory.writeNextGeneration()
}

func (directory *Directory) writeNextGeneration() error {
	directory.Deployment.Parking.Generation++
	return directory.WriteDeployment()
}

// Resumption is a change that gives parked regions new servers, and that is not written yet.
type Resumption struct {
	// Servers has the servers of the named regions, also of those that an earlier call has resumed.
	Servers []deployment.Server
	next    Directory
	added   []ClusterServer
}

// PlanResumption assigns servers to the hosts of hosts.Regions. A region that is not parked must have those hosts already.
func (directory *Directory) PlanResumption(ctx context.Context, hosts HostList) (*Resumption, error) {
	plan := &Resumption{next: Directory{Path: directory.Path, Deployment: new(*directory.Deployment)}}
	next := plan.next.Deployment
	next.Regions = slices.Clone(next.Regions)
	if home, err := next.FindRegion(next.Parking.HomeRegion); err == nil && strings.HasPrefix(next.Regions[home].ListServers()[0].URL, "http:") {
		hosts.IsTLSDisabled = true // The new servers get the home region's server.yaml, which then has no certificate.
	}
	for _, entry := range hosts.Regions {
		name, regionHosts, err := parseRegionHosts(entry)
		if err != nil {
			return nil, err
		}
		index, err := next.FindRegion(name)
		switch {
		case err != nil:
		case len(regionHosts) == 0:
			err = fmt.Errorf("region is %q, expected REGION=HOST,HOST,HOST", entry)
		case next.Regions[index].IsParked():
			err = plan.addServers(ctx, index, regionHosts, hosts)
		default:
			err = checkHosts(ctx, &next.Regions[index], regionHosts)
		}
		if err != nil {
			return nil, err
		}
		plan.Servers = append(plan.Servers, next.Regions[index].ListServers()...)
	}
	return plan, nil
}

func (plan *Resumption) addServers(ctx context.Context, regionIndex int, regionHosts []string, hosts HostList) error {
	for _, host := range regionHosts {
		added, err := plan.next.createServer(ctx, regionIndex, host, "", hosts)
		if err != nil {
			return fmt.Errorf("region %s: %w", plan.next.Deployment.Regions[regionIndex].Name, err)
		}
		plan.added = append(plan.added, added)
	}
	return nil
}

// checkHosts returns an error unless the servers of region are on hosts.
func checkHosts(ctx context.Context, region *deployment.Region, hosts []string) error {
	var actual, expected []string
	for _, host := range hosts {
		name, ip, err := resolveHost(ctx, host)
		if err != nil {
			return err
		}
		actual = append(actual, name+"@"+ip.String())
	}
	for _, server := range region.IterateServers() {
		parsed, _ := url.Parse(server.URL) // The deployment is valid.
		expected = append(expected, parsed.Hostname()+"@"+server.IngestAddress.Addr().String())
	}
	if !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(expected))) {
		return fmt.Errorf("region %s is not parked, and its hosts are %q, not %q; change them with add-server and retire-server", region.Name, expected, actual)
	}
	return nil
}

// HasChanges reports whether CommitResumption would write anything.
func (plan *Resumption) HasChanges() bool { return len(plan.added) > 0 }

// CommitResumption writes the new servers' files, and then the deployment file. An interruption before that leaves only unused keys.
func (directory *Directory) CommitResumption(plan *Resumption) error {
	for _, server := range plan.added {
		if err := server.createFiles(directory.Path); err != nil {
			return err
		}
	}
	directory.Deployment = plan.next.Deployment
	return directory.writeNextGeneration()
}
