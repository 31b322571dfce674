package cell

// Attendee describes one present member or viewer.
type Attendee struct {
	// Subject and Name are the token's. Site is empty outside the subnet map.
	Subject, Name, Site string
	Sharing             Sharing
	// IsSupplying is true while another attendee is assigned to receive a stripe from this one.
	IsSupplying bool
}

// AppendAttendees appends the present audience to attendees. It takes time in proportion to the number of clients.
func (cell *Cell) AppendAttendees(attendees []Attendee) []Attendee {
	stripeCount := cell.store.Layout.GetCount()
	for _, attendee := range cell.clients {
		if attendee.member == nil {
			continue
		}
		entry := Attendee{Subject: attendee.subject, Name: attendee.name, Site: attendee.site.Name, Sharing: attendee.getSharing()}
		for index := range stripeCount {
			entry.IsSupplying = entry.IsSupplying || attendee.member.IsSeed(index)
		}
		attendees = append(attendees, entry)
	}
	for _, viewer := range cell.viewers.list {
		claims := &viewer.config.Claims
		attendees = append(attendees, Attendee{Subject: claims.Subject, Name: claims.Name, Site: viewer.site.Name, Sharing: NoAgent})
	}
	return attendees
}
