package statistics_test

import (
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"example.com/meshrelay/internal/app/console/statistics"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/server/cell"
	"example.com/meshrelay/internal/testbed/testutil"
)

func TestErasureRemovesThePublicIPAddress(t *testing.T) {
	const publicIP = "198.51.100.7"
	server := newRun("europe-1", startSecond)
	newPage := func(subject string) cell.Attendee {
		return cell.Attendee{Subject: subject, Sharing: cell.AddressHidden, PublicIP: netip.MustParseAddr(publicIP)}
	}
	server.addSeconds(5, newPage("ann"), newPage("bo"))
	checkOutput := func(expectsAdvice bool) {
		t.Helper()
		encoded, err := json.Marshal([]any{server.GetPart(statistics.Projection{}), buildReport(server)})
		testutil.CheckNoError(t, err)
		if text := string(encoded); strings.Contains(text, publicIP) != expectsAdvice || strings.Contains(text, "the network behind") != expectsAdvice {
			t.Errorf("the part and the report are %s, expected the address and its advice: %t", text, expectsAdvice)
		}
	}
	checkOutput(true)
	server.SetErasures(control.Erasures{control.GetPseudonym("ann"): true, control.GetPseudonym("bo"): true})
	checkOutput(false)
}

func TestErasureFindsASubjectThatWasStoredWithoutNormalization(t *testing.T) {
	server := newRun("europe-1", startSecond)
	server.addSeconds(5,
		cell.Attendee{Subject: "mailto:eve@example.com", Name: "Eve Adams"},
		cell.Attendee{Subject: "Eve@example.com.", Name: "Eve Adams"},
		cell.Attendee{Subject: "page-1", Name: "mailto:eve@example.com"},
		cell.Attendee{Subject: "mailto:bo@example.com", Name: "Bo"})
	server.SetErasures(control.Erasures{control.GetPseudonym("eve@example.com"): true})
	namesBySubject := map[string]string{}
	for _, record := range server.GetPart(statistics.Projection{}).Attendees {
		namesBySubject[record.Subject] = record.Name
		if strings.Contains(strings.ToLower(record.Subject+record.Name), "eve") {
			t.Errorf("a record has subject %q and name %q, expected a pseudonym without a name", record.Subject, record.Name)
		}
	}
	if len(namesBySubject) != 4 || namesBySubject["mailto:bo@example.com"] != "Bo" {
		t.Errorf("the records are %v, expected 4, with that of Bo unchanged", namesBySubject)
	}
}

func TestErasureFindsThePagesOfARehearsalLink(t *testing.T) {
	longSubject := strings.Repeat("eve", 85)
	server := newRun("europe-1", startSecond)
	server.addSeconds(5,
		cell.Attendee{Subject: statistics.FormatRehearsalSubject("eve@example.com", "page-1"), Name: "Eve Adams"},
		cell.Attendee{Subject: statistics.FormatRehearsalSubject("eve@example.com", "page-2"), Name: "Eve Adams"},
		cell.Attendee{Subject: statistics.FormatRehearsalSubject(longSubject, "page-3"), Name: "Eve Long"},
		cell.Attendee{Subject: "page-4", Name: "eve@example.com"},
		cell.Attendee{Subject: statistics.FormatRehearsalSubject("bo@example.com", "page-5"), Name: "Bo"})
	server.SetErasures(control.Erasures{control.GetPseudonym("eve@example.com"): true, control.GetPseudonym(longSubject): true})
	namesBySubject := map[string]string{}
	for _, record := range server.GetPart(statistics.Projection{}).Attendees {
		namesBySubject[record.Subject] = record.Name
		if strings.Contains(strings.ToLower(record.Subject+record.Name), "eve") {
			t.Errorf("a record has subject %q and name %q, expected a pseudonym without a name", record.Subject, record.Name)
		}
	}
	if len(namesBySubject) != 5 || namesBySubject["bo@example.com/page-5"] != "Bo" {
		t.Errorf("the records are %v, expected 5, with that of Bo unchanged", namesBySubject)
	}
}

func TestErasedAttendeeWhoStaysGetsNoPublicIPAddress(t *testing.T) {
	server := newRun("europe-1", startSecond)
	server.SetErasures(control.Erasures{control.GetPseudonym("eve"): true})
	for range 2 {
		server.addSeconds(5, cell.Attendee{Subject: "eve", Sharing: cell.AddressHidden, PublicIP: netip.MustParseAddr("198.51.100.7")})
		if records := server.GetPart(statistics.Projection{}).Attendees; len(records) != 1 || records[0].PublicIP.IsValid() {
			t.Errorf("the records are %+v, expected one without an IP address", records)
		}
	}
}

func TestErasureRedactsAStoredIPAddressAndTheAddressThatNamesAGuest(t *testing.T) {
	const subject = "eve@example.com"
	pseudonym := control.GetPseudonym(subject)
	speakers := []control.SpeakerState{
		{ID: 1, Subject: subject, Name: subject},
		{ID: auth.FirstGuestSpeakerID, Subject: "guest-1", Name: subject},
		{ID: auth.FirstGuestSpeakerID + 1, Subject: "guest-2", Name: "bo@example.com"},
	}
	expected := slices.Clone(speakers)
	expected[1].Name = pseudonym
	part := &statistics.Part{}
	part.Speakers = speakers
	part.Attendees = []statistics.AttendeeRecord{{Subject: pseudonym, PublicIP: netip.MustParseAddr("198.51.100.7")}}
	part.ApplyErasures(control.Erasures{pseudonym: true})
	if !slices.Equal(part.Speakers, expected) || speakers[1].Name != subject {
		t.Errorf("the speakers are %+v and the shared slice is %+v, expected %+v and no change", part.Speakers, speakers, expected)
	}
	if address := part.Attendees[0].PublicIP; address.IsValid() {
		t.Errorf("the record of the pseudonym has the IP address %v, expected none", address)
	}
}
