// Package allocator decides which copies of the media a cell sends. It has no state.
//
// In each tick the cell measures its Conditions, and the tracker lists every Copy that the server supplies. EstimateCapacity
// derives the budgets, and Allocate pays the copies in the order of their Rank:
//
//   - A copy that the budget cannot pay before more credit arrives is paused. Its subtree stays.
//   - A copy that the budget could not pay even with the credit of the whole plan is evicted. Its receiver gets a peer or a lower level.
//   - Allocation.GetRoom admits new copies, which displace those of a later Rank.
//
// The start of the media, a pause of the server, a failover and a restart differ only in their Conditions.
package allocator
