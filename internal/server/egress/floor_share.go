package egress

// CedeFloor leaves share of the region's floor unminted from now on. The region's own servers and those of its fallback region
// have separate accounts, and while both have attendees their shares add up to 1.
func (pool *Pool) CedeFloor(share float64) {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	pool.cededFloorShare = share
}
