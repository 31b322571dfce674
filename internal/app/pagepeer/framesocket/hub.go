// Package framesocket sends an agent's playout to the decoders of its pages, on one loopback WebSocket for each page.
// internal/app/web/assets/agent_worker.js is the other end.
package framesocket

import (
	"context"
	"slices"
	"sync"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"example.com/meshrelay/internal/app/pagepeer/framefeed"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	maxPageCount = 8
	// queueLength is about 2 s of played frames. A page that reads none for longer resumes at a key frame.
	queueLength = 256
)

type page struct {
	feed framefeed.Feed
	// queue holds the messages of each played frame. The end of a repetition has many.
	queue chan [][]byte
	// isBlocked is true if queue had no capacity for the last played frame.
	isBlocked bool
	cancel    context.CancelFunc
}

// Hub is the set of an agent's connected pages. Its methods are safe for concurrent use, and only ServePage blocks.
// The zero value is ready for use.
type Hub struct {
	mutex sync.Mutex
	pages []*page
}

// ServePage sends frames on socket and reads its loss reports until it fails or ctx ends, and then closes it.
// At maxPageCount it disconnects the oldest page.
func (hub *Hub) ServePage(ctx context.Context, socket *websocket.Conn) {
	defer func() { _ = socket.CloseNow() }() // It fails only if it is closed already.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	added := &page{queue: make(chan [][]byte, queueLength), cancel: cancel}
	hub.addPage(added)
	defer hub.removePage(added)
	go hub.readReports(ctx, socket, added)
	for {
		select {
		case <-ctx.Done():
			return
		case messages := <-added.queue:
			for _, message := range messages {
				if socket.Write(ctx, websocket.MessageBinary, message) != nil {
					return
				}
			}
		}
	}
}

func (hub *Hub) addPage(added *page) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	if len(hub.pages) == maxPageCount {
		hub.pages[0].cancel()
		hub.pages = slices.Delete(hub.pages, 0, 1)
	}
	hub.pages = append(hub.pages, added)
}

func (hub *Hub) removePage(removed *page) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	hub.pages = slices.DeleteFunc(hub.pages, func(other *page) bool { return other == removed })
}

func (hub *Hub) readReports(ctx context.Context, socket *websocket.Conn, source *page) {
	defer source.cancel()
	for {
		var report struct {
			LostAudioCount uint16 `json:"lost_audio_count"`
			IsPictureLost  bool   `json:"is_picture_lost"`
		}
		if wsjson.Read(ctx, socket, &report) != nil {
			return
		}
		hub.mutex.Lock()
		source.feed.ReportLoss(int(report.LostAudioCount), report.IsPictureLost)
		hub.mutex.Unlock()
	}
}

// ClosePages disconnects all pages.
func (hub *Hub) ClosePages() {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	for _, connected := range hub.pages {
		connected.cancel()
	}
	hub.pages = nil
}

// HasPages reports whether a page is connected.
func (hub *Hub) HasPages() bool {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	return len(hub.pages) > 0
}

// SendFrame queues played for every page. readClock returns the time on the clock of played.CaptureTime.
func (hub *Hub) SendFrame(played *media.PlayedFrame, readClock func() clock.Instant) {
	hub.queueMessages(readClock, func(feed *framefeed.Feed) { feed.PlayFrame(readClock(), played) })
}

// SendJump is rewind.Player.HandleJump for every page.
func (hub *Hub) SendJump(readClock func() clock.Instant) {
	hub.queueMessages(readClock, func(feed *framefeed.Feed) { feed.HandleJump(readClock()) })
}

// queueMessages queues the frames that callFeed causes, for each page that is not blocked.
func (hub *Hub) queueMessages(readClock func() clock.Instant, callFeed func(feed *framefeed.Feed)) {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	for _, target := range hub.pages {
		if target.isBlocked = len(target.queue) == queueLength; target.isBlocked {
			continue
		}
		var messages [][]byte
		target.feed.HandleFrame = func(frame framefeed.Frame) { messages = append(messages, encodeFrame(frame, readClock)) }
		callFeed(&target.feed)
		if len(messages) > 0 {
			target.queue <- messages
		}
	}
}

// TakeLoss is playout.BufferingPlayer.TakeLoss. A frame is lost if there are pages, and each of them has lost one.
func (hub *Hub) TakeLoss(kind media.Kind) bool {
	hub.mutex.Lock()
	defer hub.mutex.Unlock()
	isLost := len(hub.pages) > 0
	for _, connected := range hub.pages {
		isLost = (connected.isBlocked || connected.feed.TakeLoss(kind)) && isLost
	}
	return isLost
}
