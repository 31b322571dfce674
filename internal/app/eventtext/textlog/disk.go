package textlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/driver/durable"
)

// batchInterval is the least time between two writes of a file, or two pushes to a server. A burst of votes shares them.
const batchInterval = 10 * time.Millisecond

// A file is verified after each minVerifyInterval, and a large one at verifyBytesPerSecond on average.
const minVerifyInterval, verifyBytesPerSecond = 10 * time.Second, 1 << 20

// Policy is what the control logs require of one meeting's records.
type Policy struct {
	IsDeleted bool
	// RedactRecord, unless it is nil, returns what may be kept of payload, which is not empty. It must not modify payload.
	RedactRecord func(payload []byte) []byte
	// NewMask, unless it is nil, gets all records by name once the log can get no further vote. Its result then replaces each in that
	// order, which is the same on every server, and must leave its own results unchanged.
	NewMask func(records iter.Seq2[[12]byte, []byte]) RecordMask
	// Version rises whenever RedactRecord removes more.
	Version int
}

// fileState is guarded by the mutex of its Log.
type fileState struct {
	salt      record.Salt
	sizeBytes int64
	// pending has the entries that the next write appends. With needsRewrite, it replaces the file instead.
	pending      []entry
	needsRewrite bool
	hasWriter    bool
	// unsynced has the records of an earlier process, which can have ended before its fsync. It is nil once they are durable.
	unsynced Vector
	// isDamaged is true from the report of damage until the file is replaced.
	isDamaged bool
	// readError means that the log has none of the file's records, so it must not replace the file.
	readError error
	// verifyTime is when the file is next compared with its checksums.
	verifyTime time.Time
}

func (file *fileState) isDirty() bool {
	return file.needsRewrite || len(file.pending) > 0 || file.readError != nil || file.unsynced != nil
}

func (log *Log) getPath() string {
	return filepath.Join(log.store.config.DataDirectory, filepath.FromSlash(GetFilePath(log.meeting)))
}

// readFile returns nil for an absent file, and zeros for unreadable blocks.
func (log *Log) readFile() ([]byte, error) {
	data, err := record.ReadFile(os.DirFS(log.store.config.DataDirectory), GetFilePath(log.meeting), MaxFileBytes)
	if data != nil || errors.Is(err, fs.ErrNotExist) {
		return data, nil
	}
	return nil, err
}

// loadFile does nothing if the log is loaded. With an unreadable file, the log has only what arrives later. It needs the mutex.
func (log *Log) loadFile() {
	if log.records != nil {
		return
	}
	previous := log.held
	log.records, log.held, log.recordCount, log.seals, log.file = recordSet{}, Vector{}, 0, nil, fileState{verifyTime: log.file.verifyTime}
	log.submitted = Vector{}
	log.mergeFile(log.readFile())
	if !log.held.includesVector(previous) {
		log.store.incarnation.Add(1)
		log.noteDamage(errors.New("it has lost records"))
	}
	log.durable, log.origin, log.closedIndex = maps.Clone(log.held), Origin(rand.Uint64()), 0
	log.peerCounts, log.openCounts, log.generation = map[string]int{}, map[string]int{}, log.generation+1
	if previous == nil && len(log.held) > 0 {
		log.durable, log.file.unsynced = Vector{}, log.durable
		log.startWriter()
	}
}

// mergeFile adds the result of readFile. It needs the mutex.
func (log *Log) mergeFile(data []byte, err error) {
	var damage []record.Span
	if err == nil {
		damage, err = scanFile(data, func(next entry) {
			if log.file.readError != nil { // The policy was applied without these records.
				next = log.redactEntry(next)
			}
			log.addEntry(next)
		})
	}
	if log.file.readError = err; err != nil {
		return
	}
	log.file.salt, _ = fileFormat.ParseHeader(data) // An invalid header is part of damage.
	log.file.sizeBytes = int64(len(data))
	if data != nil && hasInteriorDamage(damage, len(data)) {
		log.noteDamage(record.Contents{Damage: damage}.GetDamageError())
	}
	log.file.needsRewrite = log.file.needsRewrite || len(damage) > 0
}

// noteDamage reports the file once, and requests its rewrite. It needs the mutex and a loaded log.
func (log *Log) noteDamage(cause error) {
	if !log.file.isDamaged {
		log.store.damagedFileCount.Add(1)
		log.store.config.Logger.Error("text log is damaged", "meeting", log.meeting, "error", cause)
	}
	log.file.needsRewrite, log.file.isDamaged = true, true
}

// verifyFile compares the file with its checksums if that is due, and reports whether it was. It delays no write.
func (log *Log) verifyFile() (wasDue bool) {
	log.mutex.Lock()
	before := log.file
	if wasDue = before.sizeBytes > 0 && time.Now().After(before.verifyTime); wasDue {
		log.file.verifyTime = time.Now().Add(max(minVerifyInterval, time.Duration(before.sizeBytes/verifyBytesPerSecond)*time.Second))
	}
	log.mutex.Unlock()
	if !wasDue {
		return false
	}
	data, err := log.readFile()
	if err == nil {
		var contents record.Contents
		contents, err = fileFormat.ScanFile(data[:min(int64(len(data)), before.sizeBytes)])
		err = cmp.Or(err, contents.GetDamageError())
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err != nil && log.file.salt == before.salt { // Another salt means that the file was replaced meanwhile.
		if log.loadFile(); log.file.readError == nil {
			log.noteDamage(err)
		}
	}
	return true
}

// queueWrite needs the mutex.
func (log *Log) queueWrite(added entry) {
	log.file.pending = append(log.file.pending, added)
	log.startWriter()
}

// startWriter needs the mutex.
func (log *Log) startWriter() {
	if !log.file.hasWriter {
		log.file.hasWriter = true
		go log.runWriter()
	}
}

// runWriter ends when nothing is pending or a write fails. Store.ApplyPolicies repeats and reports a failed write.
func (log *Log) runWriter() {
	for hasWork := true; hasWork; {
		err := log.writeFile()
		time.Sleep(batchInterval)
		log.mutex.Lock()
		hasWork = err == nil && len(log.file.pending) > 0
		log.file.hasWriter = hasWork
		log.mutex.Unlock()
	}
}

// writeFile returns once the records that the log held at the call are durable.
func (log *Log) writeFile() (err error) {
	log.diskMutex.Lock()
	defer log.diskMutex.Unlock()
	if log.store.isClosed.Load() {
		return fs.ErrClosed
	}
	log.syncLoadedFile()
	if err := log.retryRead(); err != nil {
		return fmt.Errorf("read the text of meeting %q: %w", log.meeting, err)
	}
	next := log.takeWrite()
	switch {
	case next.data == nil:
		return nil
	case next.offset == 0:
		err = log.store.replaceFile(filepath.Base(log.getPath()), next.data)
	default:
		err = appendToFile(log.getPath(), next.offset, next.data)
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err != nil {
		log.file.needsRewrite = log.file.needsRewrite || next.offset == 0
		log.file.pending = append(next.appended, log.file.pending...)
		return fmt.Errorf("write the text of meeting %q: %w", log.meeting, err)
	}
	log.file.isDamaged = log.file.isDamaged && log.file.needsRewrite
	log.durable, log.file.sizeBytes = next.written, next.offset+int64(len(next.data))
	log.signalProgress()
	return nil
}

// syncLoadedFile makes fileState.unsynced durable, or requests a rewrite. It needs diskMutex.
func (log *Log) syncLoadedFile() {
	log.mutex.Lock()
	loaded := log.file.unsynced
	log.mutex.Unlock()
	if loaded == nil {
		return
	}
	path := log.getPath()
	err := errors.Join(durable.SyncFile(path), durable.SyncDirectory(filepath.Dir(path)), durable.SyncDirectory(log.store.config.DataDirectory))
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if log.file.unsynced = nil; err != nil {
		log.file.needsRewrite = true // A repeated fsync can succeed without the pages that this one dropped.
		return
	}
	log.durable = loaded
	log.signalProgress()
}

// retryRead merges a file that was unreadable. It needs diskMutex.
func (log *Log) retryRead() error {
	log.mutex.Lock()
	err := log.file.readError
	log.mutex.Unlock()
	if err == nil {
		return nil
	}
	data, err := log.readFile()
	log.mutex.Lock()
	defer log.mutex.Unlock()
	log.mergeFile(data, err)
	log.file.needsRewrite = true
	return log.file.readError
}

// fileWrite replaces the file if offset is 0, and otherwise appends to it.
type fileWrite struct {
	data   []byte
	offset int64
	// appended has the entries of an append, and written is what the file holds afterwards.
	appended []entry
	written  Vector
}

// takeWrite returns the next write, whose data is nil if there is none.
func (log *Log) takeWrite() (next fileWrite) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	file := &log.file
	if !file.isDirty() || file.unsynced != nil { // The writer that loadFile has started syncs first.
		return fileWrite{}
	}
	if file.needsRewrite || file.sizeBytes == 0 {
		file.salt, file.sizeBytes, file.pending = record.Salt(rand.Uint32()), 0, nil
		next.data = fileFormat.AppendHeader(nil, file.salt)
		for origin, payloads := range log.records {
			for index, payload := range payloads {
				if payload != nil {
					file.pending = append(file.pending, entry{origin: origin, index: index, payload: payload})
				}
			}
		}
	} else {
		next.offset, next.appended = file.sizeBytes, file.pending
	}
	for _, added := range file.pending {
		next.data = fileFormat.AppendRecord(next.data, file.salt, encodeEntry(added))
	}
	file.pending, file.needsRewrite, next.written = nil, false, maps.Clone(log.held)
	return next
}

// appendToFile removes a failed append from the file of sizeBytes, so that a nearly full disk needs no room for a rewrite.
func appendToFile(path string, sizeBytes int64, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if end, err := file.Seek(0, io.SeekEnd); err != nil || end != sizeBytes {
		return errors.Join(fmt.Errorf("%s has %d bytes, expected %d", path, end, sizeBytes), err, file.Close())
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync()); err != nil {
		err = errors.Join(err, file.Truncate(sizeBytes))
	}
	return errors.Join(err, file.Close())
}

// applyPolicy returns once the file is whole and obeys policy.
func (log *Log) applyPolicy(policy Policy) error {
	if policy.IsDeleted {
		return log.removeFile()
	}
	log.checkRecords(policy)
	if policy.NewMask != nil {
		log.maskRecords(policy.NewMask)
	}
	return log.writeFile()
}

// checkRecords requests a rewrite if policy redacts a record, or if the file was removed or truncated.
func (log *Log) checkRecords(policy Policy) {
	log.diskMutex.Lock()
	defer log.diskMutex.Unlock()
	var sizeBytes int64
	if info, err := os.Stat(log.getPath()); err == nil {
		sizeBytes = info.Size()
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	isNewPolicy := log.policy.RedactRecord == nil || policy.Version > log.policy.Version
	if log.policy.IsDeleted || !isNewPolicy && sizeBytes == log.file.sizeBytes {
		return
	}
	log.loadFile()
	if sizeBytes != log.file.sizeBytes && log.file.readError == nil {
		log.noteDamage(fmt.Errorf("it has %d bytes, expected %d", sizeBytes, log.file.sizeBytes))
	}
	if !isNewPolicy || policy.RedactRecord == nil {
		return
	}
	log.policy = policy
	for _, payloads := range log.records {
		for index, payload := range payloads {
			if payload == nil {
				continue
			}
			if payloads[index] = policy.RedactRecord(payload); !bytes.Equal(payloads[index], payload) {
				log.file.needsRewrite, log.generation = true, log.generation+1
			}
		}
	}
}

func (log *Log) removeFile() error {
	log.diskMutex.Lock()
	defer log.diskMutex.Unlock()
	log.mutex.Lock()
	log.policy, log.generation = Policy{IsDeleted: true}, log.generation+1
	log.records, log.held, log.durable, log.file = recordSet{}, Vector{}, Vector{}, fileState{}
	log.submitted = Vector{}
	log.peerCounts, log.openCounts = map[string]int{}, map[string]int{}
	log.mutex.Unlock()
	_ = os.Remove(log.getSealMarkerPath()) // It is empty, and Store.ApplyPolicies repeats this.
	err := os.Remove(log.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, durable.SyncDirectory(filepath.Dir(log.getPath())))
}

// unloadRecords frees the memory of a log whose file has all of its records.
func (log *Log) unloadRecords() {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if !log.file.isDirty() && !log.file.hasWriter && !log.policy.IsDeleted && log.pinCount.Load() == 0 {
		log.records = nil
	}
}
