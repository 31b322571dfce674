package console

import (
	"time"

	"example.com/meshrelay/internal/app/httpapi"
	"example.com/meshrelay/internal/protocol/control"
)

// phaseState is the part of controlState that a moderator may read.
type phaseState struct {
	Server     string        `json:"server"`
	Meeting    string        `json:"meeting"`
	Phase      control.Phase `json:"phase"`
	Rehearsal  string        `json:"rehearsal"`
	IsIsolated bool          `json:"is_isolated,omitempty"`
	// Second is Unix time. It causes an event each second, whose absence tells the page that the server has failed.
	Second int64 `json:"second"`
}

func (console *Console) getPhaseState() (any, error) {
	snapshot := console.Server.GetIngestStatus().Control
	if snapshot == nil {
		return nil, httpapi.ErrUnavailable
	}
	return phaseState{
		Server: console.self.Name, Meeting: console.period.Meeting, Phase: snapshot.Phase, Rehearsal: console.period.Rehearsal,
		IsIsolated: console.getConnectivity().IsIsolated, Second: time.Now().Unix(),
	}, nil
}
