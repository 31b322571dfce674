// Package matroska writes seekable files with at most one H.264 and one Opus track. A file without video is WebM.
package matroska

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"
)

const (
	videoTrackNumber = 1
	audioTrackNumber = 2
	// maxClusterDuration bounds the blocks in memory, and keeps their 16-bit times in range.
	maxClusterDuration = 5 * time.Second
	// reservedHeaderBytes leaves room for the header's final, slightly longer, values.
	reservedHeaderBytes = 64
	voidElementID       = 0xec
)

// Writer writes one file. Frames must come in order of time.
type Writer struct {
	file     *os.File
	output   *bufio.Writer
	tracks   []trackEntry
	metadata Metadata
	// segmentStart is the file offset from which positions count. position is the next one.
	segmentStart, firstClusterPosition, position uint64
	cluster                                      webm.Cluster
	clusterBuffer                                bytes.Buffer
	cues                                         webm.Cues
	duration                                     time.Duration
}

// CreateFile creates a file for the given tracks, of which video may be nil.
func CreateFile(path string, video *VideoFormat, hasAudio bool, metadata Metadata) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create media file: %w", err)
	}
	writer := &Writer{file: file, metadata: metadata, output: bufio.NewWriterSize(file, 256<<10)}
	header := *webm.DefaultEBMLHeader
	if video != nil {
		writer.tracks = append(writer.tracks, video.getTrackEntry())
		header.DocType = "matroska"
	}
	if hasAudio {
		writer.tracks = append(writer.tracks, getOpusTrackEntry())
	}
	err = writer.writeElements(&struct {
		Header  webm.EBMLHeader `ebml:"EBML"`
		Segment struct{}        `ebml:"Segment,size=unknown"`
	}{Header: header})
	writer.segmentStart, writer.position = writer.position, 0
	description, describeError := writer.encodeDescription(0)
	if err = errors.Join(err, describeError); err == nil {
		_, err = writer.Write(make([]byte, len(description)+reservedHeaderBytes))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	writer.firstClusterPosition = writer.position
	return writer, nil
}

// Write appends encoded elements. It implements io.Writer for the EBML encoder.
func (writer *Writer) Write(data []byte) (int, error) {
	writer.position += uint64(len(data))
	return writer.output.Write(data)
}

func (writer *Writer) writeElements(elements any) error {
	if err := ebml.Marshal(elements, writer); err != nil {
		return fmt.Errorf("write %s: %w", writer.file.Name(), err)
	}
	return nil
}

// encodeDescription returns the elements before the first cluster.
func (writer *Writer) encodeDescription(cuesPosition uint64) ([]byte, error) {
	var buffer bytes.Buffer
	err := ebml.Marshal(&struct {
		SeekHead webm.SeekHead    `ebml:"SeekHead"`
		Info     infoElement      `ebml:"Info"`
		Tracks   tracksElement    `ebml:"Tracks"`
		Chapters *chaptersElement `ebml:"Chapters,omitempty"`
	}{
		SeekHead: webm.SeekHead{Seek: []webm.Seek{{SeekID: ebml.ElementCues.Bytes(), SeekPosition: cuesPosition}}},
		Chapters: writer.metadata.getChaptersElement(),
		Info: infoElement{
			Title:         writer.metadata.Title,
			TimecodeScale: uint64(time.Millisecond), MuxingApp: "meshrelay", WritingApp: "meshrelay", Duration: float64(writer.duration.Milliseconds() + 1),
		},
		Tracks: tracksElement{writer.tracks},
	}, &buffer)
	if err != nil {
		return nil, fmt.Errorf("encode the header of %s: %w", writer.file.Name(), err)
	}
	return buffer.Bytes(), nil
}

// ClearDisplaySize makes players take the shape of each picture from its parameter sets. The default declares square samples,
// and overrides those. The file must have video.
func (writer *Writer) ClearDisplaySize() {
	const unknownDisplayUnit = 4
	writer.tracks[0].Video.DisplayUnit = unknownDisplayUnit
}

// WriteVideo adds a frame that ConvertFrame returned. It retains data.
func (writer *Writer) WriteVideo(frameTime time.Duration, data []byte, isKey bool) error {
	return writer.writeBlock(videoTrackNumber, frameTime, data, isKey)
}

// WriteAudio adds an Opus packet. It retains packet.
func (writer *Writer) WriteAudio(packetTime time.Duration, packet []byte) error {
	writer.duration = max(writer.duration, packetTime+GetOpusDuration(packet))
	return writer.writeBlock(audioTrackNumber, packetTime, packet, true)
}

// writeBlock starts a cluster at each video key frame, so that every cue leads to a decodable picture.
func (writer *Writer) writeBlock(track uint64, blockTime time.Duration, data []byte, isKey bool) error {
	milliseconds := blockTime.Milliseconds()
	isSeekable := isKey && track == writer.tracks[0].TrackNumber
	if len(writer.cluster.SimpleBlock) == 0 || isKey && track == videoTrackNumber ||
		milliseconds-int64(writer.cluster.Timecode) >= maxClusterDuration.Milliseconds() {
		if err := writer.flushCluster(); err != nil {
			return err
		}
		writer.cluster.Timecode = uint64(milliseconds)
		if isSeekable {
			writer.cues.CuePoint = append(writer.cues.CuePoint, webm.CuePoint{
				CueTime: uint64(milliseconds), CueTrackPositions: []webm.CueTrackPosition{{CueTrack: track, CueClusterPosition: writer.position}},
			})
		}
	}
	writer.duration = max(writer.duration, blockTime)
	writer.cluster.SimpleBlock = append(writer.cluster.SimpleBlock, ebml.Block{
		TrackNumber: track, Timecode: int16(milliseconds - int64(writer.cluster.Timecode)), Keyframe: isKey, Data: [][]byte{data},
	})
	return nil
}

func (writer *Writer) flushCluster() error {
	if len(writer.cluster.SimpleBlock) == 0 {
		return nil
	}
	// For an element of known size the encoder grows a new buffer each time, which took a tenth of an export.
	// So the cluster is encoded with the 8-byte unknown size after its 4-byte ID, and the size is filled in.
	const sizeOffset, contentOffset, eightByteMarker = 4, 12, 1 << 56
	writer.clusterBuffer.Reset()
	err := ebml.Marshal(&struct {
		Cluster webm.Cluster `ebml:"Cluster,size=unknown"`
	}{writer.cluster}, &writer.clusterBuffer)
	if encoded := writer.clusterBuffer.Bytes(); err == nil {
		binary.BigEndian.PutUint64(encoded[sizeOffset:], eightByteMarker|uint64(len(encoded)-contentOffset))
		_, err = writer.Write(encoded)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", writer.file.Name(), err)
	}
	writer.cluster.SimpleBlock = writer.cluster.SimpleBlock[:0]
	return nil
}

// Close writes the cues and the header, and closes the file.
func (writer *Writer) Close() error {
	return errors.Join(writer.finishFile(), writer.file.Close())
}

func (writer *Writer) finishFile() error {
	if err := writer.flushCluster(); err != nil {
		return err
	}
	description, err := writer.encodeDescription(writer.position)
	if err != nil {
		return err
	}
	if err := writer.writeElements(&struct {
		Cues webm.Cues `ebml:"Cues"`
	}{writer.cues}); err != nil {
		return err
	}
	// A Void element with a one-byte size covers the rest of the reserved space.
	description = append(description, voidElementID, 0x80|byte(int(writer.firstClusterPosition)-len(description)-2))
	if err = writer.output.Flush(); err == nil {
		_, err = writer.file.WriteAt(description, int64(writer.segmentStart))
	}
	if err != nil {
		return fmt.Errorf("finish media file: %w", err)
	}
	return nil
}
