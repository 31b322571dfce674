package stripe_test

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/stripe"
)

func TestLevelStripesAreExactlyThoseOfItsChannels(t *testing.T) {
	for _, layout := range []stripe.Layout{{ThumbnailCount: 1, MainCount: 1}, {ThumbnailCount: 2, MainCount: 4}, {ThumbnailCount: 5, MainCount: 8}, {ThumbnailCount: 2, MiddleCount: 2, MainCount: 8}} {
		for level := range stripe.Level(stripe.LevelCount) {
			if !layout.HasLevel(level) {
				continue
			}
			expected, class := stripe.GetMask(stripe.Base), level
			if level.IsMiddle() {
				class = stripe.MiddleLevel
			}
			for counter := range uint32(stripe.MaxCount) {
				expected |= layout.GetChunkStripes(level.GetChannels(), counter)
			}
			indices := slices.Collect(expected.IterateIndices())
			if actual := layout.GetLevelStripes(level); actual != expected || layout.GetClass(slices.Max(indices)) != class {
				t.Errorf("layout %+v: level %d has stripes %b, expected %b with the last of class %d", layout, level, actual, expected, class)
			}
		}
		if mask := layout.GetChunkStripes(media.GetThumbnailChannel(media.MaxThumbnailCount-1), 0); layout.GetClass(mask.GetFirst()) != stripe.ThumbnailLevel {
			t.Errorf("layout %+v: the last thumbnail channel has stripes %b, expected a thumbnail stripe", layout, mask)
		}
	}
}

func TestLimitLevelGivesALevelThatExistsAndFitsTheDownlink(t *testing.T) {
	for _, test := range []struct {
		middleCount               uint8
		level, maxLevel, expected stripe.Level
	}{
		{0, stripe.MiddleThumbnailLevel, stripe.FullLevel, stripe.ThumbnailLevel},
		{0, stripe.FullLevel, stripe.MiddleLevel, stripe.ThumbnailLevel},
		{2, stripe.MiddleThumbnailLevel, stripe.FullLevel, stripe.MiddleThumbnailLevel},
		{2, stripe.MiddleLevel, stripe.FullLevel, stripe.ThumbnailLevel},
		{2, stripe.FullLevel, stripe.MiddleLevel, stripe.MiddleLevel},
		{2, stripe.ThumbnailLevel, stripe.MiddleLevel, stripe.PictureLevel},
	} {
		layout := stripe.Layout{ThumbnailCount: 2, MiddleCount: test.middleCount, MainCount: 4}
		if actual := layout.LimitLevel(test.level, test.maxLevel); actual != test.expected {
			t.Errorf("%+v: LimitLevel is %d", test, actual)
		}
	}
}

func TestMeterAveragesTheLastFourSeconds(t *testing.T) {
	var meter stripe.Meter
	meter.AddBytes(stripe.Manifests|stripe.GetMask(stripe.Fallback), 600)
	for second, expected := range []int{1200, 600, 400, 300, 0} {
		if meter.CloseSecond(); meter.GetRate(stripe.Manifests) != expected {
			t.Errorf("rate after %d s is %d, expected %d", second+1, meter.GetRate(stripe.Manifests), expected)
		}
	}
}
