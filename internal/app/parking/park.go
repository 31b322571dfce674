package parking

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/meshrelay/internal/app/console"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/deployment"
)

// moveTimeout exceeds the time that a server takes for one batch of segments.
const moveTimeout = 10 * time.Minute

// Park moves all stored data to the region homeName, and retires the other servers. After nil, their disks are no longer needed.
func (operator *Operator) Park(ctx context.Context, homeName string) error {
	directory := operator.Directory
	index, err := directory.Deployment.FindParkingTarget(homeName)
	if err != nil {
		return err
	}
	home := directory.Deployment.Regions[index]
	leaving := operator.listServers(func(region string) bool { return region != home.Name })
	if len(leaving) > 0 {
		if err := operator.moveAllData(ctx, home, leaving); err != nil {
			return err
		}
		if err := directory.CommitParking(); err != nil {
			return err
		}
		fmt.Fprintf(operator.Output, "Each server of %s has all data. The other servers are retired, and stop.\n", home.Name)
	}
	if err := operator.waitForServers(ctx, home.ListServers(), false); err != nil {
		return fmt.Errorf("the data has moved, but region %s has not confirmed the parking; repeat the command:\n%w", home.Name, err)
	}
	fmt.Fprintf(operator.Output, "Parked: %s. Their hosts and disks can be deleted. Back up a server of %s now.\n",
		strings.Join(directory.Deployment.ListParkedRegions(), ", "), home.Name)
	if linkURL := directory.Deployment.LinkURL; linkURL != "" {
		fmt.Fprintf(operator.Output, "Let %s lead only to the servers of %s.\n", linkURL, home.Name)
	} else {
		fmt.Fprintf(operator.Output, "There is no link_url, so a link that names a parked server needs the host name of a server of %s instead.\n", home.Name)
	}
	operator.warnOfRebroadcasts(ctx, home)
	return nil
}

// warnOfRebroadcasts names each planned rebroadcast that has a region other than home, where nobody can join it.
func (operator *Operator) warnOfRebroadcasts(ctx context.Context, home deployment.Region) {
	var list console.MeetingList
	client, err := operator.newClient(home.ListServers()[0])
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		list, err = client.ListMeetings(ctx)
	}
	if err != nil {
		fmt.Fprintf(operator.Output, "Warning: look for planned rebroadcasts with `meshrelay meeting list`, since they could not be read: %v\n", err)
	}
	for _, meeting := range list.Meetings {
		if meeting.Source != "" && meeting.State == console.PlannedState && !slices.Equal(meeting.Regions, []string{home.Name}) {
			fmt.Fprintf(operator.Output, "Warning: the rebroadcast %s at %s will not reach the parked regions, unless you resume them before.\n", meeting.Name, httpapi.FormatTime(meeting.StartTime))
		}
	}
}

// moveAllData returns nil once the servers of leaving accept no new data, and each server of home has all of theirs.
func (operator *Operator) moveAllData(ctx context.Context, home deployment.Region, leaving []deployment.Server) error {
	if operator.Directory.Deployment.Parking.TargetRegion == "" {
		if err := operator.waitForServers(ctx, operator.listAllServers(), true); err != nil {
			return fmt.Errorf("nothing was changed, since every server must be idle and in order, or retired:\n%w", err)
		}
		if err := operator.Directory.SetParkingTarget(home.Name); err != nil {
			return err
		}
	}
	fmt.Fprintf(operator.Output, "Closing %d servers to new data.\n", len(leaving))
	err := operator.waitForServers(ctx, operator.listAllServers(), true)
	for _, target := range home.ListServers() { // In turn, so that the later ones get most segments from their sibling.
		for _, source := range leaving {
			if err == nil {
				err = operator.moveData(ctx, target, source)
			}
		}
	}
	if err == nil { // Another copy of the directory can have canceled the parking meanwhile.
		err = operator.waitForServers(ctx, operator.listAllServers(), true)
	}
	if err != nil {
		return fmt.Errorf("the parking is unfinished, so keep all hosts; repeat the command, or undo it with --cancel:\n%w", err)
	}
	return nil
}

// moveData returns nil once the disk of target has all data of source.
func (operator *Operator) moveData(ctx context.Context, target, source deployment.Server) error {
	for lackedCount := uint64(math.MaxUint64); lackedCount > 0; {
		err := operator.retryUntilTimeout(ctx, func() error {
			client, err := operator.newClient(target)
			if err != nil {
				return err
			}
			requestCtx, cancel := context.WithTimeout(ctx, moveTimeout)
			defer cancel()
			progress, err := client.MoveData(requestCtx, source.Name)
			if err == nil && progress.LackedChunkCount >= lackedCount {
				err = fmt.Errorf("it still lacks %d chunks", progress.LackedChunkCount)
			}
			if err == nil {
				lackedCount = progress.LackedChunkCount
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("server %s lacks data of %s: %w", target.Name, source.Name, err)
		}
		if lackedCount > 0 {
			fmt.Fprintf(operator.Output, "%s is copying %d chunks from %s.\n", target.Name, lackedCount, source.Name)
		}
	}
	return nil
}

// CancelParking opens the servers to new data again. It has no effect after the point of no return.
func (operator *Operator) CancelParking(ctx context.Context) error {
	directory := operator.Directory
	if parked := directory.Deployment.ListParkedRegions(); directory.Deployment.Parking.TargetRegion == "" && len(parked) == len(directory.Deployment.Regions)-1 && len(parked) > 0 {
		return fmt.Errorf("%s are parked already; `meshrelay deployment resume` gives them servers", strings.Join(parked, ", "))
	}
	if directory.Deployment.Parking.TargetRegion != "" {
		if err := directory.SetParkingTarget(""); err != nil {
			return err
		}
	}
	if err := operator.waitForServers(ctx, operator.listAllServers(), false); err != nil {
		return fmt.Errorf("the parking is canceled, and these servers follow once they reach one that has confirmed that:\n%w", err)
	}
	fmt.Fprintln(operator.Output, "No parking is in progress, and all servers accept data.")
	return nil
}
