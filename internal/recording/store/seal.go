package store

import (
	"slices"
	"strconv"
	"time"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/history"
	"example.com/meshrelay/internal/recording/protocol"
	"example.com/meshrelay/internal/recording/ranges"
	"example.com/meshrelay/internal/recording/segment"
)

// sealDelay is the time after a meeting's end in which connected speakers save their last on-air chunks.
const sealDelay = 500 * time.Millisecond

// sealState is a server's copy of one meeting's segment.Seal. It is stored in the ledger.
type sealState struct {
	segment.Seal
	// isUnsent is true if the seal has changed since it was last sent to the other regions.
	isUnsent bool
	// overTime is when this process found that the meeting was over, or 0.
	overTime clock.Instant
}

// isOver reports whether the meeting of log has ended, or the server runs another.
func (store *Store) isOver(log *meetingLog) bool {
	return log != store.current || store.isPhaseKnown && store.phase == control.Ended
}

func (log *meetingLog) mergeSeal(other segment.Seal) {
	if !log.isDeleted() && log.seal.MergeSeal(other) {
		log.seal.isUnsent, log.ledger.isDirty = true, true
	}
}

// sealSavedChunks adds the on-air chunks that a speaker counts as saved, which every disk of the region can have lost.
func (log *meetingLog) sealSavedChunks(poll protocol.Poll) {
	for _, record := range poll.Closings {
		log.ledger.extent.unmarked.AddSet(poll.Saved.GetIntersection(record.Chunks))
	}
}

// updateSeal adds the region's on-air media to the seal of log, and signs it once the meeting is over.
func (store *Store) updateSeal(now clock.Instant, log *meetingLog) {
	seal := &log.seal
	if log.isDeleted() {
		*seal, log.restore = sealState{}, restoreState{}
		return
	}
	if store.isPhaseKnown && !store.isOver(log) {
		store.detectRestore(log) // Siblings that have started empty must learn of it before they sign.
	}
	known := log.durable.GetUnion(log.ledger.expected)
	if len(known) == 0 && seal.IsEmpty() {
		return
	}
	own := segment.Seal{Generation: seal.Generation, Chunks: log.ledger.extent.unmarked}
	switch {
	case store.isOver(log):
		if seal.overTime == 0 {
			seal.overTime = now
		}
		if log == store.current {
			own.Generation = segment.EndedGeneration
			log.mergeSeal(own)
		}
		if savedTime := seal.overTime.Add(sealDelay); now >= savedTime {
			own.Signers = store.selectSigners(log, savedTime)
		}
	case store.isPhaseKnown && len(seal.Signers) > 0 && seal.Generation != segment.EndedGeneration:
		own.Generation++
	}
	// A signature also covers the chunks whose marks this process has not read. A restored region cannot read those that it has lost.
	if len(own.Signers) > 0 && !log.restore.isRestored {
		isNote := func(part ranges.Range) bool { return history.IsHistoryStream(part.Stream) }
		own.Chunks = own.Chunks.GetUnion(log.ledger.extent.excludeChunksAfterEnd(slices.DeleteFunc(known, isNote)))
	}
	region := store.config.Deployment.Regions[store.config.ID.Region].Name
	own.Origins = []segment.Origin{{
		Region: segment.GetSignerID(region),
		Chunks: own.Chunks.GetUnion(seal.GetChunksWithoutOrigin().GetIntersection(log.durable)),
	}}
	if store.isOver(log) {
		for _, record := range log.ledger.extent.extent.GetClosingRecords() {
			if seal.HasOtherRegion(region, record.Speaker) {
				own.Closings = append(own.Closings, record)
			}
		}
	}
	log.mergeSeal(own)
	log.mergeSeal(store.getParkingNotes(log))
}

// selectSigners returns the region if the seal of log lists every chunk that was saved before savedTime, and otherwise at most
// this server. Such a chunk was on two servers, so that needs the lists of all servers, or of all but one if none of those is stale.
func (store *Store) selectSigners(log *meetingLog, savedTime clock.Instant) []segment.SignerID {
	region := store.config.Deployment.Regions[store.config.ID.Region].Name
	if store.detectRestore(log); log.restore.isRestored {
		region = segment.GetRestoredName(region)
	}
	getServerSigner := func(index int) segment.SignerID { return segment.GetSignerID(region + "/" + strconv.Itoa(index)) }
	unlistedCount, haveAllSigned := 0, true
	for _, sibling := range store.siblings {
		haveAllSigned = haveAllSigned && slices.Contains(log.seal.Signers, getServerSigner(sibling.index))
		if sibling.freshListingTime < savedTime {
			unlistedCount++
		}
	}
	switch {
	case log.seal.HasRegion(region) || store.countUnreadableSegments(log) > 0:
		return nil
	case haveAllSigned || unlistedCount <= 1 && !store.isStale():
		return []segment.SignerID{segment.GetSignerID(region)}
	}
	return []segment.SignerID{getServerSigner(int(store.config.ID.Index))}
}

// sendSeals gives the other regions each seal that has changed. It repeats one further seal in turn, which covers lost
// messages and replaced disks.
func (store *Store) sendSeals(now clock.Instant) {
	store.repeatedSealIndex = (store.repeatedSealIndex + 1) % len(store.meetings)
	for index, log := range store.meetings {
		if store.config.SendToOtherRegions != nil && !log.seal.IsEmpty() && (log.seal.isUnsent || index == store.repeatedSealIndex) {
			store.buffer = store.createSealNotice(log).AppendEncoding(store.buffer[:0])
			store.config.SendToOtherRegions(now, store.buffer)
		}
		log.seal.isUnsent = false
	}
}

func (store *Store) createSealNotice(log *meetingLog) protocol.SealNotice {
	notices := protocol.SplitSeal(log.id, log.seal.Seal)
	if len(notices) == 1 {
		return notices[0]
	}
	return notices[store.env.Random.IntN(len(notices))]
}

// HandleRegionMessage processes a message of a Store in another region. It does not retain message.
func (store *Store) HandleRegionMessage(message []byte) {
	parsed, _ := protocol.ParseMessage(message)
	if notice, isNotice := parsed.(protocol.SealNotice); !isNotice {
		store.status.MalformedMessageCount++
	} else if store.isRecovered {
		store.handleSealNotice(notice)
	}
}

// handleSealNotice accepts the sender's regions only together with all of the sender's chunks.
func (store *Store) handleSealNotice(notice protocol.SealNotice) {
	log := store.getMeeting(notice.Meeting)
	unsigned := notice.Seal
	unsigned.Signers = nil
	log.mergeSeal(unsigned)
	if notice.Digest == notice.Seal.ComputeDigest() || notice.Digest == log.seal.ComputeDigest() {
		log.mergeSeal(notice.Seal)
	}
}
