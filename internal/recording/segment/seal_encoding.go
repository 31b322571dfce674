package segment

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"slices"

	"example.com/meshrelay/internal/base/binenc"
	"example.com/meshrelay/internal/protocol/media"
	"example.com/meshrelay/internal/recording"
	"example.com/meshrelay/internal/recording/ranges"
)

// ComputeDigest returns the CRC-32 of the encoding of Chunks, Origins, Closings and Reports.
func (seal Seal) ComputeDigest() uint32 { return crc32.ChecksumIEEE(appendSealSets(nil, seal)) }

// AppendSeal appends the encoding of seal to buffer.
func AppendSeal(buffer []byte, seal Seal) []byte {
	buffer = binary.AppendUvarint(binary.BigEndian.AppendUint32(buffer, seal.Generation), uint64(len(seal.Signers)))
	for _, signer := range seal.Signers {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(signer))
	}
	return appendSealSets(buffer, seal)
}

func appendSealSets(buffer []byte, seal Seal) []byte {
	buffer = appendWholeSet(buffer, seal.GetChunksWithoutOrigin())
	for _, chunks := range seal.Reports {
		buffer = appendWholeSet(buffer, chunks)
	}
	buffer = recording.AppendClosingRecords(buffer, seal.Closings)
	for _, origin := range seal.Origins {
		buffer = appendWholeSet(binary.BigEndian.AppendUint32(buffer, uint32(origin.Region)), origin.Chunks)
	}
	return buffer
}

// SplitParts divides seal into one or more seals whose encodings have at most maxBytes, and whose union is seal. Each that has a range
// has all Signers, which must leave room for one.
func (seal Seal) SplitParts(maxBytes int) []Seal {
	header := Seal{Generation: seal.Generation, Signers: seal.Signers}
	parts := []Seal{header}
	addSet := func(set ranges.Set, createSeal func(chunks ranges.Set) Seal) {
		for len(set) > 0 {
			last := &parts[len(parts)-1]
			_, rest := ranges.AppendSet(nil, set, maxBytes-len(AppendSeal(nil, *last))-binary.Size(SignerID(0)))
			last.MergeSeal(createSeal(set[:len(set)-len(rest)]))
			if set = rest; len(rest) > 0 {
				parts = append(parts, header)
			}
		}
	}
	addSet(seal.GetChunksWithoutOrigin(), func(chunks ranges.Set) Seal { return Seal{Chunks: chunks} })
	for _, origin := range seal.Origins {
		addSet(origin.Chunks, func(chunks ranges.Set) Seal { return Seal{Origins: []Origin{{origin.Region, chunks}}} })
	}
	for index, reported := range seal.Reports {
		addSet(reported, func(chunks ranges.Set) (part Seal) { part.Reports[index] = chunks; return part })
	}
	for _, record := range seal.Closings {
		if len(recording.AppendClosingRecord(AppendSeal(nil, parts[len(parts)-1]), record)) > maxBytes {
			parts = append(parts, Seal{Generation: seal.Generation})
		}
		parts[len(parts)-1].Closings.MergeRecord(record)
	}
	return parts
}

// readSealHeader reads the fields that all versions share: Generation, Signers and a set of Chunks.
func readSealHeader(reader *binenc.Reader) (seal Seal, err error) {
	seal.Generation = reader.ReadUint32()
	for count := reader.ReadUvarint(); count > 0 && reader.GetError() == nil; count-- {
		seal.Signers = append(seal.Signers, SignerID(reader.ReadUint32()))
	}
	seal.Chunks, err = ranges.ReadSet(reader)
	return seal, err
}

// ReadSeal reads the rest of reader, which AppendSeal wrote.
func ReadSeal(reader *binenc.Reader) (Seal, error) { return readSeal(reader, true) }

// readVersion2Seal reads the rest of a ledger of version 2, which has no closing records.
func readVersion2Seal(reader *binenc.Reader) (Seal, error) { return readSeal(reader, false) }

func readSeal(reader *binenc.Reader, hasClosings bool) (Seal, error) {
	seal, err := readSealHeader(reader)
	readSet := func() ranges.Set {
		set, setError := ranges.ReadSet(reader)
		err = cmp.Or(err, setError)
		return set
	}
	for index := range seal.Reports {
		seal.Reports[index] = readSet()
	}
	if hasClosings {
		records, recordError := recording.ReadClosingRecords(reader)
		seal.MergeSeal(Seal{Closings: records})
		err = cmp.Or(err, recordError)
	}
	for reader.GetRemainingBytes() > 0 && err == nil {
		seal.MergeSeal(Seal{Origins: []Origin{{Region: SignerID(reader.ReadUint32()), Chunks: readSet()}}})
	}
	return seal, cmp.Or(err, reader.GetError())
}

// readVersion1Seal reads the rest of a ledger of version 1, which names the regions of each epoch. The chunks of an epoch
// in several regions get no origin.
func readVersion1Seal(reader *binenc.Reader) (Seal, error) {
	seal, err := readSealHeader(reader)
	regions := map[media.Epoch][]SignerID{}
	for reader.GetRemainingBytes() > 0 && reader.GetError() == nil {
		epoch := media.Epoch(reader.ReadUint64())
		regions[epoch] = append(regions[epoch], SignerID(reader.ReadUint32()))
	}
	for _, part := range slices.Clone(seal.Chunks) {
		if recorders := regions[part.Stream.Epoch]; len(recorders) == 1 {
			seal.MergeSeal(Seal{Origins: []Origin{{recorders[0], ranges.Set{part}}}})
		}
	}
	return seal, cmp.Or(err, reader.GetError())
}
