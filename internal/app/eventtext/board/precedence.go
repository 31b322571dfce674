package board

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// This file decides which captions yield to others, so that no words appear twice in one language.

const (
	// OverrideDuration is the time after a manual caption's last post for which it supersedes the automatic ones of its language.
	OverrideDuration = 15 * time.Second
	// MaxCaptionOffset bounds the distance of a caption's start from its post, which exposes a wrong clock or time zone.
	MaxCaptionOffset = time.Minute
	// minExtension is how much more speech a new automatic caption must cover to replace one that attendees have seen.
	minExtension = time.Second
)

// cueBucket is the key of the cues of one language that have a post in one MaxCaptionOffset.
type cueBucket struct {
	language string
	index    int64
}

func (set *captionSet) indexCue(posts *cue, added *Caption) {
	key := cueBucket{added.Language, added.PostTime / MaxCaptionOffset.Milliseconds()}
	if !slices.Contains(set.byPostTime[key], posts) {
		set.byPostTime[key] = append(set.byPostTime[key], posts)
	}
}

// iterateNearCaptions yields, at least once, each caption with text in language that can overlap the interval from start to end.
func (set *captionSet) iterateNearCaptions(language string, start, end int64) iter.Seq[*Caption] {
	return func(yield func(*Caption) bool) {
		bucketMs := MaxCaptionOffset.Milliseconds()
		for index := start/bucketMs - 1; index <= end/bucketMs+1; index++ {
			for _, posts := range set.byPostTime[cueBucket{language, index}] {
				if current := posts.getCurrentPost(); current != nil && current.Text != "" && !yield(current) {
					return
				}
			}
		}
	}
}

// overridesInterval reports whether caption is manual, and in effect at some time from start to end.
func (caption *Caption) overridesInterval(start, end int64) bool {
	// A sender can reuse an ID, and with it the start, for a whole meeting.
	firstTime := max(caption.StartTime, caption.PostTime-MaxCaptionOffset.Milliseconds())
	return caption.Source == "" && firstTime <= end && start <= caption.PostTime+OverrideDuration.Milliseconds()
}

// isSuperseded reports whether caption is automatic, and yields to a manual caption or to another source's caption of the same
// speech. Of two such captions the longer one counts, since a source that fails leaves its last one incomplete. The other counts
// as extensionMs longer than it is.
func (set *captionSet) isSuperseded(caption *Caption, extensionMs int64) bool {
	if caption.Source == "" {
		return false
	}
	start, end := caption.StartTime, caption.StartTime+caption.LastWordMs
	for other := range set.iterateNearCaptions(caption.Language, start, end) {
		if other.overridesInterval(start, end) {
			return true
		}
		overlapMs := min(end, other.StartTime+other.LastWordMs) - max(start, other.StartTime)
		isRival := other.Source != "" && other.Source != caption.Source && other.Speaker == caption.Speaker && 2*overlapMs > min(caption.LastWordMs, other.LastWordMs)
		if isRival && cmp.Or(cmp.Compare(other.LastWordMs+extensionMs, caption.LastWordMs), cmp.Compare(caption.Source, other.Source)) > 0 {
			return true
		}
	}
	return false
}

// isOverridden reports whether a manual caption supersedes the automatic ones in language that start at now.
func (set *captionSet) isOverridden(language string, now int64) bool {
	for other := range set.iterateNearCaptions(language, now, now) {
		if other.overridesInterval(now, now) {
			return true
		}
	}
	return false
}
