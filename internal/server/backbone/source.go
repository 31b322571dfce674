package backbone

import (
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/livechunk"
	"example.com/meshrelay/internal/protocol/media"
)

// Source holds the recent chunks of the latest epoch of one speaker.
type Source struct {
	Speaker media.SpeakerID
	Epoch   media.Epoch
	// Region is the index of the region that forwarded the speaker at regionTime: the speaker's, or its fallback region.
	Region     uint8
	regionTime clock.Instant
	// CreationTime is when this server learned of Epoch.
	CreationTime clock.Instant
	Caches       [media.KindCount]*livechunk.Cache
	// ExpiredArrivalTime is when a new chunk last arrived too late to play, or 0.
	ExpiredArrivalTime clock.Instant
	// ShedTime is when this server last withheld a chunk from another region, or 0.
	ShedTime clock.Instant
	// Warnings is what the speaker's program last reported, at WarningTime. The relay's owner sets both.
	Warnings    media.Warnings
	WarningTime clock.Instant

	// The timestamp and capture time of the last chunk to arrive, which date a chunk that parity restores.
	referenceTimestamp   uint32
	referenceCaptureTime clock.Instant
	// openGroup collects the video chunks that this server has forwarded since its last parity.
	openGroup     parityGroup
	openGroupTime clock.Instant
	// pendingGroups is the received parity of which two or more chunks are missing.
	pendingGroups []pendingGroup
}

type pendingGroup struct {
	parityGroup
	arrivalTime clock.Instant
}

func newSource(now clock.Instant, speaker media.SpeakerID, epoch media.Epoch, region uint8) *Source {
	source := &Source{Speaker: speaker, Epoch: epoch, Region: region, CreationTime: now}
	for kind := range source.Caches {
		source.Caches[kind] = livechunk.NewCache(media.StreamID{Epoch: epoch, Speaker: speaker, Kind: media.Kind(kind)})
	}
	return source
}

func (source *Source) estimateCaptureTime(timestamp uint32) clock.Instant {
	return source.referenceCaptureTime.Add(time.Duration(int32(timestamp-source.referenceTimestamp)) * media.TimestampUnit)
}

// NoteRegion records that region forwarded the speaker at instant, unless a later instant is known.
func (source *Source) NoteRegion(instant clock.Instant, region uint8) {
	if instant > source.regionTime {
		source.Region, source.regionTime = region, instant
	}
}
