// Package machine measures the machines of a run on sockets, and selects and weights them.
package machine

// Probe is the result of RunProbe.
type Probe struct {
	// Address is the machine's HOST or HOST:PORT.
	Address   string `json:"address"`
	CoreCount int    `json:"core_count"`
	// Speed is millions of steps per second of one core, in the median millisecond.
	Speed float64 `json:"speed"`
	// LateShare is the share of events that a loop would run over part.LateThreshold late, because its processor did not run.
	LateShare float64 `json:"late_share"`
	// StealShare is the share of the processors' time in which they waited for their host.
	StealShare float64 `json:"steal_share"`
}
