package settings

import "example.com/meshrelay/internal/protocol/media"

const (
	// DefaultBitrate is the default of Speaker.Bitrate.
	DefaultBitrate = 1_200_000
	// maxAudioBitrate admits a frame of media.MaxAudioPayloadBytes every 20 ms.
	maxAudioBitrate = 400_000
	// thumbnailBitrateDivisor is the main video's limit over the thumbnail's.
	thumbnailBitrateDivisor = 5
)

// Speaker configures what a speaker may publish.
type Speaker struct {
	// Bitrate is the rate of the main video in bit/s that publishers are asked for, and that the mesh is planned for until media flows.
	Bitrate int `yaml:"bitrate"`
	// MaxBitrate is the limit of the main video in bit/s. The thumbnail's limit is a fifth of it.
	MaxBitrate int `yaml:"max_bitrate"`
}

// GetMaxBitrates returns the limit of each kind in bit/s.
func (speaker Speaker) GetMaxBitrates() [media.KindCount]int {
	return [media.KindCount]int{media.Audio: maxAudioBitrate, media.MainVideo: speaker.MaxBitrate, media.ThumbnailVideo: speaker.MaxBitrate / thumbnailBitrateDivisor}
}
