package settings

// Rewind configures the playback of earlier parts of a live meeting.
type Rewind struct {
	// Enabled makes servers store what they air until the meeting ends, and lets attendees play it.
	Enabled bool `yaml:"enabled"`
	// CacheBytes bounds the media that an attendee keeps in memory for itself and its neighbors.
	CacheBytes int `yaml:"cache_bytes"`
}

const maxRewindCacheBytes = 64 << 20
