// Package session provides encrypted, mutually authenticated datagram sessions: a Noise IK handshake,
// replay protection, address validation, hole punching and address probes. It performs no I/O and
// retransmits only its own handshake packets. docs/design/sessions.md specifies the packet formats.
//
// A Session has these states:
//
//	initiator: dialing   -> established (on the response)      -> closed
//	responder: half-open -> established (on key confirmation)  -> closed
//
// The caller's duties:
//
//  1. Pass every packet of the machine to Table.HandlePacket, and include Table.GetNextDeadline and
//     Table.HandleTimeout in the machine's timers.
//  2. Change no state in Handler.AcceptSession. An initiation can be a replay, and a half-open
//     session expires without a callback. Register a peer in Handler.HandleEstablished.
//  3. Detect idle sessions and call Table.Close. The table sends no keepalive and no close message.
//  4. Choose between the two sessions that result if both sides dial at once.
//
// A Handler may call any method of the table except HandlePacket and HandleTimeout.
package session
