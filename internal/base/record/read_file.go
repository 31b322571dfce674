package record

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// ReadFile returns the contents of the file name, which has at most maxBytes. With an error, it may return them with zeros
// for the unreadable blocks, which a scan reports as damage.
func ReadFile(files fs.FS, name string, maxBytes int64) ([]byte, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	reader, salvager := io.Reader(file), &salvagingReader{}
	if blocks, canSeek := file.(io.ReaderAt); canSeek {
		salvager.blocks, reader = blocks, salvager
	}
	data, err := ReadBytes(reader, info.Size(), maxBytes)
	return data, cmp.Or(err, salvager.err)
}

// ReadBytes returns sizeBytes of reader, which are at most maxBytes.
func ReadBytes(reader io.Reader, sizeBytes, maxBytes int64) ([]byte, error) {
	if sizeBytes < 0 || sizeBytes > maxBytes {
		return nil, fmt.Errorf("size is %d bytes, expected 0 to %d", sizeBytes, maxBytes)
	}
	data := make([]byte, sizeBytes)
	if _, err := io.ReadFull(reader, data); err != nil {
		return nil, err
	}
	return data, nil
}

// blockBytes is the unit in which a file system fails a read.
const blockBytes = 4096

// salvagingReader reads zeros in place of each unreadable block. err is the first failure.
type salvagingReader struct {
	blocks io.ReaderAt
	offset int64
	err    error
}

func (reader *salvagingReader) Read(buffer []byte) (int, error) {
	if reader.err != nil {
		buffer = buffer[:min(len(buffer), int(blockBytes-reader.offset%blockBytes))]
	}
	count, err := reader.blocks.ReadAt(buffer, reader.offset)
	if err != nil && !errors.Is(err, io.EOF) {
		if reader.err != nil {
			clear(buffer[count:])
			count = len(buffer)
		}
		reader.err, err = cmp.Or(reader.err, err), nil
	}
	reader.offset += int64(count)
	return count, err
}
