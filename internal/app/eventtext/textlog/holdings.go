package textlog

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
)

// Holdings has the Vector of each meeting.
type Holdings map[string]Vector

// AddHoldings makes holdings the union of itself and other.
func (holdings Holdings) AddHoldings(other Holdings) {
	for meeting, vector := range other {
		if holdings[meeting] == nil {
			holdings[meeting] = Vector{}
		}
		holdings[meeting].addVector(vector)
	}
}

// IncludesHoldings reports whether holdings has every record of other.
func (holdings Holdings) IncludesHoldings(other Holdings) bool {
	for meeting, vector := range other {
		if !holdings[meeting].includesVector(vector) {
			return false
		}
	}
	return true
}

// GetHoldings returns the records that the store has, and the part of them that is on its disk. Neither result is nil.
func (store *Store) GetHoldings() (held, durable Holdings) {
	held, durable = Holdings{}, Holdings{}
	for _, log := range store.listLogs() {
		log.mutex.Lock()
		if log.held == nil {
			log.loadFile()
		}
		held[log.meeting], durable[log.meeting] = maps.Clone(log.held), maps.Clone(log.durable)
		log.mutex.Unlock()
	}
	return held, durable
}

// GetSubmissions returns the records that the store has, without the seals that follow the last other record of their origin.
func (store *Store) GetSubmissions() Holdings {
	submissions := Holdings{}
	for _, log := range store.listLogs() {
		log.mutex.Lock()
		if log.held == nil {
			log.loadFile()
		}
		submissions[log.meeting] = Vector{}
		for origin, count := range log.submitted {
			submissions[log.meeting][origin] = min(count, log.held[origin])
		}
		log.mutex.Unlock()
	}
	return submissions
}

// ReadSubmissions returns what Store.GetSubmissions would for the data directory files.
func ReadSubmissions(files fs.FS) (Holdings, error) {
	listed, err := fs.ReadDir(files, DirectoryName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	submissions := Holdings{}
	for _, file := range listed {
		meeting, isLog := ParseFilePath(DirectoryName + "/" + file.Name())
		if !isLog {
			continue
		}
		submitted := Vector{}
		data, err := fs.ReadFile(files, GetFilePath(meeting))
		if err == nil {
			_, err = scanFile(data, func(next entry) {
				if _, isSeal := parseSeal(next.payload); !isSeal {
					submitted[next.origin] = max(submitted[next.origin], next.index+1)
				}
			})
		}
		if err != nil {
			return nil, fmt.Errorf("read text log of meeting %s: %w", meeting, err)
		}
		submissions[meeting] = submitted
	}
	return submissions, nil
}
