package textlog

import (
	"context"
	"maps"
	"strings"
)

// brandingSuffix has a character that no meeting's name has.
const brandingSuffix = "/branding"

// GetBrandingLogName returns the name of the log with the images and the color of meeting. A store replicates, verifies and deletes it
// like the meeting's text. It is a log of its own since it is written before the meeting, is read long after it, and has no seal.
func GetBrandingLogName(meeting string) string { return meeting + brandingSuffix }

// ParseLogName returns the meeting to which the log with name belongs.
func ParseLogName(name string) (meeting string, isBranding bool) {
	return strings.CutSuffix(name, brandingSuffix)
}

// FindLog returns the log with name, or nil if the store has none.
func (store *Store) FindLog(name string) *Log {
	store.mutex.Lock()
	defer store.mutex.Unlock()
	return store.logs[name]
}

// GetHeld returns the records that the log has. It reads the file only once.
func (log *Log) GetHeld() Vector {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.held == nil {
		log.loadFile()
	}
	return maps.Clone(log.held)
}

// SaveRecords appends payloads to the log with name, which need not be the current one, and returns once they are saved. A server that
// has one of them also has those before it.
func (store *Store) SaveRecords(ctx context.Context, name string, payloads [][]byte) (err error) {
	log, isNew := store.getOrAddLog(name)
	if isNew {
		_ = store.ApplyPolicies() // Run reports a failure.
	}
	log.pinCount.Add(1)
	defer log.pinCount.Add(-1)
	lastIndex := 0
	for _, payload := range payloads {
		if lastIndex, err = log.AppendRecord(payload, Bulk); err != nil {
			return err
		}
	}
	for _, peerSender := range store.senders {
		sendWakeup(peerSender.roundWakeup)
	}
	return log.WaitUntilAmended(ctx, lastIndex)
}
