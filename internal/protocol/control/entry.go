package control

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/protocol/deployment"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// maxParentCount is above the servers that issue entries at the same time, and lets any entry fit maxEntryBytes.
	maxParentCount = 48
	// maxEntryBytes lets an entry fit one datagram.
	maxEntryBytes = 1100
	// blockFlag and returnFlag encode Action.IsBlock and Action.IsReturn in the byte of the start mode.
	blockFlag, returnFlag byte = 0x40, 0x20
	// In the same byte, languageFlag announces Action.Language after the parents, and handoverFlag is Action.IsHandover.
	languageFlag, handoverFlag byte = 0x10, 0x08
)

// EntryID is the start of the SHA-256 hash of an entry's encoding. A removal is hashed as it is after an erasure.
type EntryID uint64

func (id EntryID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText encodes id as 16 hexadecimal digits.
func (id EntryID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText decodes the result of MarshalText.
func (id *EntryID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("command ID is %.40q, expected 16 hexadecimal digits", text)
	}
	*id = EntryID(value)
	return nil
}

// IssueStamp is the moment at which a server accepted an action.
type IssueStamp struct {
	Server deployment.ServerID
	// Incarnation identifies the server's process, and Time is a reading of that process's monotonic clock.
	Incarnation uint64
	Time        clock.Instant
}

// Entry is one element of the replicated log.
type Entry struct {
	Action
	ID EntryID `json:"id"`
	// Actor is the subject of the submitter's token. It is empty for a NameSpeaker entry.
	Actor string `json:"actor"`
	// Time is the issuing server's calendar time, with a resolution of 1 ms. It orders only concurrent banners, pins and caps.
	Time  time.Time  `json:"time"`
	Stamp IssueStamp `json:"-"`
	// ClockBounds give the entry an earliest time on other clocks, also if every reading of the issuer's clock is lost.
	ClockBounds []ClockBound `json:"-"`
	// IsVersion1 marks an entry of a version 1 file. It has no Stamp and no parents, and precedes all other entries.
	IsVersion1 bool `json:"-"`

	// parents are the latest entries that the issuer had. counter is a Lamport clock, and nonce breaks its ties.
	parents        []EntryID
	counter, nonce uint64
	startMode      startMode
}

// compareEntries is a total order that extends the causal order.
func compareEntries(left, right *Entry) int {
	if left.IsVersion1 != right.IsVersion1 {
		if left.IsVersion1 {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(left.counter, right.counter), cmp.Compare(left.nonce, right.nonce), cmp.Compare(left.ID, right.ID))
}

// seal validates entry and sets its ID.
func (entry *Entry) seal() error {
	if len(entry.Actor) > MaxNameBytes {
		return fmt.Errorf("%v: actor is %d bytes, expected at most %d", entry.Kind, len(entry.Actor), MaxNameBytes)
	}
	if err := entry.Validate(); err != nil {
		return err
	}
	encoded := appendEntry(nil, entry)
	if len(encoded) > maxEntryBytes {
		return fmt.Errorf("%v: entry is %d bytes, expected at most %d", entry.Kind, len(encoded), maxEntryBytes)
	}
	if entry.Kind == RevokeSubject {
		redacted := *entry
		redacted.Text = GetPseudonym(entry.Text)
		encoded = appendEntry(nil, &redacted)
	}
	hash := sha256.Sum256(encoded)
	entry.ID = EntryID(binary.BigEndian.Uint64(hash[:]))
	return nil
}

func appendIDs(buffer []byte, ids []EntryID) []byte {
	buffer = append(buffer, byte(len(ids)))
	for _, id := range ids {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(id))
	}
	return buffer
}

func readIDs(reader *binenc.Reader) (ids []EntryID) {
	for range reader.ReadUint8() {
		ids = append(ids, EntryID(reader.ReadUint64()))
	}
	return ids
}

// appendEntry appends the fields of version 1, and then those of version 2.
func appendEntry(buffer []byte, entry *Entry) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.AppendUvarint(buffer, entry.counter), entry.nonce)
	buffer = binary.AppendVarint(buffer, entry.Time.UnixMilli())
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(entry.Kind)), uint16(entry.Speaker))
	buffer = binenc.AppendPrefixedBytes(binenc.AppendPrefixedBytes(buffer, []byte(entry.Text)), []byte(entry.Actor))
	if entry.IsVersion1 {
		return append(buffer, version1Marker)
	}
	marker := byte(entry.startMode)
	if entry.IsBlock {
		marker |= blockFlag
	}
	if entry.IsReturn {
		marker |= returnFlag
	}
	if entry.Language != media.OriginalLanguage {
		marker |= languageFlag
	}
	if entry.IsHandover {
		marker |= handoverFlag
	}
	if len(entry.ClockBounds) > 0 {
		buffer = appendClockBounds(append(buffer, marker|clockBoundsFlag), entry.ClockBounds)
	} else {
		buffer = append(buffer, marker)
	}
	buffer = binary.AppendUvarint(binenc.AppendPrefixedBytes(buffer, []byte(entry.Subject)), uint64(entry.Epoch))
	buffer = binary.BigEndian.AppendUint64(append(buffer, entry.Stamp.Server.Region, entry.Stamp.Server.Index), entry.Stamp.Incarnation)
	buffer = appendIDs(binary.AppendVarint(buffer, int64(entry.Stamp.Time)), entry.parents)
	if entry.Language != media.OriginalLanguage {
		buffer = append(buffer, byte(entry.Language))
	}
	if entry.Kind.hasMeeting() {
		buffer = binary.AppendVarint(binenc.AppendPrefixedBytes(buffer, []byte(entry.Meeting)), entry.StartTime)
	}
	return buffer
}

func readVersion1Fields(reader *binenc.Reader) *Entry {
	entry := &Entry{counter: reader.ReadUvarint(), nonce: reader.ReadUint64(), Time: time.UnixMilli(reader.ReadVarint()).UTC()}
	entry.Kind, entry.Speaker = ActionKind(reader.ReadUint8()), media.SpeakerID(reader.ReadUint16())
	entry.Text, entry.Actor = string(reader.ReadPrefixedBytes()), string(reader.ReadPrefixedBytes())
	return entry
}

func readEntry(reader *binenc.Reader) (*Entry, error) {
	entry := readVersion1Fields(reader)
	marker := reader.ReadUint8()
	hasLanguage := marker&languageFlag != 0 && entry.Kind == NameSpeaker && marker != version1Marker|languageFlag
	if hasLanguage {
		marker &^= languageFlag
	}
	if marker&handoverFlag != 0 && marker != version1Marker|handoverFlag {
		marker, entry.IsHandover = marker&^handoverFlag, true
	}
	if marker&returnFlag != 0 && marker != version1Marker|returnFlag {
		marker, entry.IsReturn = marker&^returnFlag, true
	}
	if marker&blockFlag != 0 && marker != version1Marker|blockFlag {
		marker, entry.IsBlock = marker&^blockFlag, true
	}
	if marker&clockBoundsFlag != 0 && marker != version1Marker|clockBoundsFlag {
		marker, entry.ClockBounds = marker&^clockBoundsFlag, readClockBounds(reader)
	}
	if startMode(marker) >= startModeCount {
		return nil, fmt.Errorf("parse control entry: start mode is %d, expected below %d", marker, startModeCount)
	}
	if entry.IsVersion1 = marker == version1Marker; !entry.IsVersion1 {
		entry.startMode = startMode(marker)
		entry.Subject, entry.Epoch = string(reader.ReadPrefixedBytes()), media.Epoch(reader.ReadUvarint())
		entry.Stamp.Server = deployment.ServerID{Region: reader.ReadUint8(), Index: reader.ReadUint8()}
		entry.Stamp.Incarnation, entry.Stamp.Time = reader.ReadUint64(), clock.Instant(reader.ReadVarint())
		if entry.parents = readIDs(reader); hasLanguage {
			entry.Language = media.Language(reader.ReadUint8())
		}
		if entry.Kind.hasMeeting() {
			entry.Meeting, entry.StartTime = string(reader.ReadPrefixedBytes()), reader.ReadVarint()
		}
	}
	if err := errors.Join(reader.GetError(), entry.seal()); err != nil {
		return nil, fmt.Errorf("parse control entry: %w", err)
	}
	return entry, nil
}
