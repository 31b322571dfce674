package egress

import "time"

const (
	// The priorities from JoinPriority on also leave audioReserveDuration of the planned audio, up to maxAudioReserveShare of the
	// pool's depth. That pays for a second speaker, and for what TCP has debited afterwards.
	audioReserveDuration = 200 * time.Millisecond
	maxAudioReserveShare = 0.15
	// CellUsage.PlanReserveBytes count up to maxPlanReserveShare of the highest headroom.
	maxPlanReserveShare = 0.5
)

// Priority orders the uses of the budget, from the highest.
type Priority uint8

// The priorities.
const (
	// EssentialPriority covers the audio that the mesh passes on, and the answers that show an attendee that
	// its server is alive. The plan bounds the first and the floor pays for the second, so no flood can displace them.
	EssentialPriority Priority = iota
	// ControlPriority covers other packets without media, and the picture that the mesh passes on.
	ControlPriority
	// SeedPriority is other video for a seed whose subtree earns more than the seed costs. Audio alone earns too little
	// to pay for the members that no peer supplies, so their audio depends on these seeds.
	SeedPriority
	// PlannedPriority is the audio of such a member.
	PlannedPriority
	// AudioRescuePriority is audio outside the plan.
	AudioRescuePriority
	// AdmissionPriority is the directives, signals and measurements that add members to the mesh, and then handshakes.
	AdmissionPriority
	// SubtreeRepairPriority is a chunk without which a large subtree loses its video, and the budget what that video earns.
	SubtreeRepairPriority
	// JoinPriority is the replies that a join needs, and video for any other seed.
	JoinPriority
	// RepairPriority is a lease that feeds descendants, or one of the few chunks that an attendee lacks. Either keeps many
	// times its size decodable.
	RepairPriority
	// PicturePriority is the active speaker's thumbnail, the last picture of an attendee.
	PicturePriority
	// LeafPriority is other video for one attendee.
	LeafPriority
	// ExcessPriority is whatever a flood or a failover can request without bound.
	ExcessPriority
	priorityCount
)

// reserveShares is the share of the pool's depth that each priority leaves to the higher ones. The gap below
// AudioRescuePriority pays for them from one income to the next.
var reserveShares = [priorityCount]float64{0, 0.03, 0.06, 0.16, 0.18, 0.22, 0.24, 0.28, 0.3, 0.42, 0.55, 0.75}

// reserves is what the lower priorities leave of a pool's headroom.
type reserves struct {
	// depthBytes is what reserveShares divides, if the pool is as deep.
	depthBytes float64
	// audioRate is a CellUsage.AudioRate, and seedBytes the sum of the server's CellUsage.SeedReserveBytes.
	audioRate, seedBytes float64
	// planBytes is the sum of the server's CellUsage.PlanReserveBytes.
	planBytes float64
}

// getSpareBytes returns what room permits at priority. It is negative if the reserve of priority is not full.
func (held *reserves) getSpareBytes(room *headroom, priority Priority) float64 {
	spareBytes, depthBytes := room.pacedBytes, min(room.depthBytes, held.depthBytes)
	switch {
	case priority <= PlannedPriority:
		spareBytes = room.capBytes
	case priority == AudioRescuePriority:
		// A refusal of audio also stops the leases of the seeds, so pacing refuses none while the cap leaves the whole depth.
		spareBytes = max(spareBytes, room.capBytes-depthBytes)
	case priority == AdmissionPriority:
		// The sooner a window's floor admits members, the sooner their delivery replaces it.
		spareBytes = max(spareBytes, room.capBytes-depthBytes)
	case priority == ExcessPriority:
		depthBytes = room.depthBytes
	}
	if priority > SeedPriority {
		spareBytes = min(spareBytes, room.capBytes-held.seedBytes)
	}
	if priority >= JoinPriority || priority == AdmissionPriority {
		spareBytes -= min(audioReserveDuration.Seconds()*held.audioRate, maxAudioReserveShare*room.depthBytes)
	}
	if priority > EssentialPriority {
		spareBytes = min(spareBytes, room.capBytes-room.essentialBytes)
	}
	if priority == SeedPriority || priority > AudioRescuePriority {
		spareBytes = min(spareBytes, room.capBytes-room.audioBytes)
	}
	spareBytes -= reserveShares[priority] * depthBytes
	if priority > PlannedPriority && held.planBytes > 0 {
		spareBytes = min(spareBytes, room.capBytes-min(held.planBytes, maxPlanReserveShare*room.newestBytes)-reserveShares[priority]*min(depthBytes, held.planBytes))
	}
	return spareBytes
}
