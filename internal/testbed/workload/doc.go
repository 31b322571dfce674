// Package workload draws random meetings, with their audiences, networks, media and faults, and checks that each
// reaches the quality that is due. It reduces a failing one to a small scenario file.
//
// # Ranges
//
// A seed draws a whole scenario, and every tenth seed has over 5,000 attendees.
//
//   - Audience: 30 to 20,000 in one region with 2 to 4 servers, at a turnout from 2%, arriving within 1 to 15 s.
//   - Links: 1 to 6 classes of any NAT, uplinks from 500 kbit/s, narrow downlinks, offices of 3 to 3,000, and up to a
//     quarter without upload.
//   - Media: Main video of 0.6 to 2.5 Mbit/s at 15 to 60 frames/s, and audio frames of 10 to 60 ms.
//   - Pages: None, half, nine in ten or all of the attendees.
//   - Events: Up to three faults or join bursts. In every second workload, all servers also stall or restart, or up to
//     half of the attendees reload.
//   - From seed 1,000,000 on: In a third, most attendees are in offices without outside UDP. Half have a fallback region,
//     and their faults start after 24 s or more. Each loses all servers but one, one direction of some attendees' links, or
//     the link of one attendee for up to 20 s.
//   - From seed 12,000,000 on: In half, laptops, machines or a server stall throughout. In a third, most attendees are on Wi-Fi that
//     stalls, in offices of 50 to 1,500. In a third, up to a fifth are behind a UDP policer.
package workload
