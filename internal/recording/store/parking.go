package store

import (
	"errors"
	"fmt"
	"slices"

	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// MovedMeeting is what a server whose region is being parked has of one meeting.
type MovedMeeting struct {
	// Ledger is an encoded segment.Ledger with the durable chunks and the seal.
	Ledger    []byte            `json:"ledger"`
	Tombstone segment.Tombstone `json:"tombstone"`
}

// RefuseSpeakers makes the store neither take nor acknowledge their chunks, so that ListMovedMeetings has every saved chunk. Speakers keep the others.
func (store *Store) RefuseSpeakers() { store.refusesSpeakers = true }

// ListMovedMeetings returns a copy of all that the store holds. It fails until RefuseSpeakers was called, the store has reconciled, and
// its region has sealed each meeting that is over.
func (store *Store) ListMovedMeetings() (map[segment.MeetingID]MovedMeeting, error) {
	switch {
	case !store.refusesSpeakers:
		return nil, errors.New("the server still saves speakers' chunks")
	case !store.isRecovered || !store.isPhaseKnown || store.isStale():
		return nil, errors.New("the server has not yet fetched its region's recording")
	case store.phase == control.Live:
		return nil, errors.New("the meeting is live; end it")
	}
	region, meetings := store.config.Deployment.Regions[store.config.ID.Region].Name, map[segment.MeetingID]MovedMeeting{}
	for _, log := range store.meetings {
		isSealed := log.seal.HasRegion(region) || log.seal.HasRegion(segment.GetRestoredName(region))
		switch {
		case log.hasForeignSegments:
			return nil, errForeignSegments
		case store.countUnreadableSegments(log) > 0:
			return nil, fmt.Errorf("a segment that %s lists is unreadable", log.getFileName(segment.LedgerFile))
		case store.isOver(log) && !log.isDeleted() && !isSealed && (len(log.durable) > 0 || !log.seal.IsEmpty()):
			return nil, fmt.Errorf("region %s has not yet sealed the meeting of %s", region, log.getFileName(segment.LedgerFile))
		}
		meetings[log.id] = MovedMeeting{
			Ledger:    segment.EncodeLedger(segment.Ledger{Held: log.durable, Seal: log.seal.Seal}),
			Tombstone: segment.Tombstone{Scope: log.tombstone.Scope, Chunks: slices.Clone(log.tombstone.Chunks)},
		}
	}
	return meetings, nil
}

// MergeMovedMeeting takes the deletions and the seal that a server of another region has of the meeting id. It returns the chunks
// of ledger.Held that the driver must pass to ImportSegment.
func (store *Store) MergeMovedMeeting(id segment.MeetingID, ledger segment.Ledger, tombstone segment.Tombstone) (lacked ranges.Set, err error) {
	if !store.isRecovered {
		return nil, errNotRecovered
	}
	log := store.getMeeting(id)
	store.mergeTombstone(log, tombstone)
	if log.mergeSeal(ledger.Seal); log.isDeleted() {
		return nil, nil
	}
	return log.getLackedChunks(ledger.Held), nil
}

// getParkingNotes returns what the seal of log must state about the parked regions, so that neither an export nor a backup expects
// the meeting on the empty disks with which they return. See segment.GetParkedName.
func (store *Store) getParkingNotes(log *meetingLog) segment.Seal {
	regions, notes := store.config.Deployment.Regions, segment.Seal{Generation: log.seal.Generation}
	ownName := regions[store.config.ID.Region].Name
	isOnlyRegion := !slices.ContainsFunc(regions, func(region deployment.Region) bool { return region.Name != ownName && !region.IsParked() })
	for _, region := range regions {
		if !region.IsParked() {
			continue
		}
		signer, chunks := segment.GetSignerID(segment.GetParkedName(region.Name)), log.seal.GetRegionChunks(region.Name)
		notes.Origins = append(notes.Origins, segment.Origin{Region: signer, Chunks: chunks})
		if isOnlyRegion { // Its backup now reports what the parked region had lost.
			notes.Origins = append(notes.Origins, segment.Origin{Region: segment.GetSignerID(ownName), Chunks: chunks})
		}
		if store.isOver(log) {
			notes.Signers = append(notes.Signers, signer)
		}
	}
	return notes
}

// HasNotedParkedRegions reports whether the seal of each meeting has its notes about the parked regions.
func (store *Store) HasNotedParkedRegions() bool {
	return store.isRecovered && store.isPhaseKnown && !slices.ContainsFunc(store.meetings, func(log *meetingLog) bool {
		if log.isDeleted() || len(log.durable) == 0 && log.seal.IsEmpty() {
			return false
		}
		var copied segment.Seal
		copied.MergeSeal(log.seal.Seal)
		return copied.MergeSeal(store.getParkingNotes(log)) || store.isOver(log) && log.ledger.isWriting
	})
}
