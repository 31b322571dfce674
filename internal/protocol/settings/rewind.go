package settings

// Rewind configures the playback of earlier parts of a live meeting.
type Rewind struct {
	// Enabled makes servers store what they air until the meeting ends, and lets attendees play it. It is off because its cost has
	// not been measured at 40,000 attendees: each one that shares fills its cache, also if nobody rewinds, and each server writes 0.7 GB
	// an hour. Turn it on where people join late. See journal/decisions/rewind.md.
	Enabled bool `yaml:"enabled"`
	// CacheBytes bounds the media that an attendee keeps in memory for itself and its neighbors.
	CacheBytes int `yaml:"cache_bytes"`
}

const maxRewindCacheBytes = 64 << 20
