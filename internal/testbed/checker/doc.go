// Package checker judges a run: it counts violations of the promises and computes the figures. It
// uses the testbed's clock, the bytes at the emulated links and the payloads at the players, and
// never a counter of the relay. docs/testing/testbed.md has the definitions.
//
// Every time is a time.Duration on the testbed's clock, where 0 is the start of the warmup. The
// driver's duties, in order:
//
//  1. Call NewMeeting. A Meeting is immutable, and equal in every process of a run.
//  2. Call Meeting.NewShard once for each goroutine that drives nodes. A Shard and its attendees and
//     speakers are used by one goroutine at a time, and share nothing mutable with other shards.
//  3. Report packets, faults and playout until Meeting.GetEndTime.
//  4. Pass the exported recording to Shard.NoteRecordedChunk of any shard, its playable files to
//     Shard.NoteExport, and the producer's record to Shard.NoteCommands.
//  5. Call Shard.Finish, combine the summaries in any order with Summary.Merge, and call
//     Meeting.Evaluate, which settles what needs the speakers' logs.
package checker
