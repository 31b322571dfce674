// Package archive reads a meeting's recording as the union of several servers' files.
package archive

import (
	"context"
	"errors"
	"io/fs"

	"example.com/meshrelay/internal/media"
)

// ReadDirectories calls visit for every stored copy of every chunk of meeting in the servers' data
// directories, in no particular order and in bounded memory. chunk.Body is valid during the call.
func ReadDirectories(ctx context.Context, meeting string, directories []fs.FS, visit func(chunk media.Chunk) error) error {
	return errors.ErrUnsupported
}
