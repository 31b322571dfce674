package livetext

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
)

const manifestInterval = 20 * time.Millisecond

// receiver records the items of one Assembler.
type receiver struct {
	Assembler
	items     map[string]Item
	callCount int
}

func (target *receiver) receiveText(text []byte, now clock.Instant) {
	target.AddText(text, now, func(item Item) { target.items[item.Key], target.callCount = item, target.callCount+1 })
}

func newReceiver() *receiver { return &receiver{items: map[string]Item{}} }

type sender struct {
	Carousel
	now clock.Instant
}

func newSender(items ...Item) *sender {
	source := &sender{now: clock.Instant(time.Hour)}
	source.SetItems(source.now, items)
	return source
}

// runFor returns the bytes that were sent.
func (source *sender) runFor(t *testing.T, duration time.Duration, target *receiver) (byteCount int) {
	t.Helper()
	for range duration / manifestInterval {
		source.now = source.now.Add(manifestInterval)
		text := source.TakeText(source.now)
		if byteCount += len(text); len(text) > maxTextBytes {
			t.Fatalf("a manifest has %d bytes of text, expected at most %d", len(text), maxTextBytes)
		}
		target.receiveText(text, source.now)
	}
	return byteCount
}

func TestLateJoinerGetsEveryItemOnceWithItsTime(t *testing.T) {
	expected := map[string]Item{
		"caption": {Key: "caption", Value: "hello", Time: clock.Instant(time.Hour - time.Second)},
		"poll":    {Key: "poll", Value: strings.Repeat("語", 500), Time: clock.Instant(2 * time.Hour)},
	}
	source, late := newSender(expected["caption"], expected["poll"], Item{Key: "removed", Value: "x"}), newReceiver()
	source.runFor(t, time.Minute, newReceiver())
	source.SetItems(source.now, []Item{expected["caption"], expected["poll"]})
	source.runFor(t, repeatInterval+time.Second, late)
	if !maps.Equal(late.items, expected) {
		t.Errorf("the items are %v, expected %v", late.items, expected)
	}
	if source.runFor(t, time.Minute, late); late.callCount != len(expected) {
		t.Errorf("the player got %d items, expected %d", late.callCount, len(expected))
	}
}

func TestOverloadKeepsTheRateAndStarvesNoItem(t *testing.T) {
	const seconds, changingCount = 30, 20
	source, late, byteCount := newSender(Item{Key: "constant", Value: "x"}), newReceiver(), 0
	source.runFor(t, time.Second, newReceiver())
	for step := range 10 * seconds {
		items := []Item{{Key: "constant", Value: "x"}}
		for index := range changingCount {
			items = append(items, Item{Key: fmt.Sprint(index), Value: fmt.Sprintf("%800d", step)})
		}
		source.SetItems(source.now, items)
		byteCount += source.runFor(t, 100*time.Millisecond, late)
	}
	if limit := (seconds + 1) * (changeBytesPerSecond + repeatBytesPerSecond); byteCount > limit || len(late.items) != changingCount+1 {
		t.Errorf("%d bytes carried %d items, expected at most %d bytes and %d items", byteCount, len(late.items), limit, changingCount+1)
	}
}

func TestReorderedManifestsLeaveTheLatestValue(t *testing.T) {
	var texts [][]byte
	source, target, expected := newSender(), newReceiver(), strings.Repeat("new", 300)
	for _, value := range []string{strings.Repeat("old", 300), expected} {
		source.SetItems(source.now, []Item{{Key: "key", Value: value}})
		for text := source.TakeText(source.now); text != nil; text = source.TakeText(source.now) {
			texts = append(texts, text)
		}
	}
	for index, text := range slices.Backward(texts) {
		target.receiveText(text, clock.Instant(index+1))
	}
	if target.items["key"].Value != expected || target.callCount != 1 {
		t.Errorf("%d calls left %q, expected 1 call with %q", target.callCount, target.items["key"].Value, expected)
	}
}

func FuzzAddText(f *testing.F) {
	f.Add(appendChunk(nil, chunk{key: "key", count: 1, fragment: "value"}))
	f.Fuzz(func(t *testing.T, text []byte) {
		target := newReceiver()
		if target.receiveText(text, 1); len(target.assemblies) > MaxItemCount {
			t.Errorf("the assembler holds %d items, expected at most %d", len(target.assemblies), MaxItemCount)
		}
	})
}

func TestDeferrableItemsYieldToOthersAndAreNotStarved(t *testing.T) {
	const translationCount, stepInterval = 21, 200 * time.Millisecond
	// 100 bytes at each step leave most of the rate, and 800 bytes leave none.
	for _, spokenBytes := range []int{100, 800} {
		source, target, items := newSender(), newReceiver(), make([]Item, translationCount+1)
		for index := range translationCount {
			items[index] = Item{Key: fmt.Sprint(index), Value: strings.Repeat("x", 200), IsDeferrable: true}
		}
		for step := range 40 {
			spoken := Item{Key: "spoken", Value: fmt.Sprintf("%*d", spokenBytes, step)}
			items[translationCount] = spoken
			source.SetItems(source.now, items)
			source.runFor(t, stepInterval/2, target)
			if spokenBytes == 100 && target.items[spoken.Key].Value != spoken.Value {
				t.Errorf("revision %d has not arrived after %v, expected it before the deferrable items", step, stepInterval/2)
			}
			source.runFor(t, stepInterval/2, target)
		}
		if len(target.items) != len(items) {
			t.Errorf("%d items have arrived beside changes of %d bytes, expected %d", len(target.items), spokenBytes, len(items))
		}
	}
}
