package config

import (
	"fmt"

	"example.com/meshrelay/internal/protocol/media"
)

// GetSpoolName keeps apart the spools of deployments, meetings and speakers, so that no chunk is resent into another recording.
func (source *Deployment) GetSpoolName(speaker media.SpeakerID) string {
	return fmt.Sprintf("%s-%x-speaker-%d", source.Meeting, source.AuthorityKey[:4], speaker)
}
