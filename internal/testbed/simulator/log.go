package simulator

import (
	"context"
	"log/slog"
	"time"

	"example.com/meshrelay/internal/testbed/simulator/engine"
)

// simulatedTimeHandler replaces each record's time by the attribute "at", the time since the start of
// the run.
type simulatedTimeHandler struct {
	slog.Handler
	shard *engine.Shard
}

func (handler simulatedTimeHandler) Handle(ctx context.Context, record slog.Record) error {
	stamped := slog.NewRecord(time.Time{}, record.Level, record.Message, record.PC)
	stamped.AddAttrs(slog.Duration("at", handler.shard.GetTime().Round(time.Microsecond)))
	record.Attrs(func(attribute slog.Attr) bool {
		stamped.AddAttrs(attribute)
		return true
	})
	return handler.Handler.Handle(ctx, stamped)
}

func (handler simulatedTimeHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return simulatedTimeHandler{Handler: handler.Handler.WithAttrs(attributes), shard: handler.shard}
}

func (handler simulatedTimeHandler) WithGroup(name string) slog.Handler {
	return simulatedTimeHandler{Handler: handler.Handler.WithGroup(name), shard: handler.shard}
}

var discardingLogger = slog.New(slog.DiscardHandler)

func (target *Node) newLogger() *slog.Logger {
	options := &target.simulation.options
	if options.Logger == nil || options.LogNodes != nil && !options.LogNodes.MatchString(target.GetName()) {
		return discardingLogger
	}
	return slog.New(simulatedTimeHandler{Handler: options.Logger.Handler(), shard: target.shard.Shard}).With("node", target.GetName())
}
