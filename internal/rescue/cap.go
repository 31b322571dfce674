package rescue

// GetCapRate returns the egress that the cap permits a region, in bytes per second: capShare of
// deliveredRate, or the floor for attendeeCount if that is higher.
func GetCapRate(capShare, deliveredRate, attendeeCount float64) float64 {
	return max(capShare*deliveredRate, getFloorRate(attendeeCount))
}

func getFloorRate(attendeeCount float64) float64 {
	return floorBytesPerSecond + floorBytesPerAttendee*attendeeCount
}
