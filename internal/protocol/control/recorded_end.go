package control

// LacksEndEntry reports whether only the installation's log has the end of the meeting.
func (snapshot *Snapshot) LacksEndEntry() bool { return snapshot.Phase == Ended && snapshot.endID == 0 }

// GetStartActor returns the Actor of the entries that servers issue because meeting was started. In the log of meeting itself,
// an EndMeeting entry with this actor stands for an earlier RecordEnd entry.
func GetStartActor(meeting string) string { return "start of " + meeting }
