package speaker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"strings"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/node"
	"example.com/meshrelay/internal/base/record"
	"example.com/meshrelay/internal/protocol/auth"
	"example.com/meshrelay/internal/protocol/control"
	"example.com/meshrelay/internal/recording/epochlog"
)

const (
	// maxRestrictionFileBytes holds thousands of restrictions.
	maxRestrictionFileBytes = 1 << 16
	// restrictionRetryInterval is the time from a failed write to the next.
	restrictionRetryInterval = time.Second
)

var restrictionFormat = record.Format{Magic: "MRRS", Version: 1}

// restrictionFile keeps the restrictions that some server can lack across a restart, after which that server may be the only one
// that answers. It omits an end that only one server has, which no producer could override if that copy were lost.
type restrictionFile struct {
	name string
	// content is the document on the disk.
	content []byte
	// nextWriteTime is clock.Never while a request is in progress.
	nextWriteTime clock.Instant
}

// loadRestrictions begins to read the restrictions of the previous start.
func (speaker *Speaker) loadRestrictions(claims auth.Claims) {
	file := &speaker.restrictionFile
	file.name, file.nextWriteTime = "restrictions-"+strings.TrimPrefix(epochlog.GetFileName(claims), epochlog.FileNamePrefix), clock.Never
	if speaker.env.Disk == nil {
		return
	}
	speaker.env.Disk.Submit(node.DiskRequest{Operation: node.DiskRead, Name: file.name, Length: maxRestrictionFileBytes}, func(now clock.Instant, result node.DiskResult) {
		err := result.Err
		if file.nextWriteTime = now; err == nil {
			file.content, err = restrictionFormat.DecodeDocument(result.Data)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			speaker.env.Logger.Warn("record of pending commands is damaged or unreadable; the servers that answer decide whether the speaker is on air", "file", file.name, "error", err)
		}
		for reader := binenc.NewReader(file.content); reader.GetRemainingBytes() > 0 && reader.GetError() == nil; {
			restriction := control.Restriction{ID: control.EntryID(reader.ReadUint64()), Status: control.RestrictionStatus(reader.ReadUint8())}
			speaker.stage.restrictions.addStored(heldRestriction{Restriction: restriction, isApplied: true, isReplicated: true, isInOwnRegion: reader.ReadBool()})
		}
	})
}

// storeRestrictions writes the file if the pending restrictions differ from it.
func (speaker *Speaker) storeRestrictions(now clock.Instant) {
	file := &speaker.restrictionFile
	if now < file.nextWriteTime {
		return
	}
	var content []byte
	for index := range speaker.stage.restrictions.held {
		held, holderCount, canBeLacked := &speaker.stage.restrictions.held[index], 0, false
		for _, link := range speaker.links { // A server of the fallback region that was not asked can lack it too.
			if status, isFound := findRestrictionStatus(&link.feedback, held.ID); isFound && status.IsInEffect() {
				holderCount++
			} else if !speaker.config.Deployment.GetServer(link.id).IsVacant {
				canBeLacked = true
			}
		}
		held.isReplicated = held.isReplicated || holderCount > 1
		if held.isApplied && canBeLacked && (held.isReplicated || held.Status != control.RestrictionEndsMeeting) {
			content = binenc.AppendBool(append(binary.BigEndian.AppendUint64(content, uint64(held.ID)), byte(held.Status)), held.isInOwnRegion)
		}
	}
	if bytes.Equal(content, file.content) {
		return
	}
	request := node.DiskRequest{Operation: node.DiskRemove, Name: file.name}
	if len(content) > 0 {
		request.Operation, request.Data = node.DiskReplace, restrictionFormat.EncodeDocument(content)
	}
	file.nextWriteTime = clock.Never
	speaker.env.Disk.Submit(request, func(now clock.Instant, result node.DiskResult) {
		if result.Err != nil { // The spool reports a failing disk.
			file.nextWriteTime = now.Add(restrictionRetryInterval)
			return
		}
		file.content, file.nextWriteTime = content, now
	})
}
