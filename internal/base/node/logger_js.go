package node

// Logger discards all messages, also if it is nil. A page has no log, and log/slog would enlarge every attendee's download.
type Logger struct{}

// Debug does nothing.
func (*Logger) Debug(string, ...any) {}

// Info does nothing.
func (*Logger) Info(string, ...any) {}

// Warn does nothing.
func (*Logger) Warn(string, ...any) {}

// Error does nothing.
func (*Logger) Error(string, ...any) {}

// IsDebugEnabled returns false.
func IsDebugEnabled(*Logger) bool { return false }
