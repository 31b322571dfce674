package daemon

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"

	"example.com/meshrelay/internal/auth"
	"example.com/meshrelay/internal/cell"
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/gateway"
	"example.com/meshrelay/internal/httpapi"
)

// addViewer feeds a direct viewer from the first cell, in random order, whose budget has room for it.
func (process *Server) addViewer(claims auth.Claims, address netip.Addr, viewer *gateway.Viewer) (gateway.Subscription, error) {
	viewerConfig := cell.ViewerConfig{Claims: claims, Address: address, Player: viewer, HandleClosed: func(clock.Instant, error) { viewer.Close() }}
	problem := httpapi.ErrUnavailable
	for _, shard := range rand.Perm(len(process.CellHosts)) {
		host, machine := process.CellHosts[shard], process.Machines.Cells[shard]
		var admitted *cell.Viewer
		var err error
		host.Call(func(now clock.Instant) { admitted, err = machine.AddViewer(now, viewerConfig) })
		if admitted != nil {
			return gateway.Subscription{
				Cancel: func() { host.Post(func(now clock.Instant) { machine.RemoveViewer(now, admitted) }) },
				SetCongested: func(isCongested bool) {
					host.Post(func(now clock.Instant) { machine.SetViewerCongested(now, admitted, isCongested) })
				},
			}, nil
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
