package mesh

// ForgetRegionTimes precedes SetClock with another timeline, on which the old times could lie hours ahead.
func (mesh *Mesh) ForgetRegionTimes() {
	mesh.uplink.bookedUntil, mesh.downlink.costs.lastTime = 0, 0
	for _, supplier := range mesh.suppliers.neighbors {
		supplier.lastLoss = 0
	}
}
