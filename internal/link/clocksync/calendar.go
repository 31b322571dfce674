package clocksync

import "time"

// maxCalendarError is by how much two synchronized calendars may differ.
const maxCalendarError = 50 * time.Millisecond

// GetCalendarMargin returns how much earlier to date a time that the calendars of two hosts show as too late by lateness.
// Up to errorBound, an asymmetric path explains lateness as well as a wrong calendar does. Beyond errorBound and
// maxCalendarError a calendar is wrong, and the margin falls to 0 without a step. It is never negative.
func GetCalendarMargin(lateness, errorBound time.Duration) time.Duration {
	return max(min(lateness, errorBound, 2*errorBound+maxCalendarError-lateness), 0)
}
