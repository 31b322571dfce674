package textlog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/driver/durable"
	"example.com/meshrelay/internal/driver/native"
)

// batchInterval is the least time between two writes of a file, or two pushes to a server. A burst of votes shares them.
const batchInterval = 10 * time.Millisecond

// Policy is what the control logs require of one meeting's records.
type Policy struct {
	IsDeleted bool
	// RedactRecord, unless it is nil, returns what may be kept of payload, which is not empty. It must not modify payload.
	RedactRecord func(payload []byte) []byte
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
}

func (file *fileState) isDirty() bool { return file.needsRewrite || len(file.pending) > 0 }

func (log *Log) getPath() string {
	return filepath.Join(log.store.config.DataDirectory, filepath.FromSlash(GetFilePath(log.meeting)))
}

// loadFile does nothing if the log is loaded. It needs the mutex.
func (log *Log) loadFile() error {
	if log.records != nil {
		return nil
	}
	previous := log.held
	log.records, log.held, log.recordCount = recordSet{}, Vector{}, 0
	var damage []record.Span
	data, err := os.ReadFile(log.getPath())
	if err == nil {
		damage, err = scanFile(data, func(next entry) { log.addEntry(next) })
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.records, log.held = nil, previous
		return fmt.Errorf("read the text of meeting %q: %w", log.meeting, err)
	}
	if !log.held.includesVector(previous) {
		log.store.incarnation.Add(1)
	}
	salt, _ := fileFormat.ParseHeader(data) // An invalid header is part of damage.
	log.file = fileState{salt: salt, sizeBytes: int64(len(data)), needsRewrite: len(damage) > 0}
	log.durable, log.origin, log.peerCounts, log.generation = maps.Clone(log.held), Origin(rand.Uint64()), map[string]int{}, log.generation+1
	return nil
}

// queueWrite needs the mutex.
func (log *Log) queueWrite(added entry) {
	if log.file.pending = append(log.file.pending, added); !log.file.hasWriter {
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
	data, isRewrite, written := log.takeWrite()
	switch path := log.getPath(); {
	case data == nil:
		return nil
	case isRewrite:
		err = native.ReplaceFile(filepath.Dir(path), filepath.Base(path), data)
	default:
		err = appendToFile(path, data)
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if err != nil {
		log.file.needsRewrite = true
		return fmt.Errorf("write the text of meeting %q: %w", log.meeting, err)
	}
	log.durable, log.file.sizeBytes = written, log.file.sizeBytes+int64(len(data))
	log.signalProgress()
	return nil
}

// takeWrite returns the bytes of the next write, or nil, and what the file holds after it.
func (log *Log) takeWrite() (data []byte, isRewrite bool, written Vector) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	file := &log.file
	if !file.isDirty() {
		return nil, false, nil
	}
	if isRewrite = file.needsRewrite || file.sizeBytes == 0; isRewrite {
		file.salt, file.sizeBytes, file.pending = record.Salt(rand.Uint32()), 0, nil
		data = fileFormat.AppendHeader(nil, file.salt)
		for origin, payloads := range log.records {
			for index, payload := range payloads {
				if payload != nil {
					file.pending = append(file.pending, entry{origin: origin, index: index, payload: payload})
				}
			}
		}
	}
	for _, next := range file.pending {
		data = fileFormat.AppendRecord(data, file.salt, encodeEntry(next))
	}
	file.pending, file.needsRewrite = nil, false
	return data, isRewrite, maps.Clone(log.held)
}

func appendToFile(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// applyPolicy returns once the file is whole and obeys policy.
func (log *Log) applyPolicy(policy Policy) error {
	if policy.IsDeleted {
		return log.removeFile()
	}
	if err := log.checkRecords(policy); err != nil {
		return err
	}
	return log.writeFile()
}

// checkRecords requests a rewrite if policy redacts a record, or if the file was removed or truncated.
func (log *Log) checkRecords(policy Policy) error {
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
		return nil
	}
	if err := log.loadFile(); err != nil {
		return err
	}
	if log.file.needsRewrite = log.file.needsRewrite || sizeBytes != log.file.sizeBytes; !isNewPolicy || policy.RedactRecord == nil {
		return nil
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
	return nil
}

func (log *Log) removeFile() error {
	log.diskMutex.Lock()
	defer log.diskMutex.Unlock()
	log.mutex.Lock()
	log.policy, log.generation = Policy{IsDeleted: true}, log.generation+1
	log.records, log.held, log.durable, log.file = recordSet{}, Vector{}, Vector{}, fileState{}
	log.mutex.Unlock()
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
	if !log.file.isDirty() && !log.file.hasWriter && !log.policy.IsDeleted {
		log.records = nil
	}
}
