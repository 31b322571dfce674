package rewindstore

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

// A message between siblings is its kind, three varints and bytes. The comment of each kind names them.
const (
	// announcementKind has the ID of the region clock, the origin, the first stored slot, and some dates of commands.
	announcementKind = iota
	// requestKind has a slot and an offset. It asks for windowBytes of the file from there.
	requestKind
	// dataKind has a slot, an offset, the file's size, and bytes of it.
	dataKind
	// missingKind has a slot, and the next slot that the sender stores.
	missingKind
)

const (
	dataBytes, windowBytes = 1100, 32 * 1100
	// A sibling is asked again after retryInterval without progress, and skipped after maxAttemptCount of those.
	retryInterval, maxAttemptCount = 60 * time.Millisecond, 5
	// maxServedCount bounds the files that are kept in memory for siblings.
	maxServedCount = 4 * maxLoadCount
)

func encodeMessage(kind byte, values [3]int64, data []byte) []byte {
	message := append(make([]byte, 0, 32+len(data)), kind)
	for _, value := range values {
		message = binary.AppendVarint(message, value)
	}
	return append(message, data...)
}

// download fetches a file from the first of siblings that has it.
type download struct {
	slot     rewindwire.Slot
	siblings []uint8
	data     []byte
	// nextSlot is the earliest that any server has reported instead. isCertain is false if one has not answered.
	nextSlot     rewindwire.Slot
	isCertain    bool
	retryTime    clock.Instant
	attemptCount int
}

// servedFile is a file that a sibling is fetching. data is nil while it is read.
type servedFile struct {
	slot rewindwire.Slot
	data []byte
}

// siblingExchange copies segment files between the servers of a region.
type siblingExchange struct {
	host  Host
	files *segmentFiles
	// finish ends a download with the file, or with nil.
	finish    func(now clock.Instant, ended *download, file *segmentFile)
	downloads []*download
	served    []*servedFile
}

func (exchange *siblingExchange) startDownload(now clock.Instant, slot rewindwire.Slot) {
	added := &download{slot: slot, siblings: exchange.host.ListSiblings(now), nextSlot: exchange.files.findNextSlot(slot), isCertain: true}
	exchange.downloads = append(exchange.downloads, added)
	exchange.sendRequest(now, added)
}

func (exchange *siblingExchange) sendRequest(now clock.Instant, active *download) {
	if len(active.siblings) == 0 {
		exchange.endDownload(now, active, nil)
		return
	}
	active.retryTime, active.attemptCount = now.Add(retryInterval), active.attemptCount+1
	exchange.host.SendToSibling(active.siblings[0], encodeMessage(requestKind, [3]int64{int64(active.slot), int64(len(active.data))}, nil))
}

func (exchange *siblingExchange) skipSibling(now clock.Instant, active *download) {
	active.siblings, active.data, active.attemptCount = active.siblings[1:], nil, 0
	exchange.sendRequest(now, active)
}

func (exchange *siblingExchange) endDownload(now clock.Instant, ended *download, file *segmentFile) {
	exchange.downloads = slices.DeleteFunc(exchange.downloads, func(other *download) bool { return other == ended })
	exchange.finish(now, ended, file)
}

func (exchange *siblingExchange) repeatRequests(now clock.Instant) {
	for _, active := range slices.Clone(exchange.downloads) {
		switch {
		case now < active.retryTime:
		case active.attemptCount < maxAttemptCount:
			exchange.sendRequest(now, active)
		default:
			active.isCertain = false
			exchange.skipSibling(now, active)
		}
	}
}

func (exchange *siblingExchange) handleReply(now clock.Instant, sibling, kind uint8, values [3]int64, data []byte) {
	index := slices.IndexFunc(exchange.downloads, func(other *download) bool {
		return other.slot == rewindwire.Slot(values[0]) && other.siblings[0] == sibling
	})
	if index < 0 {
		return
	}
	active := exchange.downloads[index]
	if kind == missingKind {
		active.nextSlot = min(active.nextSlot, rewindwire.Slot(values[1]))
		exchange.skipSibling(now, active)
		return
	}
	if values[1] != int64(len(active.data)) || values[2] > maxFileBytes {
		return
	}
	if active.data, active.attemptCount = append(active.data, data...), 0; int64(len(active.data)) < values[2] {
		if len(active.data)%windowBytes == 0 {
			exchange.sendRequest(now, active)
		}
	} else if file, err := parseFile(active.slot, active.data); err == nil {
		exchange.endDownload(now, active, file)
	} else {
		active.isCertain = false
		exchange.skipSibling(now, active)
	}
}

// handleRequest sends the rest of the window that contains offset.
func (exchange *siblingExchange) handleRequest(sibling uint8, slot rewindwire.Slot, offset int64) {
	if next := exchange.files.findNextSlot(slot); next != slot {
		exchange.host.SendToSibling(sibling, encodeMessage(missingKind, [3]int64{int64(slot), int64(next)}, nil))
		return
	}
	if index := slices.IndexFunc(exchange.served, func(other *servedFile) bool { return other.slot == slot }); index >= 0 {
		exchange.sendWindow(sibling, exchange.served[index], offset)
		return
	}
	added := &servedFile{slot: slot}
	exchange.served = append(exchange.served[max(len(exchange.served)+1-maxServedCount, 0):], added)
	exchange.files.readFile(slot, func(_ clock.Instant, file *segmentFile, data []byte) {
		if file != nil {
			added.data = data
			exchange.sendWindow(sibling, added, offset)
		} else {
			exchange.served = slices.DeleteFunc(exchange.served, func(other *servedFile) bool { return other == added })
		}
	})
}

func (exchange *siblingExchange) sendWindow(sibling uint8, file *servedFile, offset int64) {
	size := int64(len(file.data))
	for end := min(offset-offset%windowBytes+windowBytes, size); offset >= 0 && offset < end; offset += dataBytes {
		exchange.host.SendToSibling(sibling, encodeMessage(dataKind, [3]int64{int64(file.slot), offset, size}, file.data[offset:min(offset+dataBytes, size)]))
	}
}

// HandleMessage takes what the store of the sibling at index has sent.
func (store *Store) HandleMessage(now clock.Instant, index uint8, message []byte) error {
	reader := binenc.NewReader(message)
	kind, values := reader.ReadUint8(), [3]int64{reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint()}
	switch {
	case reader.GetError() != nil || kind > missingKind:
		return fmt.Errorf("rewind message has kind %d and %d bytes, expected a kind up to %d and three varints", kind, len(message), missingKind)
	case !store.files.isListed:
	case kind == announcementKind:
		store.rule.dates.addEncodedDates(reader.ReadRest())
		store.handleAnnouncement(now, index, timeline{clockID: uint16(values[0]), origin: rewindwire.Slot(values[1])}, rewindwire.Slot(values[2]))
	case kind == requestKind:
		store.exchange.handleRequest(index, rewindwire.Slot(values[0]), values[1])
	default:
		store.exchange.handleReply(now, index, kind, values, reader.ReadRest())
	}
	return nil
}
