package session

// SetSendCounter lets a test reach the end of the counter range.
func (session *Session) SetSendCounter(counter uint32) { session.sendCounter = counter }
