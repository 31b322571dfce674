package spool

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
)

const (
	// ClosingFileNamePrefix starts the name of the file of each recording.ClosingRecord. The name ends with the epoch, which so outlasts damage.
	ClosingFileNamePrefix = "closing-"
	// checkpointInterval is the time between two writes of an open record while its chunks stay unsaved. It exceeds the time to save
	// a chunk, so a speaker with two healthy servers writes only when its state changes.
	checkpointInterval = 500 * time.Millisecond
)

var closingFormat = record.Format{Magic: "MRCL", Version: 1}

// closingFiles reads and writes the files of a closingLog. It has at most one write in flight.
type closingFiles struct {
	env        node.Environment
	speaker    media.SpeakerID
	namePrefix string
	// loaded has the records of the earlier starts. It is whole once the spool is listed and readingCount is 0.
	loaded       recording.ClosingRecords
	readingCount int
	isWriting    bool
	// retryTime follows a failed write.
	retryTime, checkpointTime clock.Instant
}

// loadFile ignores a name that is not that of one of the speaker's records.
func (files *closingFiles) loadFile(name string) {
	digits, hasPrefix := strings.CutPrefix(name, files.namePrefix)
	epoch, err := strconv.ParseUint(digits, 16, 64)
	if !hasPrefix || err != nil || epoch == 0 {
		return
	}
	files.readingCount++
	files.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRead, Name: name, Length: recording.MaxClosingBytes}, func(_ clock.Instant, result node.DiskResult) {
		files.readingCount--
		content, envelopeError := closingFormat.ParseEnvelope(result.Data)
		reader := binenc.NewReader(content)
		loaded, err := recording.ReadClosingRecord(&reader)
		if loaded.Flags |= recording.Recovered; cmp.Or(result.Err, envelopeError, err) != nil || loaded.Speaker != files.speaker {
			files.env.Logger.Warn("closing record is damaged or unreadable; an export can be unverified", "file", name, "error", cmp.Or(result.Err, envelopeError, err))
			loaded = recording.ClosingRecord{Speaker: files.speaker, Epoch: media.Epoch(epoch), Flags: recording.Unreadable}
		}
		files.loaded.MergeRecord(loaded)
	})
}

// writeNextRecord writes the newest of records whose file is outdated. With hasBacklog, that includes the progress of an open one.
func (files *closingFiles) writeNextRecord(now clock.Instant, records []*trackedRecord, hasBacklog bool) {
	if files.env.Disk == nil || files.isWriting || now < files.retryTime {
		return
	}
	for _, outdated := range slices.Backward(records) {
		if outdated.writtenVersion >= outdated.requiredVersion && (outdated.writtenVersion == outdated.Version || !hasBacklog || now < files.checkpointTime) {
			continue
		}
		version := outdated.Version
		files.isWriting, files.checkpointTime = true, now.Add(checkpointInterval)
		request := node.DiskRequest{
			Operation: node.DiskReplace, Name: fmt.Sprintf("%s%016x", files.namePrefix, uint64(outdated.Epoch)),
			Data: closingFormat.AppendEnvelope(nil, recording.AppendClosingRecord(nil, outdated.ClosingRecord)),
		}
		files.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
			if files.isWriting = false; result.Err != nil { // fileQueue reports a failing disk.
				files.retryTime = now.Add(writeRetryInterval)
			} else {
				outdated.writtenVersion = version
			}
		})
		return
	}
}

// finishLoading takes the records on the disk, and the last epoch of the epoch log or 0. An epoch that either names, and that has no file,
// gets an unreadable record. The last of log.earlier is one that no other follows.
func (log *closingLog) finishLoading(speaker media.SpeakerID, loaded recording.ClosingRecords, loggedEpoch media.Epoch) {
	namedEpochs, isFollowed := []media.Epoch{loggedEpoch}, map[media.Epoch]bool{}
	for _, earlier := range loaded {
		namedEpochs, isFollowed[earlier.PreviousEpoch] = append(namedEpochs, earlier.PreviousEpoch), true
	}
	for _, epoch := range namedEpochs {
		if _, isFound := loaded.FindRecord(speaker, epoch); !isFound && epoch != 0 {
			loaded.MergeRecord(recording.ClosingRecord{Speaker: speaker, Epoch: epoch, Flags: recording.Unreadable})
		}
	}
	for _, isLast := range []bool{false, true} {
		for _, earlier := range loaded {
			if isFollowed[earlier.Epoch] != isLast {
				log.earlier = append(log.earlier, &trackedRecord{ClosingRecord: earlier})
			}
		}
	}
	if log.isLoaded = true; len(log.own) > 0 {
		log.own[0].PreviousEpoch = log.getLastEarlierEpoch()
	}
}

func (log *closingLog) getLastEarlierEpoch() media.Epoch {
	if len(log.earlier) == 0 {
		return 0
	}
	return log.earlier[len(log.earlier)-1].Epoch
}

// maintainRecords loads, updates and writes the records. None is written or sent before the earlier ones are known.
func (spool *Spool) maintainRecords(now clock.Instant) {
	log, files := &spool.closings, &spool.closingFiles
	spool.updateCurrentRecord(now)
	if loggedEpoch, isKnown := spool.config.GetPreviousEpoch(); isKnown && !log.isLoaded && !spool.files.isListing && files.readingCount == 0 {
		log.finishLoading(spool.config.Speaker, files.loaded, loggedEpoch)
	}
	if !log.isLoaded {
		return
	}
	oldestTime, isOfEarlierStart := spool.files.getOldestCaptureTime(now)
	if !log.isResent && !isOfEarlierStart && !spool.files.hasReadError {
		log.isResent = true
		for _, earlier := range log.earlier {
			earlier.Flags, earlier.durableServers, earlier.isSaved = earlier.Flags|recording.Resent, 0, false
		}
	}
	files.writeNextRecord(now, log.own, isOfEarlierStart || now.Sub(oldestTime) > checkpointInterval)
}
