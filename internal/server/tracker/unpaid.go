package tracker

import "example.com/meshrelay/internal/protocol/media/stripe"

func (server *serverPlan) isExpendable(member *Member, index int) bool {
	own := &member.nodes[index]
	return own.tree.class == stripe.FullLevel && member.EstimateWeight(index) < EarningWeight && !server.isEarningSeed(own)
}

func (server *serverPlan) noteUnpaidChunk(member *Member, stripes stripe.Mask) {
	for index := range (stripes & member.GetServerStripes()).IterateIndices() {
		if server.isExpendable(member, index) {
			server.topology.orphanNode(&member.nodes[index])
		}
	}
}
