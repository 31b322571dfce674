package textlog

import "maps"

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
