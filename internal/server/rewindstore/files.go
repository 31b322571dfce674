package rewindstore

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/protocol/wire/rewindwire"
)

const (
	// maxFileBytes bounds a segment: both video parts at their limit, and audio.
	maxFileBytes = 12 << 20
	// A failed write removes the oldest 1 in freedShareDivisor files.
	freedShareDivisor = 8
	// datesName takes the position of the slot in the name of the file of commandDates.
	datesName = "dates"
)

// segmentFiles keeps one file for each slot of one meeting, in a directory of its own. A torn file fails its checksum.
type segmentFiles struct {
	disk   node.Disk
	logger *slog.Logger
	// prefix starts the names of the meeting's files.
	prefix string
	// slots is sorted, and is valid once isListed.
	slots               []rewindwire.Slot
	isListed, isFailing bool
	// hasDates is true while the file of the commands' dates may exist.
	hasDates bool
}

func (files *segmentFiles) getName(slot rewindwire.Slot) string {
	return fmt.Sprintf("%s%d", files.prefix, slot)
}

// listFiles finds the meeting's files, and removes all others. A directory that cannot be listed counts as empty. It first
// passes the stored dates to addDates, unless they are missing or damaged.
func (files *segmentFiles) listFiles(addDates func(encoded []byte)) {
	files.disk.Submit(node.DiskRequest{Operation: node.DiskRead, Name: files.prefix + datesName, Length: maxFileBytes}, func(_ clock.Instant, result node.DiskResult) {
		if encoded, err := datesFormat.ParseEnvelope(result.Data); err == nil {
			addDates(encoded)
		}
	})
	files.disk.Submit(node.DiskRequest{Operation: node.DiskList}, func(_ clock.Instant, result node.DiskResult) {
		files.noteResult(result.Err)
		for _, file := range result.Files {
			number, isOwn := strings.CutPrefix(file.Name, files.prefix)
			if slot, err := strconv.ParseInt(number, 10, 32); isOwn && err == nil {
				files.slots = append(files.slots, rewindwire.Slot(slot))
			} else if isOwn && number == datesName {
				files.hasDates = true
			} else {
				files.disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: file.Name}, nil)
			}
		}
		slices.Sort(files.slots)
		files.isListed = true
	})
}

func (files *segmentFiles) writeDates(encoded []byte) {
	files.hasDates = true
	request := node.DiskRequest{Operation: node.DiskReplace, Name: files.prefix + datesName, Data: datesFormat.AppendEnvelope(nil, encoded)}
	files.disk.Submit(request, func(_ clock.Instant, result node.DiskResult) { files.noteResult(result.Err) })
}

func (files *segmentFiles) removeDates() {
	if files.hasDates {
		files.hasDates = false
		files.disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: files.prefix + datesName}, nil)
	}
}

// noteResult logs the first of consecutive failures.
func (files *segmentFiles) noteResult(err error) {
	if err != nil && !files.isFailing {
		files.logger.Warn("rewind segments cannot be stored or read; siblings supply them", "error", err)
	}
	files.isFailing = err != nil
}

// findNextSlot returns the first stored slot from slot on, or noSlot.
func (files *segmentFiles) findNextSlot(slot rewindwire.Slot) rewindwire.Slot {
	if index, _ := slices.BinarySearch(files.slots, slot); index < len(files.slots) {
		return files.slots[index]
	}
	return noSlot
}

// writeFile stores data unless slot has a file.
func (files *segmentFiles) writeFile(slot rewindwire.Slot, data []byte) {
	index, isStored := slices.BinarySearch(files.slots, slot)
	if isStored {
		return
	}
	files.slots = slices.Insert(files.slots, index, slot)
	files.disk.Submit(node.DiskRequest{Operation: node.DiskAppend, Name: files.getName(slot), Data: data}, func(_ clock.Instant, result node.DiskResult) {
		if files.noteResult(result.Err); result.Err != nil {
			// The disk may be full, and the recording needs its space more.
			if len(files.slots) > 0 {
				files.removeFiles(files.slots[0], files.slots[len(files.slots)/freedShareDivisor]+1)
			}
			files.removeFiles(slot, slot+1)
		}
	})
	files.disk.Submit(node.DiskRequest{Operation: node.DiskSync, Name: files.getName(slot)}, nil)
}

// readFile calls done with the file of slot and its contents, or with nil after it has removed a damaged one.
func (files *segmentFiles) readFile(slot rewindwire.Slot, done func(now clock.Instant, file *segmentFile, data []byte)) {
	files.disk.Submit(node.DiskRequest{Operation: node.DiskRead, Name: files.getName(slot), Length: maxFileBytes}, func(now clock.Instant, result node.DiskResult) {
		file, err := (*segmentFile)(nil), result.Err
		if err == nil {
			file, err = parseFile(slot, result.Data)
		}
		if files.noteResult(err); err != nil {
			files.removeFiles(slot, slot+1)
			file = nil
		}
		done(now, file, result.Data)
	})
}

// removeFiles removes the slots from first up to end.
func (files *segmentFiles) removeFiles(first, end rewindwire.Slot) {
	firstIndex, _ := slices.BinarySearch(files.slots, first)
	endIndex, _ := slices.BinarySearch(files.slots, end)
	for _, slot := range files.slots[firstIndex:endIndex] {
		files.disk.Submit(node.DiskRequest{Operation: node.DiskRemove, Name: files.getName(slot)}, nil)
	}
	files.slots = slices.Delete(files.slots, firstIndex, endIndex)
}
