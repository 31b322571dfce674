package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
)

const (
	// replicationInterval is the most by which a region's copies of a Part lag.
	replicationInterval = 10 * time.Second
	// replicationRetryDelay applies to a server that did not answer.
	replicationRetryDelay = 2 * time.Second
)

type partRequest struct {
	ID         statistics.PartID     `json:"id"`
	Projection statistics.Projection `json:"projection"`
}

var (
	headersProcedure = procedure[struct{}, statistics.Inventory]{"headers", queryTimeout, (*Console).getInventory}
	partProcedure    = procedure[partRequest, *statistics.Part]{"part", transferTimeout, (*Console).getPart}
	copyProcedure    = procedure[string, struct{}]{"copy", transferTimeout, (*Console).copyPartsNow}
)

// getInventory lists the Parts of all periods that this server holds.
func (console *Console) getInventory(struct{}) (statistics.Inventory, error) {
	inventory := console.store.GetInventory()
	inventory.Headers = slices.DeleteFunc(inventory.Headers, func(header statistics.Header) bool { return console.findRecorder(header.PartID) != nil })
	for _, recorder := range console.listRecorders() {
		if current := recorder.GetHeader(); current.Sequence > 0 && !console.isDeleted(current.Period) {
			inventory.Headers = append(inventory.Headers, current)
		}
	}
	return inventory, nil
}

func (console *Console) getPart(request partRequest) (*statistics.Part, error) {
	if recorder := console.findRecorder(request.ID); recorder != nil {
		return recorder.GetPart(request.Projection), nil
	}
	return console.store.LoadPart(request.ID, request.Projection)
}

func (console *Console) fetchPart(ctx context.Context, holder *peer, request partRequest) (*statistics.Part, error) {
	part, err := partProcedure.call(ctx, console, holder, request)
	if err != nil {
		return nil, err
	}
	if part == nil || part.PartID != request.ID {
		return nil, fmt.Errorf("server %s answered with another part than %v", holder.Name, request.ID)
	}
	return part, part.Validate()
}

// runReplication copies the newer Parts of all periods from a server of the same region. That also refills an empty
// disk, and replaces damaged files.
func (console *Console) runReplication(ctx context.Context, sibling *peer) {
	for delay := time.Duration(0); timeutil.SleepUnlessDone(ctx, delay); {
		delay = replicationInterval
		inventory, err := headersProcedure.call(ctx, console, sibling, struct{}{})
		if err != nil {
			delay = replicationRetryDelay
		}
		if err = cmp.Or(err, console.copyParts(ctx, sibling, inventory)); err != nil {
			console.Logger.Debug("report was not copied", "peer", sibling.Name, "error", err)
		}
	}
}

// copyParts stores each Part of inventory, which is that of sibling, unless this server has the same or a later version.
func (console *Console) copyParts(ctx context.Context, sibling *peer, inventory statistics.Inventory) (err error) {
	for _, header := range inventory.Headers {
		if console.findRecorder(header.PartID) != nil || !console.store.IsNewer(header) || console.isDeleted(header.Period) {
			continue
		}
		part, fetchErr := console.fetchPart(ctx, sibling, partRequest{ID: header.PartID})
		if err = cmp.Or(err, fetchErr); fetchErr == nil {
			err = cmp.Or(err, console.store.SavePart(part))
		}
	}
	return err
}

// copyPartsNow returns nil once this server has stored all Parts and sharing choices that the sibling named serverName held at the call.
func (console *Console) copyPartsNow(serverName string) (struct{}, error) {
	siblings := console.listSiblings()
	index := slices.IndexFunc(siblings, func(sibling *peer) bool { return sibling.Name == serverName })
	if index < 0 {
		return struct{}{}, httpapi.NewProblem(http.StatusBadRequest, "server is %.64q, expected another one of region %s", serverName, console.self.region)
	}
	ctx, cancel := context.WithTimeout(context.Background(), transferTimeout)
	defer cancel()
	inventory, err := headersProcedure.call(ctx, console, siblings[index], struct{}{})
	_, choicesErr := console.copyChoices(ctx, siblings[index], "")
	if err = cmp.Or(err, console.copyParts(ctx, siblings[index], inventory), choicesErr); err != nil {
		return struct{}{}, httpapi.NewProblem(http.StatusServiceUnavailable, "%v", err)
	}
	return struct{}{}, nil
}

// runPartHandover has the siblings copy each sample of a draining server, which may never start again.
func (console *Console) runPartHandover(ctx context.Context) {
	for timeutil.SleepUnlessDone(ctx, time.Second) {
		if console.getLocalStatus().IsDraining {
			console.HandOverParts(ctx) // The next sample repeats a failed copy.
		}
	}
}

// HandOverParts returns once each sibling has copied this server's Parts from its memory, or has failed to, or ctx ends.
func (console *Console) HandOverParts(ctx context.Context) {
	_ = console.saveReplayViewers() // runSaver reports a failure.
	copyProcedure.callAll(ctx, console, console.listSiblings(), console.self.Name)
}

// isDeleted reports whether the report of period went with its meeting's recording. A rehearsal's report
// stays until the retention has passed.
func (console *Console) isDeleted(period statistics.Period) bool {
	if period.Rehearsal != "" {
		return console.isRehearsalExpired(period.Rehearsal)
	}
	return console.IsMeetingDeleted(period.Meeting)
}

// GetDamagedReportCount is statistics.Store.GetDamagedFileCount.
func (console *Console) GetDamagedReportCount() uint64 { return console.store.GetDamagedFileCount() }

// ListReportKeys returns the keys of the stored files that the deletion of meeting would remove.
func (console *Console) ListReportKeys(meeting string) (keys []string) {
	for _, key := range console.store.ListFileKeys(statistics.Period{Meeting: meeting}) {
		keys = append(keys, string(key))
	}
	return keys
}

// RemoveDeletedReports removes this server's Parts of each meeting whose recording is deleted.
func (console *Console) RemoveDeletedReports() error {
	periods := map[statistics.Period]bool{console.period: true}
	inventory := console.store.GetInventory()
	for _, header := range inventory.Headers {
		periods[header.Period] = true
	}
	for _, key := range inventory.Damaged {
		periods[statistics.Period{Meeting: key.GetMeeting()}] = true
	}
	for period := range periods {
		if console.isDeleted(period) {
			if err := console.store.RemovePeriod(period); err != nil {
				return err
			}
		}
	}
	return nil
}

// partCopy is one server's version of a Part.
type partCopy struct {
	statistics.Header
	holder *peer
}

// partListing is what some servers hold.
type partListing struct {
	// copies has the copies of each Part, the latest first.
	copies map[statistics.PartID][]partCopy
	// lost has a holder of each damaged file of which there is no intact copy.
	lost map[statistics.FileKey]*peer
	// warnings names the servers that do not answer.
	warnings []string
}

// listParts omits the periods that this server knows to be deleted. A server that was down or restored can still hold them.
func (console *Console) listParts(ctx context.Context, targets []*peer) partListing {
	listing := partListing{copies: map[statistics.PartID][]partCopy{}, lost: map[statistics.FileKey]*peer{}}
	deletedPeriods := map[statistics.Period]bool{}
	isDeleted := func(period statistics.Period) bool {
		if _, isCached := deletedPeriods[period]; !isCached {
			deletedPeriods[period] = console.isDeleted(period)
		}
		return deletedPeriods[period]
	}
	for _, result := range headersProcedure.callAll(ctx, console, targets, struct{}{}) {
		if result.err != nil {
			listing.warnings = append(listing.warnings, fmt.Sprintf(
				"Server %s did not answer, so its figures are only as recent as the copies on the other servers of %s, or missing (%v).",
				result.server.Name, result.server.region, result.err))
		}
		for _, header := range result.response.Headers {
			if !isDeleted(header.Period) {
				listing.copies[header.PartID] = append(listing.copies[header.PartID], partCopy{Header: header, holder: result.server})
			}
		}
		for _, key := range result.response.Damaged {
			listing.lost[key] = result.server
		}
	}
	for id, versions := range listing.copies {
		slices.SortStableFunc(versions, func(left, right partCopy) int { return cmp.Compare(right.Sequence, left.Sequence) })
		delete(listing.lost, id.GetFileKey())
	}
	return listing
}

// collectParts returns the latest readable copy of each Part of period in region, or in all regions if
// that is empty, and warnings about what may be missing.
func (console *Console) collectParts(ctx context.Context, period statistics.Period, region string, projection statistics.Projection) (parts []*statistics.Part, warnings []string) {
	targets := slices.DeleteFunc(slices.Clone(console.peers), func(server *peer) bool {
		return region != "" && !console.servesRegion(server, region) && server.region != console.Deployment.Parking.HomeRegion
	})
	listing := console.listParts(ctx, targets)
	warnings = listing.warnings
	for key, holder := range listing.lost {
		if key.GetMeeting() == period.Meeting {
			warnings = append(warnings, fmt.Sprintf("Figures of %s may be missing: the file %s on %s is damaged, and no server has a copy.",
				holder.region, key, holder.Name))
		}
	}
	var mutex sync.Mutex
	var fetches sync.WaitGroup
	for id, versions := range listing.copies {
		header := versions[0].Header
		// The home region also holds the Parts of the regions that were parked.
		if id.Period != period || region != "" && console.Deployment.Parking.HomeRegion != "" && header.Region != region {
			continue
		}
		fetches.Go(func() {
			part, err := console.fetchFirstCopy(ctx, versions, projection)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				warnings = append(warnings, fmt.Sprintf("Figures of server %s are missing (%v).", id.Server, err))
				return
			}
			parts = append(parts, part)
			if part.Sequence < versions[0].Sequence {
				warnings = append(warnings, fmt.Sprintf("The last %d s of server %s are missing, since its latest copy is unreadable.",
					versions[0].LastSecond-max(part.LastSecond, versions[0].FirstSecond), id.Server))
			}
		})
	}
	fetches.Wait()
	if snapshot := console.getMeetingControl(); snapshot != nil {
		for _, part := range parts {
			part.ApplyErasures(snapshot.Erasures)
		}
	}
	return parts, warnings
}

func (console *Console) fetchFirstCopy(ctx context.Context, versions []partCopy, projection statistics.Projection) (part *statistics.Part, err error) {
	for _, version := range versions {
		if part, err = console.fetchPart(ctx, version.holder, partRequest{ID: version.PartID, Projection: projection}); err == nil {
			break
		}
	}
	return part, err
}
