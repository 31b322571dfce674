package statistics

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"example.com/meshrelay/internal/protocol/control"
)

// redact replaces each erased person by a pseudonym without a name or an IP address, which keeps all figures. It reports whether part changed.
func (part *Part) redact(erasures control.Erasures) (hasChanged bool) {
	for index := range part.Attendees {
		if record := &part.Attendees[index]; erasures.RedactSubject(&record.Subject) || record.redactPageSubject(erasures) {
			record.Name, record.PublicIP, hasChanged = "", netip.Addr{}, true
		}
	}
	part.Log = slices.Clone(part.Log) // Copies of a Part share it.
	return erasures.RedactEntries(part.Log) || hasChanged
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
