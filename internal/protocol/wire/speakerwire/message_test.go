package speakerwire_test

import (
	"reflect"
	"testing"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/wire/speakerwire"
)

func TestReceiptsHoldTheLast64Packets(t *testing.T) {
	var receipts speakerwire.Receipts
	for _, counter := range []uint32{0, 36, 100, 37, 99, 2} {
		receipts.AddPacket(1, counter)
	}
	for counter := range uint32(102) {
		if expected := counter == 37 || counter == 99 || counter == 100; receipts.HasPacket(counter) != expected {
			t.Errorf("HasPacket(%d) = %t, expected %t", counter, !expected, expected)
		}
	}
}

func FuzzParseMessages(f *testing.F) {
	f.Add(speakerwire.AppendPing(nil, speakerwire.Ping{Epoch: 1, ViewDigest: 2, Kinds: 3, IsForwarder: true, RestrictionIDs: []control.EntryID{4, 5}})[1:])
	f.Add([]byte("any body of at least 49 bytes is a valid feedback."))
	f.Add(speakerwire.AppendFeedback(nil, &speakerwire.Feedback{Restrictions: []control.Restriction{{ID: 4, Status: control.RestrictionLifted}}, OnStageMilliseconds: 1})[1:])
	f.Add(speakerwire.AppendView(nil, 9, control.NewSnapshot("meeting", true).GetSpeakerView())[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if text, err := speakerwire.ParseText(body); err == nil {
			if again, err := speakerwire.ParseText(speakerwire.AppendText(nil, text)[1:]); err != nil || !reflect.DeepEqual(again, text) {
				t.Fatalf("%+v parses again as %+v with error %v", text, again, err)
			}
		}
		if ping, err := speakerwire.ParsePing(body); err == nil {
			if again, err := speakerwire.ParsePing(speakerwire.AppendPing(nil, ping)[1:]); err != nil || !reflect.DeepEqual(again, ping) {
				t.Fatalf("%+v parses again as %+v with error %v", ping, again, err)
			}
		}
		if feedback, err := speakerwire.ParseFeedback(body); err == nil {
			if again, err := speakerwire.ParseFeedback(speakerwire.AppendFeedback(nil, &feedback)[1:]); err != nil || !reflect.DeepEqual(again, feedback) {
				t.Fatalf("%+v parses again as %+v with error %v", feedback, again, err)
			}
		}
		if _, view, err := speakerwire.ParseView(body); err == nil && (view.Phase > control.Ended || len(body) < 10) {
			t.Fatalf("%x parses as %+v, expected an error", body, view)
		}
	})
}
