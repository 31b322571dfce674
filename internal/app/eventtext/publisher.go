package eventtext

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/meshrelay/internal/app/eventtext/board"
	"example.com/meshrelay/internal/base/clock/timeutil"
	"example.com/meshrelay/internal/driver/native"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/livetext"
)

const (
	// captionInterval is what a server adds to a caption's delay at most. It is a tenth of the playout delay.
	captionInterval = 50 * time.Millisecond
	// audienceInterval bounds how often changing vote counts are sent to attendees.
	audienceInterval = time.Second
	// totalsInterval bounds how often a server confirms the changing totals of a closed poll.
	totalsInterval = 200 * time.Millisecond
)

// Run publishes the attendees' and the speakers' parts of the state, and applies removals, until ctx ends.
func (service *Service) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		service.repeatWhileReady(ctx, audienceInterval, func(snapshot *control.Snapshot) { service.endRemovedGuests(ctx, snapshot) })
	})
	tasks.Go(func() {
		var previous dismissalInput
		service.repeatWhileReady(ctx, audienceInterval, func(snapshot *control.Snapshot) { service.dismissAllRemovedQuestions(snapshot, &previous) })
	})
	tasks.Go(func() {
		for timeutil.SleepUnlessDone(ctx, audienceInterval) {
			if snapshot := service.config.GetControl(); snapshot != nil {
				service.removeFileSpeakers(ctx, snapshot)
			}
		}
	})
	var items, audienceItems, speakerItems []livetext.Item
	var audienceTime, totalsTime time.Time
	service.repeatWhileReady(ctx, captionInterval, func(snapshot *control.Snapshot) {
		hadItems, hasSpeakerUpdate := len(items) > 0, false
		_ = service.useBoard(func(state *board.Board) error {
			service.judgeCaptions(state, snapshot)
			if time.Since(totalsTime) >= totalsInterval {
				service.confirmTotals(state)
				totalsTime = time.Now()
			}
			if time.Since(audienceTime) >= audienceInterval {
				// The questions that others see must not wait for dismissAllRemovedQuestions.
				service.dismissRemovedQuestions(state, snapshot, state.ListPublishedQuestions()...)
				service.dismissRemovedQuestions(state, snapshot, state.ListSentQuestions()...)
				audienceItems, audienceTime = state.ListAudienceItems(), time.Now()
				previousItems := speakerItems
				speakerItems = state.ListSpeakerItems()
				hasSpeakerUpdate = len(previousItems)+len(speakerItems) > 0
			}
			items = slices.Concat(state.ListCaptionItems(time.Now(), native.ReadClock()), audienceItems)
			return nil
		})
		if hadItems || len(items) > 0 {
			service.config.PublishItems(items)
		}
		if hasSpeakerUpdate {
			service.config.PublishSpeakerItems(speakerItems)
		}
	})
}

// judgeCaptions needs the mutex.
func (service *Service) judgeCaptions(state *board.Board, snapshot *control.Snapshot) {
	if snapshot != service.captionControl {
		service.captionControl = snapshot
		state.JudgeCaptions(snapshot.WasRestricted)
	}
}

// repeatWhileReady calls step at interval while the meeting has a log, and that and the control state have caught up.
func (service *Service) repeatWhileReady(ctx context.Context, interval time.Duration, step func(snapshot *control.Snapshot)) {
	for store := service.config.Store; timeutil.SleepUnlessDone(ctx, interval); {
		if !store.HasCurrentLog() || !store.GetCurrentLog().IsCaughtUp() {
			continue
		}
		if snapshot := service.config.GetControl(); snapshot != nil {
			step(snapshot)
		}
	}
}
