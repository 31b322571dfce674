package board

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unicode"
)

const (
	// maxRemovalCount bounds the removals that a server publishes at one time, within livetext.MaxItemCount.
	maxRemovalCount = 64
	// maxStageDuration is the most by which the export shows a word of a growing caption early.
	maxStageDuration = 4 * time.Second
)

// cue is the posts of one caption's ID. Of those with a Revision the highest counts, unless one without a Revision is later.
type cue struct {
	// posts omits only the later copies of a retried one. allowed also omits the words of speakers who were off air.
	posts, allowed []*Caption
	// postIndexes has the index in posts of each that has a Revision.
	postIndexes          map[postContent]int
	numbered, unnumbered *Caption
	// A page can show one of posts from startTime until expiryTime.
	startTime, expiryTime int64
}

// postContent is equal in the copies of a retried post.
type postContent struct {
	revision uint32
	text     string
}

func comparePostTimes(left, right *Caption) int {
	if left.PostTime != right.PostTime {
		return cmp.Compare(left.PostTime, right.PostTime)
	}
	return slices.Compare(encodeJSON(left), encodeJSON(right))
}

func (posts *cue) allowPost(added *Caption) {
	last := &posts.numbered
	if posts.allowed = append(posts.allowed, added); !added.isNumbered() {
		last = &posts.unnumbered
	}
	if *last == nil || added.Revision > (*last).Revision || added.Revision == (*last).Revision && comparePostTimes(added, *last) > 0 {
		*last = added
	}
}

// getCurrentPost returns nil if no post is allowed.
func (posts *cue) getCurrentPost() *Caption {
	if posts.numbered == nil || posts.unnumbered != nil && comparePostTimes(posts.unnumbered, posts.numbered) > 0 {
		return posts.unnumbered
	}
	return posts.numbered
}

// unspacedScripts are written without spaces between words.
var unspacedScripts = []*unicode.RangeTable{unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tibetan}

func isWordSeparator(character rune) bool {
	return unicode.IsSpace(character) || unicode.In(character, unspacedScripts...)
}

// hasWordPrefix reports whether text begins with prefix, and does not extend its last word or number, as "1.5" extends "1".
func hasWordPrefix(text, prefix string) bool {
	suffix, isPrefix := strings.CutPrefix(text, prefix)
	if !isPrefix || strings.TrimRightFunc(prefix, isWordSeparator) != prefix {
		return isPrefix
	}
	if index := strings.IndexFunc(suffix, isWordSeparator); index >= 0 {
		suffix = suffix[:index]
	}
	return !strings.ContainsFunc(suffix, func(character rune) bool { return unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark) })
}

// listStages returns the current post, or nothing after a removal. If it grew for longer than maxStageDuration, the earlier posts
// with whose words it begins precede it, so that no word is listed long before it was spoken.
func (posts *cue) listStages() (stages []*Caption) {
	current := posts.getCurrentPost()
	if current == nil || current.Text == "" {
		return nil
	}
	prefixes := slices.DeleteFunc(slices.Clone(posts.allowed), func(post *Caption) bool {
		return post.Text == "" || post.PostTime >= current.PostTime || !hasWordPrefix(current.Text, post.Text)
	})
	slices.SortFunc(prefixes, comparePostTimes)
	prefixes = append(prefixes, current)
	first, startTime := prefixes[0], prefixes[0].StartTime
	getWordTime := func(post *Caption) int64 { return post.PostTime }
	// An outage delays a post, and with it a start that its age gives. The sender's own times then tell how the caption grew.
	hasWordTimes := !slices.ContainsFunc(prefixes, func(post *Caption) bool { return post.LastWordMs == 0 })
	if hasWordTimes {
		startTime, getWordTime = slices.MinFunc(prefixes, compareStartTimes).StartTime, func(post *Caption) int64 { return post.LastWordMs }
	}
	for index, next := range prefixes[1:] {
		stage, elapsedMs := *prefixes[index], getWordTime(next)-getWordTime(first)
		// An automatic caption ends at each pause, so it is short, and stages would only repeat words in the transcript.
		if elapsedMs <= maxStageDuration.Milliseconds() || next.Text == stage.Text || current.Source != "" {
			continue
		}
		nextStartTime := startTime + elapsedMs
		stage.wholeCaption = current
		stage.StartTime, stage.PostTime, stage.DurationMs = startTime, startTime, min(stage.getExpiryTime(), nextStartTime)-startTime
		stages, first, startTime = append(stages, &stage), next, nextStartTime
	}
	last := *current
	last.wholeCaption = current
	if len(stages) > 0 || hasWordTimes {
		last.StartTime = startTime
	}
	return append(stages, &last)
}

type captionSet struct {
	byLanguage map[string]map[string]*cue
	// recent has the cues that got a post since the last listCurrentCaptions, or had not expired then.
	recent     map[*cue]bool
	byPostTime map[cueBucket][]*cue
	// automaticLanguages has those that have had an automatic caption.
	automaticLanguages map[string]bool
	// wasRestricted is the argument of Board.JudgeCaptions, or nil.
	wasRestricted func(subject string, start, end time.Time) bool
}

func newCaptionSet() captionSet {
	return captionSet{byLanguage: map[string]map[string]*cue{}, recent: map[*cue]bool{}, byPostTime: map[cueBucket][]*cue{}, automaticLanguages: map[string]bool{}}
}

func (set *captionSet) isAllowed(post *Caption) bool {
	return post.Text == "" || set.wasRestricted == nil ||
		!set.wasRestricted(post.Speaker, time.UnixMilli(post.StartTime), time.UnixMilli(post.GetSpeechEndTime()))
}

func (set *captionSet) addCaption(added *Caption) {
	if _, err := ParseLanguage(added.Language); err != nil {
		return // The language becomes a file name.
	}
	if set.byLanguage[added.Language] == nil {
		set.byLanguage[added.Language] = map[string]*cue{}
	}
	posts := cmp.Or(set.byLanguage[added.Language][added.ID], &cue{startTime: added.StartTime, postIndexes: map[postContent]int{}})
	set.byLanguage[added.Language][added.ID], set.recent[posts] = posts, true
	set.indexCue(posts, added)
	if added.Source != "" {
		set.automaticLanguages[added.Language] = true
	}
	posts.startTime, posts.expiryTime = min(posts.startTime, added.StartTime), max(posts.expiryTime, added.getExpiryTime())
	if added.isNumbered() {
		// Of the copies of a retried post, the earliest has waited least, and so has the true time.
		content := postContent{added.Revision, added.Text}
		if index, isCopy := posts.postIndexes[content]; isCopy {
			posts.posts[index] = slices.MinFunc([]*Caption{posts.posts[index], added}, comparePostTimes)
			set.judgePosts(posts)
			return
		}
		posts.postIndexes[content] = len(posts.posts)
	}
	if posts.posts = append(posts.posts, added); set.isAllowed(added) {
		posts.allowPost(added)
	}
}

func (set *captionSet) judgePosts(posts *cue) {
	posts.allowed, posts.numbered, posts.unnumbered = posts.allowed[:0], nil, nil
	for _, post := range posts.posts {
		if set.isAllowed(post) {
			posts.allowPost(post)
		}
	}
}

func (set *captionSet) setRestrictions(wasRestricted func(subject string, start, end time.Time) bool) {
	set.wasRestricted = wasRestricted
	for _, cues := range set.byLanguage {
		for _, posts := range cues {
			set.judgePosts(posts)
		}
	}
}

// listCurrentCaptions returns each language's latest captions that have started at now and have not expired, in order. Those
// without text precede them, and remove what a page may still have of an earlier post.
func (set *captionSet) listCurrentCaptions(now int64) []*Caption {
	var unexpired, removals []*Caption
	for posts := range set.recent {
		switch current := posts.getCurrentPost(); {
		case posts.expiryTime <= now:
			delete(set.recent, posts)
		case current != nil && current.Text != "" && current.StartTime <= now && now < current.getExpiryTime() && !set.isSuperseded(current, 0):
			unexpired = append(unexpired, current)
		case posts.startTime <= now:
			removals = append(removals, &Caption{Language: posts.posts[0].Language, ID: posts.posts[0].ID, StartTime: posts.startTime})
		}
	}
	slices.SortFunc(unexpired, compareStartTimes)
	slices.SortFunc(removals, compareStartTimes)
	var shown []*Caption
	counts := map[string]int{}
	for _, caption := range slices.Backward(unexpired) {
		if counts[caption.Language]++; counts[caption.Language] <= shownCaptionCount {
			shown = append(shown, caption)
		}
	}
	slices.Reverse(shown)
	return append(removals[max(len(removals)-maxRemovalCount, 0):], shown...)
}
