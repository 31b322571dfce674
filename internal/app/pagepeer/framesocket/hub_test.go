package framesocket

import (
	"slices"
	"testing"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
)

func connectPage(hub *Hub, cancel func()) *page {
	added := &page{queue: make(chan [][]byte, queueLength), cancel: cancel}
	hub.addPage(added)
	return added
}

func TestBlockedPageCountsAsLossAndResumesAtAKeyFrame(t *testing.T) {
	var hub Hub
	blocked, counter := connectPage(&hub, nil), uint32(0)
	sendFrame := func(isKey bool) {
		counter++
		hub.SendFrame(&media.PlayedFrame{
			Stream: media.StreamID{Speaker: 1, Kind: media.MainVideo}, FirstCounter: counter, Channels: media.MainChannel,
			Header: media.Header{Codec: media.H264, IsKey: isKey, Count: 1}, Payloads: [][]byte{{1}},
		}, func() clock.Instant { return 1 })
	}
	for index := range queueLength + 1 {
		if sendFrame(index == 0); hub.TakeLoss(media.MainVideo) != (index == queueLength) {
			t.Fatalf("TakeLoss is %t for frame %d, expected true only beyond the queue's %d", index != queueLength, index, queueLength)
		}
	}
	for range queueLength {
		<-blocked.queue
	}
	sendFrame(false)
	sendFrame(true)
	if isLost := hub.TakeLoss(media.MainVideo); len(blocked.queue) != 1 || isLost {
		t.Errorf("%d frames are queued and TakeLoss is %t, expected only the key frame and false", len(blocked.queue), isLost)
	}
}

func TestAudioIsLostOnlyIfEveryPageHasLostIt(t *testing.T) {
	var hub Hub
	actual := []bool{hub.TakeLoss(media.Audio)}
	connectPage(&hub, nil).feed.ReportLoss(1, false)
	connectPage(&hub, nil).feed.ReportLoss(2, false)
	if actual = append(actual, hub.TakeLoss(media.Audio), hub.TakeLoss(media.Audio)); !slices.Equal(actual, []bool{false, true, false}) {
		t.Errorf("TakeLoss returned %v, expected false without a page, and then true once", actual)
	}
}

func TestPageBeyondTheLimitDisconnectsTheOldest(t *testing.T) {
	var hub Hub
	var canceled []int
	for index := range maxPageCount + 1 {
		connectPage(&hub, func() { canceled = append(canceled, index) })
	}
	if !slices.Equal(canceled, []int{0}) {
		t.Errorf("the disconnected pages are %v, expected only page 0", canceled)
	}
}
