package console

import (
	"context"
	"slices"
	"time"

	"example.com/meshrelay/internal/app/eventtext/textlog"
	"example.com/meshrelay/internal/protocol/control"
)

var textProcedure = procedure[textlog.Push, textlog.PushReply]{"text", queryTimeout, func(console *Console, push textlog.Push) (textlog.PushReply, error) {
	return console.TextStore.HandlePush(context.Background(), push)
}}

// SendTextPush is textlog.Config.SendPush, on the signed requests between servers.
func (console *Console) SendTextPush(ctx context.Context, serverName string, push textlog.Push) (textlog.PushReply, error) {
	index := slices.IndexFunc(console.peers, func(candidate *peer) bool { return candidate.Name == serverName })
	return textProcedure.call(ctx, console, console.peers[index], push)
}

// RunAction gives a command for package eventtext, which has authorized it. A pending command is no error.
func (console *Console) RunAction(ctx context.Context, actor string, action control.Action) error {
	_, err := console.runCommand(context.WithValue(ctx, arrivalTimeKey{}, time.Now()), actor, action)
	return err
}

// removeOtherSubjects precedes the removal of subject, whose completion therefore implies that of these.
func (console *Console) removeOtherSubjects(ctx context.Context, actor, subject string) error {
	snapshot := console.getMeetingControl()
	// The removal of a returned guest only gives up the rest of their turn.
	if console.ListOtherSubjects == nil || snapshot == nil || snapshot.IsReturned(subject) {
		return nil
	}
	for _, other := range console.ListOtherSubjects(subject) {
		if other == actor || snapshot.IsRemoved(other) {
			continue
		}
		if _, err := console.runCommand(ctx, actor, control.Action{Kind: control.RevokeSubject, Text: other}); err != nil {
			return err
		}
	}
	return nil
}
