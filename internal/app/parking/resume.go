package parking

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"example.com/meshrelay/internal/app/cloudinit"
	"example.com/meshrelay/internal/app/config"
)

// Resume gives the parked regions in hosts.Regions their servers, writes a cloud-init file for each, and has the home region accept them.
// Without regions, it writes the files of all servers.
func (operator *Operator) Resume(ctx context.Context, hosts config.HostList, installation cloudinit.Package) error {
	directory := operator.Directory
	parked := directory.Deployment.ListParkedRegions()
	switch err := installation.Validate(); {
	case err != nil:
		return err
	case directory.Deployment.Parking.TargetRegion != "":
		return errors.New("a parking is unfinished; repeat `meshrelay deployment park`, or undo it with --cancel")
	case len(hosts.Regions) == 0 && len(parked) > 0:
		return fmt.Errorf("--region is missing, expected REGION=HOST,HOST,HOST for any of the parked regions: %s", strings.Join(parked, ", "))
	}
	plan, err := directory.PlanResumption(ctx, hosts)
	if err != nil {
		return err
	}
	home := operator.listServers(func(region string) bool { return region == directory.Deployment.Parking.HomeRegion })
	if plan.HasChanges() {
		if err := operator.waitForServers(ctx, home, true); err != nil {
			return fmt.Errorf("nothing was changed, since every server of the home region must be idle and in order, or retired:\n%w", err)
		}
		if err := directory.CommitResumption(plan); err != nil {
			return err
		}
	}
	servers := plan.Servers
	if len(hosts.Regions) == 0 {
		servers = operator.listAllServers()
	}
	var failures []error
	for _, server := range servers {
		path, err := cloudinit.WriteFile(directory.Path, server.Name, installation)
		if failures = append(failures, err); err == nil {
			fmt.Fprintf(operator.Output, "%s: %s, %s\n", path, server.URL, server.IngestAddress.Addr())
		}
	}
	if err := errors.Join(failures...); err != nil {
		return fmt.Errorf("some cloud-init files were not written; correct this, and repeat the command:\n%w", err)
	}
	if len(hosts.Regions) > 0 {
		if err := operator.waitForServers(ctx, home, false); err != nil {
			return fmt.Errorf("the home region has not accepted the new servers; repeat the command:\n%w", err)
		}
	}
	fmt.Fprintf(operator.Output, "These files hold secret keys, and only you can read them. Boot each host with its file as user data, and then run:\n"+
		"  meshrelay deployment check %s\n", directory.Path)
	if parked := directory.Deployment.ListParkedRegions(); len(parked) > 0 {
		fmt.Fprintf(operator.Output, "Still parked: %s.\n", strings.Join(parked, ", "))
	}
	return nil
}
