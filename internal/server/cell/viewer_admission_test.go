package cell_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/servertest"
)

// offerViewers repeats the offer of each of count viewers until it is admitted. With a connectDelay above 0 it then connects.
func offerViewers(meeting *servertest.Meeting, prefix string, count int, connectDelay time.Duration, handleResult func(err error)) {
	server := meeting.Servers[0]
	for index := range count {
		var sendOffer func(now clock.Instant)
		sendOffer = func(now clock.Instant) {
			claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: fmt.Sprint(prefix, index), Role: auth.Attendee}
			viewerConfig := cell.ViewerConfig{Claims: claims, Player: &mainVideoPlayer{}}
			if server.Cells[0].AdmitViewer(now, viewerConfig) != nil {
				server.CellHost.ScheduleTask(500*time.Millisecond, sendOffer)
			} else if connectDelay > 0 {
				server.CellHost.ScheduleTask(connectDelay, func(now clock.Instant) {
					_, err := server.Cells[0].AddViewer(now, viewerConfig)
					handleResult(err)
				})
			}
		}
		server.CellHost.ScheduleTask(time.Duration(index)*time.Millisecond, sendOffer)
	}
}

func TestAdmittedViewersAreFedWhenMoreOfferThanTheBudgetCarries(t *testing.T) {
	const offerCount, minFedCount = 300, 80
	for _, connectDelay := range []time.Duration{50 * time.Millisecond, time.Second, 3 * time.Second} {
		meeting, _ := startClients(t, 0)
		fedCount, refusedCount := 0, 0
		offerViewers(meeting, "viewer-", offerCount, connectDelay, func(err error) {
			if err == nil {
				fedCount++
			} else {
				refusedCount++
			}
		})
		meeting.RunFor(30 * time.Second)
		if refusedCount > 0 || fedCount < minFedCount || fedCount >= offerCount/2 {
			t.Errorf("with connectDelay %v, %d admitted viewers were refused and %d fed, expected 0 and %d to %d", connectDelay, refusedCount, fedCount, minFedCount, offerCount/2)
		}
	}
}

func TestReservationsOfViewersThatNeverConnectExpire(t *testing.T) {
	const viewerCount = 60
	meeting, _ := startClients(t, 0)
	offerViewers(meeting, "absent-", 150, 0, nil)
	meeting.RunFor(10 * time.Second)
	fedCount := 0
	offerViewers(meeting, "viewer-", viewerCount, 50*time.Millisecond, func(err error) {
		if err == nil {
			fedCount++
		}
	})
	if meeting.RunFor(20 * time.Second); fedCount != viewerCount {
		t.Errorf("%d viewers were fed, expected %d", fedCount, viewerCount)
	}
}
