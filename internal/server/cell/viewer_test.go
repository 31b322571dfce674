package cell_test

import (
	"testing"
	"time"

	"example.com/meshrelay/internal/app/gateway"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/server/owed"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestAudioFromBeforeAViewersAdmissionIsNotCountedAsMissed(t *testing.T) {
	meeting, _ := startClients(t, 0)
	server := meeting.Servers[0]
	server.CellHost.Post(func(now clock.Instant) {
		claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: "viewer", Role: auth.Attendee}
		viewerConfig := cell.ViewerConfig{Claims: claims, Player: &gateway.Fanout{}}
		err := server.Cells[0].AdmitViewer(now, viewerConfig)
		if err == nil {
			_, err = server.Cells[0].AddViewer(now, viewerConfig)
		}
		testutil.CheckNoError(t, err)
	})
	meeting.RunFor(6 * time.Second)
	played := server.Cells[0].GetStatistics(meeting.Now).Sites[0].Sent
	if played.AudioOwedChunks == 0 || played.AudioOnTimeChunks != played.AudioOwedChunks {
		t.Errorf("%d of %d due audio chunks were on time, expected all and more than 0", played.AudioOnTimeChunks, played.AudioOwedChunks)
	}
}

func TestSilenceOfAViewerCountsAsMissedOnceItAnswers(t *testing.T) {
	meeting, _ := startClients(t, 0)
	server := meeting.Servers[0]
	var viewer *cell.Viewer
	server.CellHost.Post(func(now clock.Instant) {
		claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: "viewer", Role: auth.Attendee}
		var err error
		viewer, err = server.Cells[0].AddViewer(now, cell.ViewerConfig{Claims: claims, Player: &gateway.Fanout{}})
		testutil.CheckNoError(t, err)
	})
	for index, expectedSeconds := range []uint64{0, 0, 10, 20} {
		meeting.RunFor(10 * time.Second)
		if index == 3 { // The person returns in another session.
			server.Cells[0].RemoveViewer(meeting.Now, viewer)
			server.Cells[0].CountViewerOutage(meeting.Now, viewer)
		}
		viewer.SetSilent(meeting.Now, index%2 == 0)
		played := server.Cells[0].GetStatistics(meeting.Now).Sites[0].Sent
		if missedSeconds := (played.AudioOwedChunks - played.AudioOnTimeChunks + 25) / 50; missedSeconds < expectedSeconds || missedSeconds > expectedSeconds*11/10 {
			t.Errorf("after step %d, counts are %+v, expected %d s of missed audio", index, played, expectedSeconds)
		}
	}
}

// No server learns of this viewer's outage.
func TestViewerThatReturnsToAnotherServerHasNothingCountedAsPlayed(t *testing.T) {
	meeting, _ := startClients(t, 0)
	for index, server := range meeting.Servers {
		var viewer *cell.Viewer
		server.CellHost.Post(func(now clock.Instant) {
			claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: "viewer", Role: auth.Attendee}
			var err error
			viewer, err = server.Cells[0].AddViewer(now, cell.ViewerConfig{Claims: claims, Player: &gateway.Fanout{}})
			testutil.CheckNoError(t, err)
		})
		if meeting.RunFor(10 * time.Second); index == 0 {
			viewer.SetSilent(meeting.Now, true)
			meeting.RunFor(10 * time.Second)
			server.Cells[0].RemoveViewer(meeting.Now, viewer)
		}
	}
	for index, server := range meeting.Servers {
		if site := server.Cells[0].GetStatistics(meeting.Now).Sites[0]; site.Playout != (owed.Counts{}) || site.Sent.AudioOnTimeChunks == 0 {
			t.Errorf("server %d counts %+v as played and %+v as sent, expected only sent media", index, site.Playout, site.Sent)
		}
	}
}

func TestOutageAndLossThatAViewerReportsCountAsMissed(t *testing.T) {
	meeting, _ := startClients(t, 0)
	server := meeting.Servers[0]
	meeting.RunFor(15 * time.Second)
	var viewer *cell.Viewer
	server.CellHost.Post(func(now clock.Instant) {
		claims := auth.Claims{Meeting: server.Ingest.GetStatus(now).Control.Meeting, Subject: "viewer", Role: auth.Attendee}
		var err error
		viewer, err = server.Cells[0].AddViewer(now, cell.ViewerConfig{Claims: claims, Player: &gateway.Fanout{}})
		testutil.CheckNoError(t, err)
		server.Cells[0].CountMissedTime(now, viewer, 10*time.Second)
	})
	countMissedChunks := func() uint64 {
		meeting.RunFor(10 * time.Second)
		played := server.Cells[0].GetStatistics(meeting.Now).Sites[0].Sent
		return played.AudioOwedChunks - played.AudioOnTimeChunks
	}
	outageCount := countMissedChunks()
	if outageCount < 450 || outageCount > 550 {
		t.Errorf("an outage of 10 s counts as %d missed audio chunks, expected 450 to 550", outageCount)
	}
	viewer.AddAudioLoss(70)
	if lostCount := countMissedChunks() - outageCount; lostCount != 70 {
		t.Errorf("the loss counts as %d missed audio chunks, expected 70", lostCount)
	}
}
