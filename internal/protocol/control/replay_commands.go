package control

// collectReplayCommands returns Snapshot.replayCommands. It omits Text, which for a RemoveViewer would let a reader test who was removed.
func collectReplayCommands(entries []*Entry) (commands []Entry) {
	for _, entry := range entries {
		if entry.Kind == PublishReplay || entry.Kind == WithdrawReplay || entry.Kind == RemoveViewer || entry.Kind == AcceptLoss {
			commands = append(commands, Entry{Action: Action{Kind: entry.Kind, Meeting: entry.Meeting}, ID: entry.ID, Actor: entry.Actor, Time: entry.Time})
		}
	}
	return commands
}
