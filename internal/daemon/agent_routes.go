package daemon

import (
	"context"
	"errors"
	"log/slog"
)

// RunSpeaker runs a speaker whose source is a browser or a WHIP encoder, until ctx ends.
func RunSpeaker(_ context.Context, _ *Participant, _ string, _ *slog.Logger) error {
	return errors.New("the WHIP source is not available yet; use --synthetic")
}
