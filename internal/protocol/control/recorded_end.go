package control

// LacksEndEntry reports whether only the installation's log has the end of the meeting.
func (snapshot *Snapshot) LacksEndEntry() bool { return snapshot.Phase == Ended && snapshot.endID == 0 }
