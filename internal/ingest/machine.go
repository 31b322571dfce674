// Package ingest is the machine of a server that talks to speakers and to other servers.
package ingest

import (
	"example.com/meshrelay/internal/clock"
	"example.com/meshrelay/internal/control"
	"example.com/meshrelay/internal/node"
	"example.com/meshrelay/internal/recording/store"
)

// Machine is a node.Machine. Goroutines call its methods through the Mailbox of its environment.
type Machine struct{}

// ApplyAction adds a producer's action to the control state. actor is the subject of the producer's
// token. It returns an error if action is invalid or the server is not ready.
func (machine *Machine) ApplyAction(now clock.Instant, actor string, action control.Action) error {
	return action.Validate()
}

// GetAuditLog returns the producers' actions, oldest first.
func (machine *Machine) GetAuditLog() []control.Entry { return nil }

// GetStatus returns a copy of the current state.
func (machine *Machine) GetStatus(now clock.Instant) Status { return Status{} }

// GetRecordingStore returns the server's recording. Its methods need this machine's context.
func (machine *Machine) GetRecordingStore() *store.Store { return nil }

// Drain asks speakers and other regions to use the other servers of the region.
func (machine *Machine) Drain(now clock.Instant) {}

// HandlePacket implements node.Machine.
func (machine *Machine) HandlePacket(now clock.Instant, source node.Endpoint, packet []byte) {}

// HandleTimeout implements node.Machine.
func (machine *Machine) HandleTimeout(now clock.Instant) {}

// GetNextDeadline implements node.Machine.
func (machine *Machine) GetNextDeadline() clock.Instant { return clock.Never }
