package rewind

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
)

// Player is a media.Player that has to know when playback does not continue from its last frame.
type Player interface {
	// HandleJump precedes the first frame of a new position. Each stream may then start at any counter, video at a key frame.
	HandleJump(now clock.Instant)
}

// WaitReason tells why a rewind plays nothing. One that is paused has only ServerWait.
type WaitReason string

// The reasons to wait.
const (
	NotWaiting WaitReason = ""
	// LoadingWait lacks media that is on its way.
	LoadingWait WaitReason = "loading"
	// CapWait lacks media that no neighbor has, and for which the egress cap has no room.
	CapWait WaitReason = "egress_cap"
	// ServerWait has no recent confirmation of what may be played.
	ServerWait WaitReason = "server"
)

// Span is an interval of positions in milliseconds.
type Span struct {
	StartMs int64 `json:"start_ms"`
	EndMs   int64 `json:"end_ms"`
}

// Counters holds totals of chunk bodies since the start.
type Counters struct {
	PeerBytes     int64 `json:"peer_bytes"`
	ServerBytes   int64 `json:"server_bytes"`
	UploadedBytes int64 `json:"uploaded_bytes"`
}

// Status is what an attendee's page shows. A position is a time since the Unix epoch on the region's programme timeline.
type Status struct {
	// IsAvailable is true while the meeting is live, and neither the settings nor a producer have turned rewinding off.
	IsAvailable bool `json:"is_available"`
	// IsActive is true while the attendee plays no live media.
	IsActive   bool       `json:"is_active"`
	IsPaused   bool       `json:"is_paused"`
	Rate       float64    `json:"rate"`
	WaitReason WaitReason `json:"wait_reason"`
	// HasRange is true if a server has told the fields from StartMs to Cuts.
	HasRange   bool  `json:"has_range"`
	StartMs    int64 `json:"start_ms"`
	LiveMs     int64 `json:"live_ms"`
	PositionMs int64 `json:"position_ms"`
	// CalendarOffsetMs is the server's Unix time minus the position.
	CalendarOffsetMs int64  `json:"calendar_offset_ms"`
	Cuts             []Span `json:"cuts"`
	IsReducedQuality bool   `json:"is_reduced_quality"`
	// CacheBytes is the memory of the cache now.
	CacheBytes int64 `json:"cache_bytes"`
	Counters
}

// GetStatus returns the state at the last event.
func (client *Client) GetStatus() Status {
	playback, known := &client.playback, &client.lease.known
	status := Status{
		IsAvailable: client.isAvailable, IsActive: playback.isActive, IsPaused: playback.isPaused, Rate: playback.rate, HasRange: client.lease.hasRange(),
		IsReducedQuality: client.output.isReduced, CacheBytes: int64(client.cache.byteCount), Counters: client.counters,
	}
	switch {
	case !playback.isActive || playback.isRunning || playback.isPaused && client.lease.isValid():
	case client.lease.isOverdue():
		status.WaitReason = ServerWait
	case playback.isPaused:
	case client.fetcher.isRefused():
		status.WaitReason = CapWait
	default:
		status.WaitReason = LoadingWait
	}
	if !status.HasRange {
		return status
	}
	getMilliseconds := func(regionTime time.Duration) int64 { return (known.Origin.GetStart() + regionTime).Milliseconds() }
	status.LiveMs, status.PositionMs = getMilliseconds(client.getLiveTime()), getMilliseconds(playback.getTime())
	status.StartMs, status.CalendarOffsetMs = min(known.FirstSlot.GetStart().Milliseconds(), status.LiveMs), known.CalendarOffset.Milliseconds()
	for _, cut := range known.Cuts {
		status.Cuts = append(status.Cuts, Span{StartMs: cut.Start.Milliseconds(), EndMs: cut.End.Milliseconds()})
	}
	return status
}
