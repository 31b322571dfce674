// Package egress holds a region's egress under the cap, by conservation.
//
// Each server mints two kinds of income in every slot: its equal part of the region's floor, and credit, which is
// the cap's share of the delivery that its attendees report. It keeps a part and transfers the rest to its siblings.
// A transfer is debited before it is sent and counts at most once, so a fault can only destroy income. In every
// window a server sends at most
//
//	Fi + Ri * max(0, 1 - F/R)
//
// where Fi and Ri are the floor and the credit that it has received for the window, F is the region's floor, and R is
// the part of the region's credit that it knows of. The Fi add up to at most F and the Ri to at most the
// region's credit, which is at least R. So the servers together send at most the greater of the floor and the credit. A
// restarted server is one more term of that sum, with no income from before its start.
//
// A fallback region has a second account for the same attendees. While both have some, they divide the floor; see FloorDivision.
//
// The credit for a share that an operator has added to the cap counts beside the floor, even while R is under F.
//
// A server that awaits credit also borrows floor that its siblings have debited like egress.
//
// A Pool is one server's account, and each cell draws short grants from it through a Budget. A Ledger turns a cell's
// delivery reports into credible delivery. A MeetingBudget limits the cells further where the regions' floors would
// together exceed the cap of a large meeting. A Share bounds what one attendee may draw.
//
// The duties of a server: its ingest machine calls Pool.DistributeIncome once in every SlotDuration and passes the result
// to Pool.HandleTransfer of the siblings, and each cell calls Budget.ReportUsage as often. docs/reference/promises.md states the cap.
//
// # Stopped and starting servers
//
//   - The part of the floor that belongs to a stopped or unreachable server stays unused, because it may be sending
//     behind a partition.
//   - While a region's credit is over nine times its floor, a server without a group keeps the part of its floor that counts
//     in advance, for the members of a sibling that fails.
//   - A server that starts may use only 40% of its part of the floor for 4 s, because its predecessor may have spent
//     the rest in advance. It gets the floor of its downtime if the file active-until in its data directory and three
//     returning attendees both show that.
//   - Servers can sustain 75% to 90% of the limit. With 70 to 120 attendees and only two copies for seeds it is about
//     70%, because a window's credit counts only once it has passed the floor of the whole window.
//
// # The whole meeting
//
// At a low media rate, the regions' floors together exceed 25% of a large meeting's delivery. So all servers exchange
// their attendee counts, egress and reported delivery, and keep one balance: 23% of delivery less egress. From a count
// of 900, each region may send 23% of its own delivery and an equal part of that balance. The limit spares control
// messages, the mesh's audio and the video of seeds that feed six or more. It refuses the rest in the usual order, down
// to the audio of attendees whom only servers can feed.
//
//   - Before the count reaches 900, or while nothing is published: Only the regions' windows apply. That egress is not
//     made up for, beyond the 2 points of margin.
//   - Media starts, or many join at once: Egress precedes delivery, so the regions may use their floors. While most of
//     a large cell waits for admission, it refuses what does not raise delivery.
//   - A region has relied on its floor for 4 s: A server gets none of the balance if peers supply at least 100 and a
//     third of its attendees.
//   - The audience falls under 900 again: The limit stays once the count has lasted 5 s. Servers may then also spend
//     what they have stayed under it since, so the cap covers the meeting and not its last part alone.
//   - A partition: Each side holds the cap on its own delivery, and remembers the other sides' counts.
//   - A restart: The server learns the state from any other. A region whose servers all restart in a partition counts
//     only its own attendees.
//   - What the limit spares exceeds 25% alone: It cannot hold. This is the case with nearly everybody on TCP, whose
//     audio costs 1.5 times its payload.
//
// # Connections
//
// A TCP and TLS handshake is sent before the server can know the client, so it is charged afterwards: 1,700 bytes plus
// the certificate chain. An agent without delivery dials TCP at most four times, and then once in 8 s. Agents that have
// lost all servers spread those dials over time. A server answers attendees' TLS handshakes in order as its budget
// permits, those from the address of a silent attendee first, and closes a connection that has waited for 15 s. A waiting connection raises no budget. Health checks,
// speakers, reverse proxies and connections that offer HTTP/2 never wait. Those connections, pages and other HTTP
// responses are not charged, except for the admission checks of attendees.
//
// TCP also sends acknowledgments and retransmissions on its own. A cell reads their bytes from the Linux kernel every
// 100 ms and debits them, and a window also counts what was queued at its start. Siblings leave unused what a server
// has overdrawn. A connection that retransmits gets no video outside the plan, and is closed while the budget is
// overdrawn. Attendees on TCP send less while the income is small. Behind a reverse proxy, the server sees only the
// connection to that proxy.
package egress
