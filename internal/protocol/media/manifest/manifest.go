// Package manifest defines the signed announcement of a region's live chunks.
//
// A server signs a manifest about every 20 ms. It carries the new audio chunks themselves and the
// identity, channels, capture time and digest of each new video chunk. The manifests of one signer
// cover adjacent intervals of region time, so a receiver tells silence from loss, and any server of
// the region can fill a gap in another's series.
package manifest

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/base/clock"
	"example.com/meshrelay/internal/base/suite"
	"example.com/meshrelay/internal/protocol/media"
)

const (
	// MaxBytes lets a manifest fit one datagram with the session and message headers.
	MaxBytes = 1180
	// ActiveInterval is the longest time between manifests while media flows. It exceeds the usual
	// audio frame, so that arriving audio triggers the manifest and never waits for one.
	ActiveInterval = 24 * time.Millisecond
	// BatchedInterval applies instead while a server saves egress. Two audio frames then share a packet and a signature,
	// which saves a quarter of the audio's bytes on TCP and delays it by up to 20 ms.
	BatchedInterval = ActiveInterval + 20*time.Millisecond
	// IdleInterval is the time between manifests while nothing is published.
	IdleInterval = 250 * time.Millisecond
	// TimeUnit is the resolution of a manifest's times.
	TimeUnit = 100 * time.Microsecond

	idleFlag, batchedFlag, excerptFlag = 0x80, 0x40, 0x20
	// postponedFlag is set in the encoded FirstCounter of a run whose Postponement follows it.
	postponedFlag = 1 << 32
	// textMarker precedes Manifest.Text, after the last run. No stream ID starts with it, since no speaker has the ID 0.
	textMarker = "\x00\x00"
)

// Run is a sequence of chunks of one frame with consecutive counters.
type Run struct {
	Stream       media.StreamID
	FirstCounter uint32
	Channels     media.ChannelSet
	// CaptureTime is in region time.
	CaptureTime clock.Instant
	// Postponement is by how much a speaker switch has dated a video run after its true capture, in whole milliseconds.
	Postponement time.Duration
	// Data is the body of the one chunk of an audio run, or the digests of a video run.
	Data []byte
}

// GetChunkCount returns the number of chunks in the run.
func (run *Run) GetChunkCount() int {
	if run.Stream.Kind == media.Audio {
		return 1
	}
	return len(run.Data) / suite.DigestBytes
}

// GetDigest returns the digest of the video chunk at index in the run.
func (run *Run) GetDigest(index int) suite.Digest {
	return suite.Digest(run.Data[index*suite.DigestBytes:])
}

// Manifest lists the chunks that its signer published after Start, up to and including End.
type Manifest struct {
	// Signer is the server's index in its region.
	Signer uint8
	// IsIdle announces that the next manifest may take IdleInterval instead of ActiveInterval.
	IsIdle bool
	// IsBatched announces the same for BatchedInterval.
	IsBatched bool
	// IsExcerpt is true if the manifest omits channels and has no signature. Only a server's session authenticates it.
	IsExcerpt bool
	// Allowance is the lowest of the signer's cells, for the attendees of its own region.
	Allowance Allowance
	// ClockID is the clock.Region ID of all times.
	ClockID    uint16
	Start, End clock.Instant
	Runs       []Run
	// Text has chunks of package livetext, or is empty.
	Text []byte
	// Interpretation is nil without audio of an interpreter. That audio is in Runs only after AddLanguageRuns.
	Interpretation *Interpretation
}

// GetNextInterval returns the longest time from End to the signer's next manifest.
func (manifest *Manifest) GetNextInterval() time.Duration {
	switch {
	case manifest.IsIdle:
		return IdleInterval
	case manifest.IsBatched:
		return BatchedInterval
	default:
		return ActiveInterval
	}
}

// AppendExcerpt appends the encoding of an excerpt of manifest, with its audio and its video on channels.
func AppendExcerpt(buffer []byte, manifest *Manifest, channels media.ChannelSet) []byte {
	return appendTrailer(appendSelectedRuns(appendHeader(buffer, manifest, excerptFlag), manifest, channels), manifest, true)
}

// AppendUnsignedAudio appends the encoding of manifest without its video. With a signature of those bytes appended, it is a manifest
// that attendees pass on like the whole one.
func AppendUnsignedAudio(buffer []byte, manifest *Manifest) []byte {
	return appendTrailer(appendSelectedRuns(appendHeader(buffer, manifest, 0), manifest, 0), manifest, false)
}

func appendSelectedRuns(buffer []byte, manifest *Manifest, channels media.ChannelSet) []byte {
	for index := range manifest.Runs {
		if run := &manifest.Runs[index]; run.Stream.Kind == media.Audio || run.Channels&channels != 0 {
			buffer = appendRun(buffer, run, manifest.End)
		}
	}
	return buffer
}

// appendUnsigned appends the part of the encoding that the signature covers.
func appendUnsigned(buffer []byte, manifest *Manifest) []byte {
	buffer = appendHeader(buffer, manifest, 0)
	for index := range manifest.Runs {
		buffer = appendRun(buffer, &manifest.Runs[index], manifest.End)
	}
	return appendTrailer(buffer, manifest, false)
}

func appendText(buffer, text []byte) []byte {
	if len(text) == 0 {
		return buffer
	}
	return append(append(buffer, textMarker...), text...)
}

func appendHeader(buffer []byte, manifest *Manifest, flags uint8) []byte {
	flags |= manifest.Signer
	if manifest.IsIdle {
		flags |= idleFlag
	}
	if manifest.IsBatched {
		flags |= batchedFlag
	}
	buffer = binary.BigEndian.AppendUint16(append(buffer, flags, byte(manifest.Allowance)), manifest.ClockID)
	buffer = binary.AppendVarint(buffer, int64(manifest.End)/int64(TimeUnit))
	return binary.AppendUvarint(buffer, uint64(manifest.End.Sub(manifest.Start)/TimeUnit))
}

func appendRun(buffer []byte, run *Run, end clock.Instant) []byte {
	if buffer = media.AppendStreamID(buffer, run.Stream); run.Postponement == 0 {
		buffer = binary.AppendUvarint(buffer, uint64(run.FirstCounter))
	} else {
		buffer = binary.AppendUvarint(buffer, uint64(run.FirstCounter)|postponedFlag)
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(run.Postponement.Milliseconds()))
	}
	buffer = binary.AppendVarint(binary.AppendUvarint(buffer, uint64(run.Channels)), int64(end.Sub(run.CaptureTime)/TimeUnit))
	return binenc.AppendPrefixedBytes(buffer, run.Data)
}

// SplitSignature returns the signed part and the signature of the encoding from which manifest was parsed, and that is no excerpt.
func (manifest *Manifest) SplitSignature(encoded []byte) (message, signature []byte) {
	boundary := len(encoded) - suite.SignatureBytes
	if manifest.Interpretation != nil {
		return encoded[:boundary-manifest.Interpretation.attachmentBytes], encoded[boundary:]
	}
	return encoded[:boundary], encoded[boundary:]
}

// Parse decodes encoded into manifest and reuses manifest.Runs. It does not verify the signature.
// The runs alias encoded.
func Parse(encoded []byte, manifest *Manifest) error {
	signatureBytes := suite.SignatureBytes
	if manifest.IsExcerpt = len(encoded) > 0 && encoded[0]&excerptFlag != 0; manifest.IsExcerpt {
		signatureBytes = 0
	}
	if len(encoded) <= signatureBytes || len(encoded) > MaxBytes {
		return fmt.Errorf("parse manifest: length is %d bytes, expected %d to %d", len(encoded), signatureBytes+1, MaxBytes)
	}
	reader := binenc.NewReader(encoded[:len(encoded)-signatureBytes])
	flags := reader.ReadUint8()
	manifest.Signer, manifest.Allowance, manifest.ClockID = flags&^(idleFlag|batchedFlag|excerptFlag), Allowance(reader.ReadUint8()), reader.ReadUint16()
	manifest.IsIdle, manifest.IsBatched = flags&idleFlag != 0, flags&batchedFlag != 0
	manifest.End = clock.Instant(reader.ReadVarint()) * clock.Instant(TimeUnit)
	manifest.Start = manifest.End.Add(-time.Duration(reader.ReadUvarint()) * TimeUnit)
	manifest.Runs, manifest.Text, manifest.Interpretation = manifest.Runs[:0], nil, nil
	var err error
	for reader.GetRemainingBytes() > 0 && err == nil {
		switch lookahead := reader; string(lookahead.ReadBytes(len(textMarker))) {
		case textMarker:
			reader = lookahead
			manifest.Text = reader.ReadRest()
		case interpretationMarker:
			reader = lookahead
			err = readInterpretation(&reader, manifest)
		default:
			err = readRun(&reader, manifest)
		}
	}
	if err = cmp.Or(err, reader.GetError()); err != nil {
		return fmt.Errorf("parse manifest: %w", err)
	}
	return nil
}

// readRun appends a run to manifest.Runs.
func readRun(reader *binenc.Reader, manifest *Manifest) error {
	stream, err := media.ReadStreamID(reader)
	if err != nil {
		return err
	}
	counter := reader.ReadUvarint()
	run := Run{Stream: stream, FirstCounter: uint32(counter)}
	if counter&postponedFlag != 0 {
		run.Postponement = time.Duration(reader.ReadUint16()) * time.Millisecond
	}
	run.Channels = media.ChannelSet(reader.ReadUvarint() % (1 << media.ChannelCount))
	run.CaptureTime = manifest.End.Add(-time.Duration(reader.ReadVarint()) * TimeUnit)
	run.Data = reader.ReadPrefixedBytes()
	if stream.Kind != media.Audio && len(run.Data)%suite.DigestBytes != 0 {
		return fmt.Errorf("digests are %d bytes, expected a multiple of %d", len(run.Data), suite.DigestBytes)
	}
	manifest.Runs = append(manifest.Runs, run)
	return reader.GetError()
}
