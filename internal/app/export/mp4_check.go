package export

import (
	"fmt"
	"os"

	"github.com/abema/go-mp4"
)

// checkWholeMP4 fails unless the boxes of the file at path end with it, and one is the index. ffmpeg 5 exits with 0 after it has
// failed to write them.
func checkWholeMP4(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	endOffset, hasIndex := uint64(0), false
	if _, err = mp4.ReadBoxStructure(file, func(handle *mp4.ReadHandle) (any, error) {
		box := handle.BoxInfo
		endOffset, hasIndex = box.Offset+box.Size, hasIndex || box.Type == mp4.BoxTypeMoov()
		return box, nil
	}); err != nil || endOffset != uint64(info.Size()) || !hasIndex {
		return fmt.Errorf("the file is cut off after %d bytes, expected a whole MP4 with an index", info.Size())
	}
	return nil
}
