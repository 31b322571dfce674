package history

import "example.com/meshrelay/internal/protocol/media"

// isolationKind is the kind of the history streams that hold isolationNote chunks. So a set of chunks tells whether it has any.
const isolationKind media.Kind = 1

// IsIsolationStream reports whether stream holds results of CreateIsolationNote.
func IsIsolationStream(stream media.StreamID) bool {
	return IsHistoryStream(stream) && stream.Kind == isolationKind
}

// CreateIsolationNote returns a note which says that the server records the meeting, before its end, without some sibling.
func (recorder *Recorder) CreateIsolationNote(counter uint32) media.Chunk {
	return media.Chunk{
		Stream:  media.StreamID{Epoch: recorder.stream.Epoch, Kind: isolationKind},
		Counter: counter, Body: []byte{noteVersion, byte(isolationNote)},
	}
}
