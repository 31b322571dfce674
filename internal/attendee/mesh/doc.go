// Package mesh is an attendee's exchange of media with its neighbors and its server.
//
// Links are directed. A Supplier is a neighbor or server that this attendee pulls from; it dials its
// neighbor suppliers. A Consumer is a neighbor that pulls from this attendee, with a ticket from the
// tracker. A chunk is obtained, in the order of preference, by:
//
//  1. a standing request for its stripe, and a Nack if the packet is lost;
//  2. a request to a neighbor that has shown that it holds the chunk, by a later chunk or by its availability map;
//  3. a lease of the stripe from the server, if the supplier stalls;
//  4. a rescue from the server, when its time left nears the server round trip.
//
// On a narrow downlink the owner calls LimitDownlink, which bounds the stripes, their pace and the repairs.
//
// Nothing is stored or forwarded before it matches a signed manifest.
//
// Mesh delegates to components with their own state:
//
//   - suppliers: stripeTable records each stripe's source, supplierSet sends the standing requests, and
//     stripeSupervisor decides on leases and faults;
//   - repair: chunkRepairer and manifestRepairer request what is missing, and mediaReceiver verifies what arrives;
//   - upload: consumerSet grants stripes, uploader queues and sends, and uplinkState holds the rates.
//
// The owner brackets every event with BeginEvent and FinishEvent, passes in the sessions' events and the
// tracker's directives, calls SetClock before media can be accepted, calls Tick about every 20 ms, and
// calls FinishEvent again at GetNextDeadline.
package mesh
