package datachannel

// HasVideoBacklog reports whether each association for video has at least byteCount waiting for SCTP's window.
func (link *Link) HasVideoBacklog(byteCount int) bool {
	for _, member := range link.associations {
		if member != nil && member.state == openState && link.table.config.Driver.GetBacklogBytes(member.id) < byteCount {
			return false
		}
	}
	return true
}
