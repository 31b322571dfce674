package control

// GetSchedule returns what the entries of the installation's log say about the meetings.
func (file *File) GetSchedule() Schedule { return newSchedule(NewLog(file.Entries...).ordered) }
