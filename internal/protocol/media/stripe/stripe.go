// Package stripe divides a region's live media into the parts that attendees request separately.
package stripe

import (
	"iter"
	"math/bits"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
)

// MaxCount is the largest number of stripes.
const MaxCount = 16

// The stripes with fixed indices. Thumbnail stripes follow them, then middle and main video stripes, so a lower
// index never has a lower priority.
const (
	// Base carries the manifests, and with them all audio.
	Base = iota
	// SecondBase carries the same manifests over an independent path.
	SecondBase
	// Fallback carries the active speaker's thumbnail.
	Fallback
	firstThumbnail
)

// Mask is a set of stripes.
type Mask uint16

// Manifests is the set of stripes that carry manifests.
const Manifests Mask = 1<<Base | 1<<SecondBase

// GetMask returns the set that holds only the stripe at index.
func GetMask(index int) Mask { return 1 << index }

// Contains reports whether the stripe at index is in the set.
func (mask Mask) Contains(index int) bool { return mask&GetMask(index) != 0 }

// GetFirst returns the index of the stripe with the highest priority in a set that is not empty.
func (mask Mask) GetFirst() int { return bits.TrailingZeros16(uint16(mask)) }

// IterateIndices yields the indices in the set in ascending order.
func (mask Mask) IterateIndices() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := mask; rest != 0 && yield(rest.GetFirst()); rest &= rest - 1 {
		}
	}
}

// Level is a quality of service. A higher level is preferred. The two middle levels exist only in a Layout with middle stripes.
type Level uint8

// The levels, from the lowest.
const (
	// AudioLevel has audio only.
	AudioLevel Level = iota
	// PictureLevel adds the active speaker's thumbnail.
	PictureLevel
	// ThumbnailLevel adds the other speakers' thumbnails.
	ThumbnailLevel
	// MiddleLevel has the active speaker's middle video and no thumbnail. It can cost less than ThumbnailLevel.
	MiddleLevel
	// MiddleThumbnailLevel adds the other speakers' thumbnails to MiddleLevel.
	MiddleThumbnailLevel
	// FullLevel has main video and the other speakers' thumbnails.
	FullLevel
	LevelCount = 6
)

var levelChannels = [LevelCount]media.ChannelSet{
	PictureLevel: media.FallbackChannel, ThumbnailLevel: media.FallbackChannel | media.ThumbnailChannels,
	MiddleLevel: media.MiddleChannel, MiddleThumbnailLevel: media.MiddleChannel | media.ThumbnailChannels,
	FullLevel: media.MainChannel | media.ThumbnailChannels,
}

// IsMiddle reports whether the level's picture is media.MiddleChannel.
func (level Level) IsMiddle() bool { return level == MiddleLevel || level == MiddleThumbnailLevel }

// GetChannels returns the video channels that an attendee plays at the level.
func (level Level) GetChannels() media.ChannelSet { return levelChannels[level] }

// Layout is the number of stripes into which each class of video is split.
type Layout struct {
	ThumbnailCount, MainCount uint8
	// MiddleCount is 0 in a deployment without a middle layer.
	MiddleCount uint8
}

// AppendLayout appends the encoding of layout.
func AppendLayout(buffer []byte, layout Layout) []byte {
	return append(buffer, layout.MiddleCount*MaxCount+layout.ThumbnailCount, layout.MainCount)
}

// ReadLayout reads a field that AppendLayout wrote. The caller checks IsValid.
func ReadLayout(reader *binenc.Reader) Layout {
	counts := reader.ReadUint8()
	return Layout{ThumbnailCount: counts % MaxCount, MiddleCount: counts / MaxCount, MainCount: reader.ReadUint8()}
}

// IsValid reports whether thumbnails and main video have a stripe and all stripes fit a Mask.
func (layout Layout) IsValid() bool {
	return layout.ThumbnailCount > 0 && layout.MainCount > 0 && layout.GetCount() <= MaxCount
}

// GetCount returns the number of stripes.
func (layout Layout) GetCount() int { return layout.getFirstMain() + int(layout.MainCount) }

func (layout Layout) getFirstMiddle() int { return firstThumbnail + int(layout.ThumbnailCount) }

func (layout Layout) getFirstMain() int { return layout.getFirstMiddle() + int(layout.MiddleCount) }

// HasLevel reports whether the layout has the stripes of level.
func (layout Layout) HasLevel(level Level) bool { return layout.MiddleCount > 0 || !level.IsMiddle() }

// LimitLevel returns the highest level up to level for an attendee whose downlink carries maxLevel. MiddleLevel is only for
// a downlink that has no room for the thumbnails beside middle video, and such a downlink gets no thumbnails.
func (layout Layout) LimitLevel(level, maxLevel Level) Level {
	switch level = min(level, maxLevel); {
	case !layout.HasLevel(level), level == MiddleLevel && maxLevel > level:
		return ThumbnailLevel
	case level == ThumbnailLevel && maxLevel == MiddleLevel && layout.HasLevel(maxLevel):
		return PictureLevel
	default:
		return level
	}
}

// GetChunkStripes returns the stripes that carry the video chunk with counter on channels.
func (layout Layout) GetChunkStripes(channels media.ChannelSet, counter uint32) Mask {
	var mask Mask
	if channels&media.MainChannel != 0 {
		mask |= GetMask(layout.getFirstMain() + int(counter%uint32(layout.MainCount)))
	}
	if channels&media.MiddleChannel != 0 && layout.MiddleCount > 0 {
		mask |= GetMask(layout.getFirstMiddle() + int(counter%uint32(layout.MiddleCount)))
	}
	if channels&media.FallbackChannel != 0 {
		mask |= GetMask(Fallback)
	}
	if channels&media.ThumbnailChannels != 0 {
		mask |= GetMask(firstThumbnail + int(counter%uint32(layout.ThumbnailCount)))
	}
	return mask
}

// GetClass returns the lowest level that needs the stripe at index. A lower class has priority.
func (layout Layout) GetClass(index int) Level {
	switch {
	case index < Fallback:
		return AudioLevel
	case index == Fallback:
		return PictureLevel
	case index < layout.getFirstMiddle():
		return ThumbnailLevel
	case index < layout.getFirstMain():
		return MiddleLevel
	default:
		return FullLevel
	}
}

// GetLevelStripes returns the stripes that an attendee needs at level.
func (layout Layout) GetLevelStripes(level Level) Mask {
	thumbnails := (GetMask(int(layout.ThumbnailCount)) - 1) << firstThumbnail
	middle := (GetMask(int(layout.MiddleCount)) - 1) << layout.getFirstMiddle()
	main := (GetMask(int(layout.MainCount)) - 1) << layout.getFirstMain()
	return GetMask(Base) | [LevelCount]Mask{0, GetMask(Fallback), GetMask(Fallback) | thumbnails, middle, thumbnails | middle, thumbnails | main}[level]
}
