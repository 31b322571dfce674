package daemon

import (
	"cmp"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/archive"
	"example.com/meshrelay/internal/app/branding"
	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/web"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/server/ingest"
)

// statusCacheDuration bounds how often viewers' requests call the ingest machine.
const statusCacheDuration = 100 * time.Millisecond

// mountPages serves the page that meeting links open, and its direct viewers.
func (process *Server) mountPages() error {
	loaded := process.Config
	webRTC, err := gateway.Open(gateway.Config{
		ListenAddress: loaded.Listen.WebRTC, PublicAddress: loaded.Deployment.GetServer(loaded.ID).IngestAddress.Addr(),
		ReadClock: native.ReadClock, Logger: process.Logger,
	})
	if err != nil {
		return err
	}
	process.AddCleanup(webRTC.Close)
	process.webRTCPort = webRTC.GetSharedPort()
	getPeers := cacheResult(func() []ingest.PeerStatus { return process.GetIngestStatus().Peers })
	getHostedRegions := cacheResult(func() []uint8 { return process.GetIngestStatus().HostedGuestRegions })
	web.MountServerSite(process.Mux, web.ServerSiteConfig{
		FindGuestSigner: process.readGuestSigner,
		Deployment:      loaded.Deployment, GetSubnets: process.GetSubnets, Gateway: webRTC, HasSignIn: loaded.SignIn.Issuer != "",
		GetControl: process.getControl, GetTitle: process.getTitle, AddViewer: process.addViewer, GetRegions: process.getPublishedRegions,
		IsIsolated:                cacheResult(func() bool { return process.GetIngestStatus().Availability != ingest.Available }),
		AuthenticateReplayViewer:  process.authenticateReplayViewer,
		IsAdmitting:               cacheResult(process.isAdmitting),
		IsDelayingHandshakes:      process.handshakeDelays.isDelaying,
		IsResuming:                cacheResult(consoleServer{process}.IsResuming),
		HasJustResumed:            cacheResult(func() bool { return process.getQueuedDuration(0) > 0 }),
		AddPage:                   func(claims auth.Claims, site string) func() { return process.console.AddPage(claims, site) },
		ListAlternativeServerURLs: cacheResult(func() []string { return process.console.ListAlternativeServerURLs() }),
		Text:                      &process.text.feed,
		DebitAdmissionCheck:       func(subject string) { process.Machines.DebitAdmissionCheck(native.ReadClock(), subject) },
		ReserveTextBytes: func(byteCount int) bool {
			return process.Machines.ReserveResponse(native.ReadClock(), byteCount, false)
		},
		IsRegionLost: func(region int) bool {
			reachable := slices.DeleteFunc(slices.Clone(getPeers()), func(peer ingest.PeerStatus) bool { return !peer.IsReachable })
			isInRegion := func(peer ingest.PeerStatus) bool { return int(peer.ID.Region) == region }
			return region != int(loaded.ID.Region) && len(reachable) > 0 && !slices.ContainsFunc(reachable, isInRegion) || slices.Contains(getHostedRegions(), uint8(region))
		},
		LinkURL:             cmp.Or(loaded.Deployment.LinkURL, loaded.Deployment.GetServer(loaded.ID).URL),
		DescribeBranding:    func(meeting string) branding.Description { return process.text.branding.DescribeBranding(meeting) },
		ServerOnlyDirectory: string(process.getServerOnlyDirectory()),
	})
	return nil
}

func (process *Server) isAdmitting() (isAdmitting bool) {
	process.CellHosts[0].Call(func(clock.Instant) { isAdmitting = process.Machines.Cells[0].IsAdmitting() })
	return isAdmitting
}

// serverOnlyDirectory is web.ServerSiteConfig.ServerOnlyDirectory as a console.ChoiceStore.
type serverOnlyDirectory string

// getServerOnlyDirectory is that of the meeting, since the choices outlast a rehearsal, whose directory is removed.
func (process *Server) getServerOnlyDirectory() serverOnlyDirectory {
	return serverOnlyDirectory(filepath.Join(process.mode.meeting.DataDirectory, archive.ServerOnlyDirectoryName))
}

func (directory serverOnlyDirectory) ListChoices() (map[string]time.Time, error) {
	return web.ListServerOnlyChoices(string(directory))
}

func (directory serverOnlyDirectory) MergeChoices(choices map[string]time.Time) error {
	return web.MergeServerOnlyChoices(string(directory), choices)
}

// cacheResult returns a function that calls getValue at most once per statusCacheDuration. A value is as old as the start of
// its call, so one from before a pause of the process is never given to a later caller.
func cacheResult[T any](getValue func() T) func() T {
	var mutex sync.Mutex
	var value T
	var readTime time.Time
	return func() T {
		callTime := time.Now()
		mutex.Lock()
		defer mutex.Unlock()
		if callTime.Sub(readTime) >= statusCacheDuration {
			readTime = time.Now()
			value = getValue()
		}
		return value
	}
}
