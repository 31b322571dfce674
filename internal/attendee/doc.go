// Package attendee composes the attendee role: it finds its cell, keeps a warm backup server, follows
// the tracker's directives, reports delivery, and plays what the mesh receives.
//
// Its states:
//
//	Connecting -> Joined -> Left
//	     ^----------'  (both servers lost, a new network, or a long suspend)
//	any -> Refused     (a server rejects the token, or a producer removes the attendee)
//
// The owner drives the Attendee as a node.Machine, and after Leave until HasLeft.
package attendee
