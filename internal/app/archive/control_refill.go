package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/recording/segment"
)

const (
	// ControlRefillPath serves a controlListing to other servers, and under it each listed file, the holdings and the reports.
	ControlRefillPath = RefillPath + "/control/"
	// controlPassInterval bounds how long a log that was damaged or restored later differs between siblings.
	controlPassInterval = 30 * time.Second
	// otherRegionTimeout bounds the delay that an unreachable region adds to a pass.
	otherRegionTimeout = 10 * time.Second
	// The delay after a failed pass doubles from minControlRetryDelay to maxControlRetryDelay.
	minControlRetryDelay, maxControlRetryDelay = 250 * time.Millisecond, 2 * time.Second
)

// controlListing describes a server's intact logs of the meetings that it does not run.
type controlListing struct {
	Meeting string `json:"meeting"`
	// Digests has, by file name, a value that is equal for equal entries.
	Digests map[string]control.EntryID `json:"digests"`
	// Tombstones is that of holdings. Only a server of the home region sets it.
	Tombstones map[segment.MeetingID][]byte `json:"tombstones,omitempty"`
}

// readEarlierLogs returns the intact entries of each log but the current meeting's, and the listing of the whole ones.
func (refiller *Refiller) readEarlierLogs() (map[string]control.File, controlListing) {
	files, listing := map[string]control.File{}, controlListing{Meeting: refiller.Meeting, Digests: map[string]control.EntryID{}}
	names, _ := fs.Glob(refiller.Files, "control-*") // The pattern is valid.
	for _, name := range slices.DeleteFunc(names, func(name string) bool {
		return !control.IsFileName(name) || name == control.GetFileName(refiller.Meeting)
	}) {
		data, readError := fs.ReadFile(refiller.Files, name)
		file, parseError := control.ParseFile(data)
		if files[name] = file; readError == nil && parseError == nil {
			listing.Digests[name] = computeLogDigest(file.Entries)
		}
	}
	return files, listing
}

func computeLogDigest(entries []control.Entry) (digest control.EntryID) {
	for _, entry := range entries {
		digest ^= entry.ID
	}
	return digest
}

// GetEarlierLogDigests returns, by file name, a value for each intact log but that of meeting. It is equal for equal entries.
func GetEarlierLogDigests(files fs.FS, meeting string) map[string]control.EntryID {
	_, listing := (&Refiller{Files: files, Meeting: meeting}).readEarlierLogs()
	return listing.Digests
}

// ServeControlLogs is the handler of ControlRefillPath, with the path value "name". It admits only the servers of the deployment.
func (refiller *Refiller) ServeControlLogs(writer http.ResponseWriter, request *http.Request) error {
	if !slices.ContainsFunc(refiller.Deployment.Regions, func(region deployment.Region) bool { return hasRefillToken(request, region.Servers) }) {
		return httpapi.NewProblem(http.StatusUnauthorized, "the request has no valid token, expected one that a server of this deployment has signed")
	}
	name := request.PathValue("name")
	if name == "" {
		_, listing := refiller.readEarlierLogs()
		if refiller.Deployment.Regions[refiller.ID.Region].Name == refiller.HomeRegion {
			listing.Tombstones = readMeetingFiles(refiller.Files, segment.TombstoneFile)
		}
		httpapi.WriteJSON(writer, listing)
		return nil
	}
	if IsHoldingsPath(ControlRefillPath + name) {
		return refiller.serveHoldings(writer, request, name)
	}
	if !control.IsFileName(name) {
		return httpapi.NewProblem(http.StatusNotFound, "name is %q, expected that of a meeting's control log", name)
	}
	data, err := fs.ReadFile(refiller.Files, name)
	if err == nil {
		httpapi.WriteJSON(writer, data)
	}
	return err
}

// RefillControlLogs unites this server's logs of earlier meetings with its siblings', which the export needs from all servers but one.
// It then adds the entries of other regions. Only the current meeting's log is replicated otherwise. It returns when ctx ends.
func (refiller *Refiller) RefillControlLogs(ctx context.Context) {
	for delay := minControlRetryDelay; ; delay = min(2*delay, maxControlRetryDelay) {
		refiller.reportDamagedLogs()
		err := refiller.mergeAllRegions(ctx)
		if err == nil {
			delay = controlPassInterval
		} else {
			refiller.Logger.Debug("control logs of earlier meetings were not copied", "error", err)
		}
		if !timeutil.SleepUnlessDone(ctx, delay) {
			return
		}
	}
}

// reportDamagedLogs counts each log once that is damaged, or has gone since the previous call.
func (refiller *Refiller) reportDamagedLogs() {
	files, listing := refiller.readEarlierLogs()
	if refiller.isLogWhole == nil {
		refiller.isLogWhole = map[string]bool{}
	}
	for name := range files {
		if _, isKnown := refiller.isLogWhole[name]; !isKnown {
			refiller.isLogWhole[name] = true
		}
	}
	for name, wasWhole := range refiller.isLogWhole {
		if _, refiller.isLogWhole[name] = listing.Digests[name]; wasWhole && !refiller.isLogWhole[name] && refiller.DamagedLogCount != nil {
			refiller.DamagedLogCount.Add(1)
			refiller.Logger.Error("control log of an earlier meeting is damaged or absent; the other servers restore it", "file", name)
		}
	}
}

// mergeAllRegions asks other regions only after all siblings have answered. The export takes a log with the meeting's end as
// a sign that its disk is no older than the region's recording.
func (refiller *Refiller) mergeAllRegions(ctx context.Context) error {
	ownRegion := int(refiller.ID.Region)
	err := refiller.mergeControlLogs(ctx, ownRegion)
	if err != nil {
		return err
	}
	for region := range refiller.Deployment.Regions {
		if region != ownRegion {
			regionCtx, cancel := context.WithTimeout(ctx, otherRegionTimeout)
			err = errors.Join(err, refiller.mergeControlLogs(regionCtx, region))
			cancel()
		}
	}
	return err
}

// mergeControlLogs adds the entries that the servers of region have. Another region only completes logs that are whole here,
// of meetings in which this region took part.
func (refiller *Refiller) mergeControlLogs(ctx context.Context, region int) error {
	isOwnRegion := region == int(refiller.ID.Region)
	siblings, err := refiller.listOtherServers(region)
	if err != nil {
		return err
	}
	listings, names := make([]controlListing, len(siblings)), map[string]control.EntryID{}
	err = callServers(siblings, func(index int, sibling ServerSource) error {
		err := sibling.sendRequest(ctx, controlTimeout, http.MethodGet, ControlRefillPath, nil, newJSONReader(&listings[index]))
		if err == nil && listings[index].Meeting != refiller.Meeting {
			return fmt.Errorf("meeting is %q, expected %q", listings[index].Meeting, refiller.Meeting)
		}
		return err
	})
	haveAllAnswered := isOwnRegion && err == nil
	for _, listing := range listings {
		maps.Copy(names, listing.Digests)
		refiller.mergeTombstones(listing.Tombstones)
	}
	files, own := refiller.readEarlierLogs()
	for name := range names {
		ownDigest, isWhole := own.Digests[name]
		if !isOwnRegion && (len(files[name].Entries) == 0 || files[name].IsVersion1) {
			continue
		}
		var differing []ServerSource
		for index, listing := range listings {
			if digest, isHeld := listing.Digests[name]; isHeld && (!isWhole || digest != ownDigest) {
				differing = append(differing, siblings[index])
			}
		}
		// The export takes a whole file for all that its server acknowledged, so a new one needs the entries of every sibling.
		if control.IsFileName(name) && len(differing) > 0 && (isWhole || haveAllAnswered) {
			err = errors.Join(err, refiller.mergeControlLog(ctx, name, files[name], differing, isOwnRegion))
		}
	}
	return err
}

func (refiller *Refiller) mergeControlLog(ctx context.Context, name string, own control.File, holders []ServerSource, isOwnRegion bool) error {
	copies := make([]control.File, len(holders))
	err := callServers(holders, func(index int, holder ServerSource) (err error) {
		copies[index], err = holder.fetchControlLog(ctx, name)
		if !isOwnRegion { // The export compares the regions' values.
			copies[index].StartsLive, copies[index].HasStartedLive = false, false
		}
		return err
	})
	if err == nil {
		err = refiller.StoreControlLog(name, control.MergeFiles(append([]control.File{own}, copies...)...))
	}
	if err == nil {
		refiller.Logger.Info("control log of an earlier meeting was completed from other servers", "file", name)
	}
	return err
}

// listOtherServers returns the servers of region without this one.
func (refiller *Refiller) listOtherServers(region int) (servers []ServerSource, err error) {
	token, err := refiller.issueToken()
	for index, server := range refiller.Deployment.Regions[region].IterateServers() {
		if region != int(refiller.ID.Region) || index != int(refiller.ID.Index) {
			servers = append(servers, ServerSource{Name: server.Name, URL: server.URL, Token: token, Client: refiller.Client})
		}
	}
	return servers, err
}

func (source ServerSource) fetchControlLog(ctx context.Context, name string) (control.File, error) {
	var data []byte
	if err := source.sendRequest(ctx, controlTimeout, http.MethodGet, ControlRefillPath+name, nil, newJSONReader(&data)); err != nil {
		return control.File{}, err
	}
	return control.ParseFile(data)
}
