package web

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/protocol/control"
)

const (
	// withdrawnPrefix starts the name of the file of a subject that has deselected "servers only". No backup copies a hidden
	// file, so a restore, which renews modification times, cannot undo a later selection.
	withdrawnPrefix = ".withdrawn-"
	pendingFileName = ".pending"
)

// serverOnlyMutex serializes the changes of a serverOnlyStore, which outlasts the reopenings of its server.
var serverOnlyMutex sync.Mutex

// serverOnlyStore has an empty file for each subject that has selected or deselected "Sharing: off, servers only". The file's
// modification time is that of the choice, and the latest choice counts. A browser shares no storage between servers without
// a common domain, so the page gives its choice to every server, and the servers copy each other's files.
// The names are pseudonyms, so that an erasure of a subject needs no change here.
type serverOnlyStore struct{ directory string }

// getChoiceTime returns the zero value if there is no file with name.
func (store serverOnlyStore) getChoiceTime(name string) time.Time {
	info, err := os.Stat(filepath.Join(store.directory, name))
	if err != nil {
		return time.Time{}
	}
	return info.ModTime()
}

// getOppositeName returns the name of the file for the same subject's other choice.
func getOppositeName(name string) string {
	if pseudonym, isWithdrawn := strings.CutPrefix(name, withdrawnPrefix); isWithdrawn {
		return pseudonym
	}
	return withdrawnPrefix + name
}

func isChoiceName(name string) bool {
	pseudonym := strings.TrimPrefix(name, withdrawnPrefix)
	return control.GetPseudonym(pseudonym) == pseudonym
}

// isLatestChoice reports whether the choice name at choiceTime replaces the opposite one. At equal times the selection counts.
func (store serverOnlyStore) isLatestChoice(name string, choiceTime time.Time) bool {
	oppositeTime := store.getChoiceTime(getOppositeName(name))
	return choiceTime.After(oppositeTime) || choiceTime.Equal(oppositeTime) && !strings.HasPrefix(name, withdrawnPrefix)
}

func (store serverOnlyStore) hasSubject(subject string) bool {
	name := control.GetPseudonym(subject)
	choiceTime := store.getChoiceTime(name)
	return !choiceTime.IsZero() && store.isLatestChoice(name, choiceTime)
}

func (store serverOnlyStore) addSubject(subject string) error {
	return store.addChoice(control.GetPseudonym(subject))
}

func (store serverOnlyStore) removeSubject(subject string) error {
	return store.addChoice(withdrawnPrefix + control.GetPseudonym(subject))
}

// addChoice dates the choice after the subject's stored ones, which may come from a server whose clock is ahead.
func (store serverOnlyStore) addChoice(name string) error {
	serverOnlyMutex.Lock()
	defer serverOnlyMutex.Unlock()
	choiceTime := time.Now()
	for _, storedTime := range []time.Time{store.getChoiceTime(name), store.getChoiceTime(getOppositeName(name))} {
		if !choiceTime.After(storedTime) {
			choiceTime = storedTime.Add(time.Second) // Some file systems store only seconds.
		}
	}
	return store.writeChoice(name, choiceTime)
}

// writeChoice needs serverOnlyMutex.
func (store serverOnlyStore) writeChoice(name string, choiceTime time.Time) error {
	if err := durable.CreateDirectory(store.directory, 0o700); err != nil {
		return err
	}
	pendingPath := filepath.Join(store.directory, pendingFileName)
	if err := errors.Join(os.WriteFile(pendingPath, nil, 0o600), os.Chtimes(pendingPath, choiceTime, choiceTime), durable.SyncFile(pendingPath)); err != nil {
		return err
	}
	if err := os.Rename(pendingPath, filepath.Join(store.directory, name)); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(store.directory, getOppositeName(name))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(store.directory)
}

// ListServerOnlyChoices returns the time of each choice in directory, which is a ServerOnlyDirectory, by file name.
func ListServerOnlyChoices(directory string) (map[string]time.Time, error) {
	serverOnlyMutex.Lock()
	defer serverOnlyMutex.Unlock()
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	choices := map[string]time.Time{}
	for _, entry := range entries {
		if !isChoiceName(entry.Name()) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		choices[entry.Name()] = info.ModTime()
	}
	return choices, nil
}

// MergeServerOnlyChoices stores in directory those of another server's choices that are later than its own.
func MergeServerOnlyChoices(directory string, choices map[string]time.Time) error {
	for name, choiceTime := range choices {
		if !isChoiceName(name) {
			return fmt.Errorf("choice is named %.64q, expected a pseudonym", name)
		}
		if err := (serverOnlyStore{directory}).mergeChoice(name, choiceTime); err != nil {
			return err
		}
	}
	return nil
}

func (store serverOnlyStore) mergeChoice(name string, choiceTime time.Time) error {
	serverOnlyMutex.Lock()
	defer serverOnlyMutex.Unlock()
	if !choiceTime.After(store.getChoiceTime(name)) || !store.isLatestChoice(name, choiceTime) {
		return nil
	}
	return store.writeChoice(name, choiceTime)
}
