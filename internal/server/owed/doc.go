// Package owed computes what attendees were owed in each second of capture time, and compares it with what they
// report as played. The console, the reports and the metrics show the result.
//
// Owed are all published media, and four kinds that this server never published:
//
//   - Audio chunks that are missing between two chunks of a talking speaker who stayed on air.
//   - Main video that is missing between two frames of an active speaker who stayed on air.
//   - Main video while the active speaker's thumbnail or presence arrives without it, or all media arrives too late.
//   - Audio and picture while no voice is heard and an audible speaker's region is unreachable, and in
//     seconds in which this server was down.
//
// Nothing is owed from a muted or silent speaker. Audio is counted in chunks. The picture is counted in time,
// because main video and thumbnails have different frame rates.
//
// The owner's duties:
//
//  1. Call AddBatch with each batch, and SetSources with each change.
//  2. Keep one Cursor for each attendee, and call CountReception with each of its reports.
package owed
