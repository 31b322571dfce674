package control

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/record"
)

const (
	// InstallationFileName is the log of the commands that outlast a meeting.
	InstallationFileName = "control-installation"
	// MaxFileBytes holds MaxEntryCount entries and both reserves, of the largest size.
	MaxFileBytes = 48 << 20
	// version1Header starts a version 1 file. Its entries follow without checksums.
	version1Header = "meshrelay control 1\n"
)

// The first byte of a record.
const (
	// descriptionRecord has StartsLive and Meeting.
	descriptionRecord byte = iota + 1
	entryRecord
	// committedEntryRecord is an entry that was known to be durable in some region.
	committedEntryRecord
	// provisionalRecord is empty, and stands for File.isProvisional.
	provisionalRecord
	// startedLiveRecord is empty, and stands for File.HasStartedLive.
	startedLiveRecord
	// fromBackupRecord is empty, and stands for File.isFromBackup.
	fromBackupRecord
	// scheduleResetRecord has File.scheduleReset in one byte.
	scheduleResetRecord
)

var fileFormat = record.Format{Magic: "MRCT", Version: 2}

// File is the contents of a stored log.
type File struct {
	// Meeting is empty for the installation's log. A version 1 file records neither Meeting nor StartsLive.
	Meeting                string
	StartsLive, IsVersion1 bool
	Entries                []Entry
	// HasStartedLive is true if some server ran the meeting with StartsLive before the servers agreed on false.
	HasStartedLive bool

	committedIDs map[EntryID]bool
	// isProvisional marks a file that was written before its server had chosen StartsLive.
	isProvisional bool
	// isFromBackup is true from MarkRestoredFile until the server has caught up.
	isFromBackup bool
	// scheduleReset is set from MarkRestoredSchedule until the server has caught up.
	scheduleReset ScheduleReset
}

// GetFileName returns the name of a meeting's log in a server's data directory.
func GetFileName(meeting string) string {
	hash := sha256.Sum256([]byte(meeting))
	return fmt.Sprintf("control-%x", hash[:8])
}

// IsFileName reports whether name can be a result of GetFileName.
func IsFileName(name string) bool { return isPrefixedHex(name, "control-", 16) }

// EncodeFile returns file in the current version.
func EncodeFile(file File) []byte {
	payloads := [][]byte{append(binenc.AppendBool([]byte{descriptionRecord}, file.StartsLive), file.Meeting...)}
	for index := range file.Entries {
		recordType := entryRecord
		if file.committedIDs[file.Entries[index].ID] {
			recordType = committedEntryRecord
		}
		payloads = append(payloads, appendEntry([]byte{recordType}, &file.Entries[index]))
	}
	if file.isProvisional {
		payloads = append(payloads, []byte{provisionalRecord})
	}
	if file.HasStartedLive {
		payloads = append(payloads, []byte{startedLiveRecord})
	}
	if file.isFromBackup {
		payloads = append(payloads, []byte{fromBackupRecord})
	}
	if file.scheduleReset != 0 {
		payloads = append(payloads, []byte{scheduleResetRecord, byte(file.scheduleReset)})
	}
	return fileFormat.EncodeFile(payloads)
}

// MergeFiles returns the union of copies of one log.
func MergeFiles(files ...File) File {
	merged, log := File{committedIDs: map[EntryID]bool{}}, NewLog()
	for _, file := range files {
		merged.Meeting, merged.StartsLive = cmp.Or(merged.Meeting, file.Meeting), merged.StartsLive || file.StartsLive
		merged.HasStartedLive = merged.HasStartedLive || file.HasStartedLive
		for _, entry := range file.Entries {
			log.addEntry(&entry)
			merged.committedIDs[entry.ID] = merged.committedIDs[entry.ID] || file.committedIDs[entry.ID]
		}
	}
	merged.Entries = log.GetEntries()
	return merged
}

// ParseFile decodes a file of either version. If data is damaged, it returns an error and the intact entries.
func ParseFile(data []byte) (File, error) {
	if entries, isVersion1 := bytes.CutPrefix(data, []byte(version1Header)); isVersion1 {
		return parseVersion1Entries(entries)
	}
	contents, err := fileFormat.DecodeFile(data)
	if err != nil {
		return File{}, fmt.Errorf("parse control log: %w", err)
	}
	file, firstErr := File{committedIDs: map[EntryID]bool{}}, contents.GetDamageError()
	for _, payload := range contents.Payloads {
		if err := file.addRecord(payload); err != nil && firstErr == nil {
			firstErr = err
		}
	}
	if firstErr != nil {
		return file, fmt.Errorf("parse control log: %w", firstErr)
	}
	return file, nil
}

func (file *File) addRecord(payload []byte) error {
	reader := binenc.NewReader(payload)
	switch recordType := reader.ReadUint8(); recordType {
	case descriptionRecord:
		file.StartsLive, file.Meeting = reader.ReadBool(), string(reader.ReadRest())
		return reader.GetError()
	case provisionalRecord:
		file.isProvisional = true
		return nil
	case startedLiveRecord:
		file.HasStartedLive = true
		return nil
	case fromBackupRecord:
		file.isFromBackup = true
		return nil
	case scheduleResetRecord:
		file.scheduleReset = ScheduleReset(reader.ReadUint8())
		return reader.GetError()
	case entryRecord, committedEntryRecord:
		entry, err := readEntry(&reader)
		if err != nil {
			return err
		}
		file.Entries = append(file.Entries, *entry)
		file.committedIDs[entry.ID] = recordType == committedEntryRecord
		return nil
	default:
		return fmt.Errorf("record type is %d, expected %d to %d", recordType, descriptionRecord, scheduleResetRecord)
	}
}

// parseVersion1Entries converts each entry by itself, so that all servers get equal entries from unequal files.
func parseVersion1Entries(data []byte) (File, error) {
	file := File{IsVersion1: true}
	for reader := binenc.NewReader(data); reader.GetRemainingBytes() > 0; {
		entry := readVersion1Fields(&reader)
		entry.IsVersion1, entry.Action = true, entry.Normalize()
		if entry.Kind == RevokeSubject && entry.Text == "" && reader.GetError() == nil {
			continue // Version 1 accepted white space as a subject, which names nobody.
		}
		if err := errors.Join(reader.GetError(), entry.seal()); err != nil {
			return file, fmt.Errorf("parse entry %d of a version 1 control log: %w", len(file.Entries), err)
		}
		file.Entries = append(file.Entries, *entry)
	}
	return file, nil
}
