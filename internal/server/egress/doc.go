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
// A server that awaits credit also borrows floor that its siblings have debited like egress.
//
// A Pool is one server's account, and each cell draws short grants from it through a Budget. A Ledger turns a cell's
// delivery reports into credible delivery. A MeetingBudget limits the cells further where the regions' floors would
// together exceed the cap of a large meeting. A Share bounds what one attendee may draw.
//
// The duties of a server: its ingest machine calls Pool.DistributeIncome once in every SlotDuration and passes the result
// to Pool.HandleTransfer of the siblings, and each cell calls Budget.ReportUsage as often. docs/reference/promises.md states the cap.
package egress
