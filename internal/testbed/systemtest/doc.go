// Package systemtest tests the meshrelay program as operators run it: as separate processes that have
// only their files, flags and signals, also behind real NATs in network namespaces. It has no other code.
//
// These arguments of go test select the checks under faults:
//
//   - -run EventIsStored -event.seed N: Audio, commands and text against the export, backups, the replay and a restore, on real servers
//     that are killed, paused and emptied. As root, a second meeting has partitions and power losses, and closes a poll during each.
//   - -run NumberedFrames -studio.seed N -studio.seeds 10: That no off-air frame by RTMP or SRT is played or exported, and each on-air one
//     is exported or named, through backlogs, late tracks and clock steps, with each ffmpeg on PATH. ./internal/server/ingest simulates the
//     same for WHIP and the agent's page.
//   - -run OffAirRequests: That a mute, a move, and the removal of a caption, question, poll, guest or replay win against a partition and a
//     paused server. Needs root.
package systemtest
