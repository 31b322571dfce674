package settings

import (
	"time"

	"example.com/meshrelay/internal/protocol/media"
)

const (
	// DefaultBitrate is the default of Speaker.Bitrate.
	DefaultBitrate = 1_200_000
	// besideMainBitrate is what thumbnails, audio and manifests add to the main video of one attendee.
	besideMainBitrate = 800_000
	// maxAudioBitrate admits a frame of media.MaxAudioPayloadBytes every 20 ms.
	maxAudioBitrate = 400_000
	// thumbnailBitrateDivisor is the main video's limit over the thumbnail's.
	thumbnailBitrateDivisor = 5
	// MinMiddleRatio is the least Speaker.Bitrate over Speaker.MiddleBitrate. A closer layer saves attendees too little for
	// its share of a speaker's uplink.
	MinMiddleRatio = 3
)

// Speaker configures what a speaker may publish.
type Speaker struct {
	// Bitrate is the rate of the main video in bit/s that publishers are asked for, and that the mesh is planned for until media flows.
	Bitrate int `yaml:"bitrate"`
	// MiddleBitrate is the same for the middle video, or 0. It applies only if MinMiddleRatio permits it.
	MiddleBitrate int `yaml:"middle_bitrate"`
	// MaxBitrate is the limit of the main video in bit/s. The middle video's limit is half of it, and a thumbnail's a fifth.
	MaxBitrate int `yaml:"max_bitrate"`
}

// GetMaxBitrates returns the limit of each kind in bit/s.
func (speaker Speaker) GetMaxBitrates() [media.KindCount]int {
	thumbnailLimit := speaker.MaxBitrate / thumbnailBitrateDivisor
	return [media.KindCount]int{
		media.Audio: maxAudioBitrate, media.MainVideo: speaker.MaxBitrate, media.MiddleVideo: speaker.MaxBitrate / 2,
		media.ThumbnailVideo: thumbnailLimit, media.ScreenThumbnail: thumbnailLimit,
	}
}

// GetStreamBytes returns what one attendee receives in duration, for the size of a buffer or a burst. A Bitrate below the default
// does not lower it, since key frames of slides do not shrink with it.
func (speaker Speaker) GetStreamBytes(duration time.Duration) int {
	return int(int64(max(speaker.Bitrate, DefaultBitrate)+besideMainBitrate) * duration.Milliseconds() / 8000)
}

// GetMiddleBitrate returns the rate of the middle video in bit/s, or 0 if the deployment has no middle layer.
func (speaker Speaker) GetMiddleBitrate() int {
	if speaker.Bitrate < MinMiddleRatio*speaker.MiddleBitrate {
		return 0
	}
	return speaker.MiddleBitrate
}
