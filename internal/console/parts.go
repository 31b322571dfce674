package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/console/statistics"
	"example.com/meshrelay/internal/timeutil"
)

// replicationInterval is the most by which a region's copies of a Part lag.
const replicationInterval = 10 * time.Second

type partRequest struct {
	ID         statistics.PartID     `json:"id"`
	Projection statistics.Projection `json:"projection"`
}

var (
	headersProcedure = procedure[struct{}, []statistics.Header]{"headers", queryTimeout, (*Console).getHeaders}
	partProcedure    = procedure[partRequest, *statistics.Part]{"part", transferTimeout, (*Console).getPart}
)

// getHeaders lists the Parts of all periods that this server holds.
func (console *Console) getHeaders(struct{}) ([]statistics.Header, error) {
	current := console.recorder.GetHeader()
	headers := slices.DeleteFunc(console.store.GetHeaders(), func(header statistics.Header) bool { return header.PartID == current.PartID })
	if current.Sequence > 0 && !console.isDeleted(current.Period) {
		headers = append(headers, current)
	}
	return headers, nil
}

func (console *Console) getPart(request partRequest) (*statistics.Part, error) {
	if request.ID == console.recorder.GetHeader().PartID {
		return console.recorder.GetPart(request.Projection), nil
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

// runReplication copies the newer Parts of the current period from a server of the same region. That
// also restores this server's earlier Parts after the loss of its disk.
func (console *Console) runReplication(ctx context.Context, sibling *peer) {
	for timeutil.SleepUnlessDone(ctx, replicationInterval) {
		headers, err := headersProcedure.call(ctx, console, sibling, struct{}{})
		for _, header := range headers {
			if header.Period != console.period || header.PartID == console.recorder.GetHeader().PartID || !console.store.IsNewer(header) {
				continue
			}
			part, fetchErr := console.fetchPart(ctx, sibling, partRequest{ID: header.PartID})
			if err = cmp.Or(err, fetchErr); fetchErr == nil {
				err = cmp.Or(err, console.store.SavePart(part))
			}
		}
		if err != nil {
			console.Logger.Debug("report was not copied", "peer", sibling.Name, "error", err)
		}
	}
}

// isDeleted reports whether the report of period went with its meeting's recording. A rehearsal's report
// lists no attendees, and stays.
func (console *Console) isDeleted(period statistics.Period) bool {
	return period.Rehearsal == "" && console.IsMeetingDeleted(period.Meeting)
}

// RemoveDeletedReports removes this server's Parts of each meeting whose recording is deleted.
func (console *Console) RemoveDeletedReports() error {
	periods := map[statistics.Period]bool{console.period: true}
	for _, header := range console.store.GetHeaders() {
		periods[header.Period] = true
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

// listParts returns the copies of each Part on targets, the latest first, and a warning for each server
// that does not answer.
func (console *Console) listParts(ctx context.Context, targets []*peer) (copies map[statistics.PartID][]partCopy, warnings []string) {
	copies = map[statistics.PartID][]partCopy{}
	for _, result := range headersProcedure.callAll(ctx, console, targets, struct{}{}) {
		if result.err != nil {
			warnings = append(warnings, fmt.Sprintf("Server %s did not answer, so its figures are only as recent as the copies on the other servers of %s, or missing (%v).",
				result.server.Name, result.server.region, result.err))
		}
		for _, header := range result.response {
			copies[header.PartID] = append(copies[header.PartID], partCopy{Header: header, holder: result.server})
		}
	}
	for _, versions := range copies {
		slices.SortStableFunc(versions, func(left, right partCopy) int { return cmp.Compare(right.Sequence, left.Sequence) })
	}
	return copies, warnings
}

// collectParts returns the latest readable copy of each Part of period in region, or in all regions if
// that is empty, and warnings about what may be missing.
func (console *Console) collectParts(ctx context.Context, period statistics.Period, region string, projection statistics.Projection) (parts []*statistics.Part, warnings []string) {
	copies, warnings := console.listParts(ctx, slices.DeleteFunc(slices.Clone(console.peers), func(server *peer) bool { return region != "" && server.region != region }))
	var mutex sync.Mutex
	var fetches sync.WaitGroup
	for id, versions := range copies {
		if id.Period != period {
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
			if parts = append(parts, part); part.Sequence < versions[0].Sequence {
				warnings = append(warnings, fmt.Sprintf("The last %d s of server %s are missing, since its latest copy is unreadable.", versions[0].Sequence-part.Sequence, id.Server))
			}
		})
	}
	fetches.Wait()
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
