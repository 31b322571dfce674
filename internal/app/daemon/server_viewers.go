package daemon

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/server/cell"
)

// viewerOutages maps a subject to the *viewerOutage of its silent session, until that answers or maxOutageDuration has passed.
type viewerOutages struct{ bySubject sync.Map }

// maxOutageDuration is also the time for which an agent repeats its reports.
const maxOutageDuration = wire.MaxReceptionSeconds * time.Second

type viewerOutage struct{ countAsMissed func() }

// addOutage returns the function that removes the outage.
func (outages *viewerOutages) addOutage(subject string, countAsMissed func()) (removeOutage func()) {
	outage := &viewerOutage{countAsMissed}
	outages.bySubject.Store(subject, outage)
	removeOutage = func() { outages.bySubject.CompareAndDelete(subject, outage) }
	time.AfterFunc(maxOutageDuration, removeOutage)
	return removeOutage
}

func (outages *viewerOutages) countOutage(subject string) {
	value, _ := outages.bySubject.LoadAndDelete(subject)
	if outage, isFound := value.(*viewerOutage); isFound {
		outage.countAsMissed()
	}
}

// addViewer admits a direct viewer to the first cell for its region, in random order, whose budget has room for it. That
// cell debits the handshake now, and neither feeds nor counts the viewer before it has connected.
func (process *Server) addViewer(claims auth.Claims, address netip.Addr, viewer *gateway.Viewer) (gateway.Subscription, error) {
	viewerConfig := cell.ViewerConfig{Claims: claims, Address: address, Player: viewer, HandleClosed: func(clock.Instant, error) { viewer.Close() }}
	problem := httpapi.ErrUnavailable
	firstShard, endShard := process.Machines.GetViewerShards(claims.Region)
	for _, offset := range rand.Perm(endShard - firstShard) {
		host, machine := process.CellHosts[firstShard+offset], process.Machines.Cells[firstShard+offset]
		var err error = httpapi.ErrUnavailable // A stopped host calls nothing.
		host.Call(func(now clock.Instant) { err = machine.AdmitViewer(now, viewerConfig) })
		if err == nil {
			return newCellSubscription(host, machine, viewerConfig, &process.viewerOutages, viewer.OutageStartTime), nil
		}
		if refusal, isRefusal := errors.AsType[*cell.ViewerRefusal](err); isRefusal {
			if refusal.RetryAfter == 0 {
				return gateway.Subscription{}, httpapi.NewProblem(http.StatusForbidden, "%s", refusal.Reason)
			}
			problem = &httpapi.Problem{Status: http.StatusServiceUnavailable, Detail: refusal.Reason, RetryAfter: refusal.RetryAfter}
		}
	}
	return gateway.Subscription{}, problem
}

func newCellSubscription(host *native.Host, machine *cell.Cell, viewerConfig cell.ViewerConfig, outages *viewerOutages, outageStartTime clock.Instant) gateway.Subscription {
	var attached *cell.Viewer
	removeOutage := func() {}
	return gateway.Subscription{
		Start: func() bool {
			// A refusal ends the session, and the client's next offer receives the reason.
			host.Call(func(now clock.Instant) { attached, _ = machine.AddViewer(now, viewerConfig) })
			if outageStartTime == 0 {
				outages.countOutage(viewerConfig.Claims.Subject)
			} else if attached != nil { // The client also knows of a session on another server.
				outages.bySubject.Delete(viewerConfig.Claims.Subject)
				host.Post(func(now clock.Instant) { machine.CountMissedTime(now, attached, max(now.Sub(outageStartTime), 0)) })
			}
			return attached != nil
		},
		Cancel: func() {
			if attached != nil {
				host.Post(func(now clock.Instant) { machine.RemoveViewer(now, attached) })
			}
		},
		SetPathDelay: func(delay time.Duration, hasQueue bool) {
			if viewerConfig.PathDelay, viewerConfig.HasQueue = delay, hasQueue; attached != nil {
				host.Post(func(clock.Instant) { attached.SetPathDelay(delay, hasQueue) })
			}
		},
		SetSilent: func(isSilent bool) {
			host.Post(func(now clock.Instant) { attached.SetSilent(now, isSilent) })
			if removeOutage(); isSilent {
				removeOutage = outages.addOutage(viewerConfig.Claims.Subject, func() {
					host.Post(func(now clock.Instant) { machine.CountViewerOutage(now, attached) })
				})
			}
		},
		AddAudioLoss: func(packetCount int) {
			host.Post(func(clock.Instant) { attached.AddAudioLoss(packetCount) })
		},
		SetMaxLevel: func(level stripe.Level) {
			host.Post(func(now clock.Instant) { machine.SetViewerMaxLevel(now, attached, level) })
		},
		GetLevelRate: func(level stripe.Level) (rate int) {
			host.Call(func(clock.Instant) { rate = machine.GetViewerRate(level) })
			return rate
		},
		SpendBudget: func(channels media.ChannelSet, packetCount, payloadBytes int) (isPaid bool) {
			host.Call(func(now clock.Instant) { isPaid = machine.PayForRepetition(now, channels, packetCount, payloadBytes) })
			return isPaid
		},
		SetCongested: func(isCongested bool) {
			host.Post(func(now clock.Instant) { machine.SetViewerCongested(now, attached, isCongested) })
		},
	}
}
