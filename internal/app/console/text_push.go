package console

import (
	"context"
	"slices"

	"example.com/meshrelay/internal/app/eventtext/textlog"
)

var textProcedure = procedure[textlog.Push, textlog.PushReply]{"text", queryTimeout, func(console *Console, push textlog.Push) (textlog.PushReply, error) {
	return console.TextStore.HandlePush(context.Background(), push)
}}

// SendTextPush is textlog.Config.SendPush, on the signed requests between servers.
func (console *Console) SendTextPush(ctx context.Context, serverName string, push textlog.Push) (textlog.PushReply, error) {
	index := slices.IndexFunc(console.peers, func(candidate *peer) bool { return candidate.Name == serverName })
	return textProcedure.call(ctx, console, console.peers[index], push)
}
