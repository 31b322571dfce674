// Package cell is the part of a server that faces attendees: one shard with its own UDP port, tracker
// and egress budget.
//
// A client is an attendee with a session. It is a standby client, which may be rescued, until it joins;
// then it is a member, which the tracker gives suppliers. Every byte to a client is paid from the budget.
//
// A Cell only dispatches. A memberRegistry owns the memberships, a feeder the standing requests, a rescuer what is sent outside
// the plan, a viewerSet the direct viewers, a loadPlanner the limits of the plan, and an egressGate the payment for each packet.
// An allocationLoop runs package allocator in each tick, and a chunkScheduler applies the result to each chunk.
//
// The owner drives the Cell as a node.Machine, and passes in the region clock, the control state, each
// manifest batch and the other cells' summaries. The cell admits nobody before it has the first two.
package cell
