package console

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"example.com/meshrelay/internal/base/clock/timeutil"
)

// ChoiceStore has the times at which attendees selected or deselected "Sharing: off, servers only", by an opaque name.
type ChoiceStore interface {
	ListChoices() (map[string]time.Time, error)
	// MergeChoices durably stores those of another server's choices that are later than its own.
	MergeChoices(choices map[string]time.Time) error
}

type choiceListing struct {
	Digest string `json:"digest"`
	// Choices is empty if the request has Digest.
	Choices map[string]time.Time `json:"choices"`
}

// choicesProcedure takes the digest of the last listing that the caller has stored.
var choicesProcedure = procedure[string, choiceListing]{"choices", transferTimeout, func(console *Console, knownDigest string) (listing choiceListing, err error) {
	if console.Choices == nil {
		return listing, nil
	}
	if listing.Choices, err = console.Choices.ListChoices(); err != nil {
		return listing, err
	}
	encoded, err := json.Marshal(listing.Choices)
	if listing.Digest = fmt.Sprintf("%x", sha256.Sum256(encoded)); listing.Digest == knownDigest {
		listing.Choices = nil
	}
	return listing, err
}}

// copyChoices stores the choices of source, and returns the knownDigest of the next call.
func (console *Console) copyChoices(ctx context.Context, source *peer, knownDigest string) (string, error) {
	if console.Choices == nil {
		return "", nil
	}
	listing, err := choicesProcedure.call(ctx, console, source, knownDigest)
	if err == nil {
		err = console.Choices.MergeChoices(listing.Choices)
	}
	if err != nil {
		return knownDigest, fmt.Errorf("copy the sharing choices of %s: %w", source.Name, err)
	}
	return listing.Digest, nil
}

// runChoiceReplication copies the choices of a server of any region. That also refills an empty disk and an added server.
func (console *Console) runChoiceReplication(ctx context.Context, source *peer) {
	var digest string
	for delay := time.Duration(0); timeutil.SleepUnlessDone(ctx, delay); {
		var err error
		delay = replicationInterval
		if digest, err = console.copyChoices(ctx, source, digest); err != nil {
			delay = replicationRetryDelay
			console.Logger.Debug("sharing choices were not copied", "peer", source.Name, "error", err)
		}
	}
}
