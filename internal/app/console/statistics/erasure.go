package statistics

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
)

// redact replaces each erased person by a pseudonym without a name or an IP address, which keeps all figures. It reports whether part changed.
func (part *Part) redact(erasures control.Erasures) (hasChanged bool) {
	for index := range part.Attendees {
		record := &part.Attendees[index]
		// A record that already has the pseudonym gets the IP address again with each sample.
		hasNewIP := len(erasures) > 0 && record.PublicIP.IsValid() && control.GetPseudonym(record.Subject) == record.Subject
		if hasNewIP || erasures.RedactSubject(&record.Subject) || record.redactPageSubject(erasures) {
			record.Name, record.PublicIP, hasChanged = "", netip.Addr{}, true
		}
	}
	for index := range part.Viewers {
		if record := &part.Viewers[index]; erasures.RedactSubject(&record.Subject) {
			record.Name, hasChanged = "", true
		}
	}
	return part.RedactSubjects(erasures) || hasChanged
}

// RedactSubjects replaces erased subjects in removals and in the names of guests, and reports whether actions changed.
// A guest whose link has no name is named by their subject as an attendee.
func (actions *Actions) RedactSubjects(erasures control.Erasures) (hasChanged bool) {
	actions.Log, actions.Speakers = slices.Clone(actions.Log), slices.Clone(actions.Speakers) // Copies of a Part share them.
	for index := range actions.Speakers {
		if speaker := &actions.Speakers[index]; auth.IsGuest(auth.Claims{Role: auth.Speaker, Speaker: speaker.ID, Subject: speaker.Subject}) {
			hasChanged = erasures.RedactSubject(&speaker.Name) || hasChanged
		}
	}
	return erasures.RedactEntries(actions.Log) || hasChanged
}

// ApplyErasures redacts a Part from a server that may lack some of erasures.
func (part *Part) ApplyErasures(erasures control.Erasures) { part.redact(erasures) }

// SetErasures makes GetPart redact erasures.
func (recorder *Recorder) SetErasures(erasures control.Erasures) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.erasures = erasures
}

// ApplyErasures rewrites the files that name an erased person, and makes SavePart redact them. An error names each file that may
// still name one.
func (store *Store) ApplyErasures(erasures control.Erasures) error {
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	store.erasures = erasures
	inventory := store.GetInventory()
	var failures []error
	for _, key := range inventory.Damaged {
		failures = append(failures, fmt.Errorf("report file %s is damaged, and was not examined", store.getPath(key, "")))
	}
	for _, header := range inventory.Headers {
		part, err := store.readFile(header.GetFileKey(), true)
		if err == nil && part.redact(erasures) {
			err = store.writePart(part)
		}
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}
