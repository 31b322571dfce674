package mesh

import "time"

// maxIdleBacklog is the most by which traffic of the last class delays a live packet.
const maxIdleBacklog = 2 * time.Millisecond

// HasIdleUplink reports whether no live media waits for the path to a neighbor, which isLocal if it is in this attendee's site.
func (mesh *Mesh) HasIdleUplink(isLocal bool) bool {
	uplink := &mesh.uplink
	return uplink.limit >= 0 && mesh.upload.queuedCount == 0 && !uplink.prober.IsRunning() && uplink.limitPacer.GetBacklog(mesh.now) < maxIdleBacklog &&
		uplink.pacers[uplink.selectPath(&Consumer{isLocal: isLocal})].GetBacklog(mesh.now) < maxIdleBacklog
}

// ChargeUplink counts the packets that have just been sent to such a neighbor.
func (mesh *Mesh) ChargeUplink(isLocal bool) { mesh.uplink.chargeConsumer(&Consumer{isLocal: isLocal}) }

// GetRegionTime returns the current region time and the ID of its clock, which is 0 before the first clock sample.
func (mesh *Mesh) GetRegionTime() (regionTime time.Duration, clockID uint16) {
	return time.Duration(mesh.regionNow), mesh.region.ID
}
