package server

import (
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/deployment"
	"example.com/meshrelay/internal/manifest"
	"example.com/meshrelay/internal/node"
)

// idleCell does nothing. It stands for cell.Cell until that exists.
type idleCell struct{}

func (*idleCell) HandlePacket(clock.Instant, node.Endpoint, []byte)             {}
func (*idleCell) HandleTimeout(clock.Instant)                                   {}
func (*idleCell) GetNextDeadline() clock.Instant                                { return clock.Never }
func (*idleCell) Drain(clock.Instant)                                           {}
func (*idleCell) HandleRegionClock(clock.Instant, clock.Region)                 {}
func (*idleCell) HandleControl(clock.Instant, *control.Snapshot)                {}
func (*idleCell) HandleBatch(clock.Instant, *manifest.Batch)                    {}
func (*idleCell) HandleSummary(clock.Instant, deployment.ServerID, int, []byte) {}
