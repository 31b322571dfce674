package cell_test

import (
	"bytes"
	"testing"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/protocol/media/manifest"
	"example.com/meshrelay/internal/protocol/wire"
	"example.com/meshrelay/internal/testbed/servertest"
)

func TestForgedManifestStartsNoEpoch(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	fetchManifest := func() (encoded []byte, stream media.StreamID) {
		clients[0].SendMessages(wire.ManifestRequest{End: clock.Never})
		for _, message := range selectMessages(meeting.RecordMessages(roundTrip), wire.ManifestType) {
			if runs := parseManifest(t, message).Runs; len(runs) > 0 {
				encoded, stream = servertest.ParseMessage(message, wire.ParseManifest).Encoded, runs[0].Stream
			}
		}
		return encoded, stream
	}
	encoded, expected := fetchManifest()
	raised := expected
	raised.Epoch = media.NewEpoch(expected.Epoch.GetGeneration()+100, 0)
	forged := bytes.Replace(encoded, media.AppendStreamID(nil, expected), media.AppendStreamID(nil, raised), 1)
	if bytes.Equal(forged, encoded) {
		t.Fatalf("the manifest %x lacks the encoding of %v", encoded, expected)
	}
	clients[0].SendMessages(wire.Manifest{Encoded: forged})
	clients[0].SendMessages(wire.Manifest{Encoded: encoded})
	meeting.RunFor(2 * time.Second)
	if _, actual := fetchManifest(); actual.Epoch != expected.Epoch {
		t.Errorf("the published epoch is %d, expected %d", actual.Epoch, expected.Epoch)
	}
}

// An excerpt can be shorter than a signature.
func TestReturnedExcerptIsMalformed(t *testing.T) {
	meeting, clients := startClients(t, 1, 0)
	clients[0].SendMessages(wire.ManifestRequest{End: clock.Never})
	var excerpt manifest.Manifest
	for _, message := range selectMessages(meeting.RecordMessages(roundTrip), wire.ManifestType) {
		if runs := parseManifest(t, message).Runs; len(runs) > 0 {
			excerpt.Runs = []manifest.Run{{Stream: runs[0].Stream, Channels: media.MainChannel}}
		}
	}
	excerpt.Runs[0].Stream.Epoch++
	clients[0].SendMessages(wire.Manifest{Encoded: manifest.AppendExcerpt(nil, &excerpt, media.MainChannel)})
	meeting.RunFor(roundTrip)
	if count := meeting.Servers[0].Cells[0].GetStatistics(meeting.Now).MalformedMessages; count != 1 {
		t.Errorf("the cell counted %d malformed messages, expected 1", count)
	}
}
