//go:build !js

package node

import (
	"context"
	"log/slog"
)

// Logger is the type of Environment.Logger.
type Logger = slog.Logger

// IsDebugEnabled lets a caller skip the arguments of a message that logger would discard.
func IsDebugEnabled(logger *Logger) bool {
	return logger.Enabled(context.Background(), slog.LevelDebug)
}
