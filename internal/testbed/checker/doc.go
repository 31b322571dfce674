// Package checker judges a run: it counts violations of the promises and computes the figures. It
// uses the testbed's clock, the bytes at the emulated links and the payloads at the players, and
// never a counter of the relay. docs/testing/testbed.md describes the report.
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
//
// # Definitions
//
//   - Owed audio: Every chunk of every talking speaker, captured from 2 s after the attendee's start, whether or not it
//     was admitted. Also that of the selected interpreter, from 1 s after a change of language.
//   - Owed video: From the first key frame after that: the active speaker's main frames, and the thumbnail frames of
//     four other speakers. For overlap + 1 s after a turn starts, either speaker's video counts.
//   - Not owed: Anything to a paused or misbehaving attendee, across a partition or from a killed speaker, until 2 s
//     after that ends. Anything to a removed attendee, or before the scenario's go_live_at. Those downstream of such an
//     attendee are owed everything.
//   - On time: Handed to the player within 540 ms of capture. A video frame must be complete, and every frame since the
//     last key frame must have been handed over. A skip is a miss.
//   - Delivered: Unique payload bytes played on time: audio, one picture of the active speaker and four thumbnails.
//   - Due: The levels are audio, the picture, the thumbnails and main video, and a level's demand is 1.25 times its
//     payload. Each access class is due the highest level that fits its downlink and can be supplied: by 60% of the
//     upload that can reach it, and by servers. Servers have the floor, or 20% of all that the region is due, and pay
//     for lower levels first.
//   - Egress: All wire bytes from servers to attendees, counted when sent: headers, control, lost packets and TCP
//     included.
//
// The promises are checked from the start of the warmup. Figures cover the measured time. A run goes on for 3 s after
// it, so that the last frames can be played and saved.
//
// Where these definitions leave a choice, the checker decides as follows.
//
//   - What is due is computed for each second. A site needs one copy and supplies itself. Homes that the same upload
//     reaches are due a level only if all can have it. The widest uplinks stand for the top uploaders of an event.
//   - If a class is not due even audio for most of the measured time, no design can keep both the audio and the cap.
//     The report's verdict and unserved_classes then say so, and the cap is judged only in the regions' windows.
//   - Time is divided into frame intervals. Each interval owes one main frame and four thumbnail frames.
//   - A frame is not owed if its deadline falls after the start of a leave, a pause, a partition or a kill.
//   - Video counts only if a screen would show it. The checker models the page: one picture and one tile for each
//     thumbnail channel, each with its own decoder, which changes its stream only at a key frame.
//   - The relay picks the thumbnails. Any four speakers other than the active one count. With fewer than five reachable
//     speakers, one fewer than their number is owed.
//   - A thumbnail that a new attendee shows is owed from its first key frame. One that it never shows is owed from 2 s
//     after its start.
//   - While the active speaker is cut off, one picture of any other speaker counts as delivered.
//   - The active speaker's thumbnail counts as delivered only in intervals without a main frame.
//
// The checker handles at most 64 speakers.
//
// # Violations
//
//   - order: Frame or skip that does not advance its stream's (epoch, counter).
//   - wrong_chunk: Played frame or recorded chunk that differs from what the speaker sent under that number, and frame
//     that a speaker sends under a used number. Also an interpreter's frame that is played without being selected, or is in
//     the exported programme.
//   - unreported_gap: Jump in a stream's counters that no skip covers.
//   - late_audio: Audio chunk handed over more than 540 ms after capture.
//   - saved_chunk_lost: Chunk counted as saved without acknowledgments from two servers of its region, or missing from
//     the export.
//   - egress_cap: Window over the cap, in steps of 100 ms, and once for a meeting of 1,000 or more that is over it in
//     total.
//   - rescue_priority: Refusal with a retry hint under 20 ms. In the simulator also: first request of a well-behaved
//     attendee for audio that the server holds and could deliver in time, if the server does not serve it and sends
//     rescued, resent or leased video within 100 ms.
//   - backbone_duplicate: Simulator: chunk that enters a region again unasked, and direction whose parity and resent
//     payload exceed 15% of its first copies plus 100 kbit/s. Sockets: direction whose wire bytes exceed 1.35 times the
//     payload published in its source region plus 200 kbit/s.
//   - cross_region_peer: Packet between an attendee and a host in another region. Servers of its fallback region are
//     exempt from the time when that attendee loses all its own until 30 s after it can reach one again.
//   - audio_stall: Measured second, from the tenth in a row, in which a region plays under 90% of the audio that is
//     owed and due. A second does not count if no server of the region works and has caught up. A restarted server
//     catches up from a sibling that has, or when all its siblings work.
//   - off_air_played: Played frame that its speaker marked as off air, that was captured before going live or coming on
//     stage, or that was captured after every server of the speaker's or the attendee's region had a command that takes
//     it off air. With a fallback region, the attendee's region is that of its primary server, or both for the first 10 s
//     in which that does not answer. The speaker's is where it sent the frame, if it had lost its own region and had not been told of the command.
//   - off_air_exported: Frame in a playable file that its speaker marked, or that was captured while an off-air command
//     was in force. There is no tolerance, and a pending command counts unless every copy of it was lost.
//   - on_air_not_exported: Saved, decodable frame that is in none of its speaker's files, although it was on air. Also
//     such an audio frame if the programme has no audio within 250 ms, and such a key frame if it has no picture within
//     1 s. In a run with commands, also a key frame that the programme lacks although it was the first region's only
//     picture, unless a server there restarted later.
//   - removed_admitted: Attendee that plays anything in a stay that began after its removal was complete, or anything
//     captured 10 s after that. Frame that a speaker captured after its removal was complete, and that a server
//     acknowledged.
//   - command_lost: Command that a region acknowledged and no server knows any more, and complete command that a server
//     lacks while it reports itself as ready or accepts another.
//   - wrong_deletion: Deletion of a live meeting that was not refused, and chunk that was saved before a complete
//     deletion and is still in the export, unless a restore undid the deletion.
//   - wrong_export_status: Complete export that precedes the end, lacks a sealed or saved on-air chunk, or is continued
//     by a resend. Also an export from after the faults that has every saved chunk, withholds nothing and is not
//     complete. Two lost disks of a region, and a resend that a restore undid, excuse only what no seal lists. A lost
//     spool excuses only its own open epochs.
//
// The last six use the producer's record: when a server accepted each command, which earlier commands that server could
// report, and each outcome that any server gave. A refused command is not in the record, so any effect of it is a
// violation. The simulator runs the export's own selection on the simulated disks. Socket runs check only what is
// played.
//
// A frame counts as on air up to 250 ms before an off-air command. It does again from 250 ms after the reversal, once
// the speaker's region has stored and applied that. A frame that the speaker marked also needs 1 s in which the
// speaker's chunks were saved promptly, since the speaker must have learned of the reversal by then. If all servers of
// its region stop while another region lacks the reversal, marked frames count again from 1 s after every region has it
// or all those servers are back. The export may name a frame as withheld only if the speaker had a command, and either
// its program never had 2 s of prompt saving, or it had none from that frame until a server restarted. In those two
// cases the 250 ms are 1 s. The programme's gaps are measured in capture time. If a program never had those 2 s, or all
// servers of a region were down at once and a server's calendar was stepped, they are measured in the files' own time.
// A picture lasts until the next, if that follows within 3 s.
//
// For rescue_priority, a server is known to hold audio once it has sent it to any attendee, and to have a session with
// an attendee for 5 s after its last packet to it, or if it refuses the request. It cannot deliver in time if the
// request finds over 128 kB waiting for the TCP window. Answers and rescues count when the server writes them, not when
// TCP sends them.
//
// # Figures
//
// Shares are fractions of 1. A figure without data is null. Percentiles are nearest ranks of delays rounded up to 1 ms.
//
//   - attendee_count: Peak number present.
//   - egress_share: Egress over delivered.
//   - max_window_egress_share: The worst 5 s of egress over the best 5 s of delivery that end within 2 s of it. total
//     pools the regions.
//   - page_bytes: With browser_share, each page's first download: the compressed page, assets and module. It is not
//     part of egress, and stands at the top level of report.json.
//   - mesh_egress_share: egress_share without the udp_blocked attendees.
//   - audio_on_time, main_on_time, thumbnail_on_time: On time over owed.
//   - interpretation_on_time: The same for only the selected interpreter's audio, which audio_on_time includes.
//   - picture_on_time: Owed main frames for which that frame, or the speaker's latest thumbnail frame, was on time.
//   - main_late, main_undecodable, main_never_played: The missed main frames, by cause. A frame that the picture cannot
//     show counts as undecodable.
//   - quality_changes_per_minute: Changes of the shown picture between main video and a thumbnail stream, for the
//     attendee at p99. A stay counts as at least a minute, or as the measured time if that is shorter.
//   - saved_share: Chunks saved within 2 s of capture, over those captured while their speaker could reach two servers.
//     Frames that a speaker dropped count as not saved.
//   - good_audio_attendee_share: Attendees with at least 99% of their audio on time.
//   - good_session_share: Attendees that had their first audio within 2 s of the first talking after their start, even
//     if that was in the warmup, and 99% of both their audio and their picture on time.
//   - worst_site_good_session_share: The same in the worst site of 20 or more.
//   - collateral_audio_loss: Missed over owed, of the audio whose attendee had no stall of its process or link of 30 ms
//     or more between capture and deadline. Only the scenario's stalls are known, not those of a real machine.
//   - worst_audio_attendee, worst_picture_attendee: The index and on_time share of the worst one.
//   - longest_audio_gap_ms, audio_skip_count: The longest run of missed audio at any attendee, and the number of audio
//     skips.
//   - audio_arrival_p50_ms, audio_arrival_p99_ms, audio_play_p99_ms: From capture to the playout buffer, and to the
//     player.
//   - first_audio_p99_ms, first_video_p99_ms: From the start of an attendee that joins in the measured time to its
//     first sound, and to its first picture of the active speaker. One that gets none counts with its whole stay.
//   - upload_per_delivered: Wire bytes sent by attendees, over delivered.
//   - uplink_queue_p99_ms: Queueing delay of packets in attendees' uplinks.
//   - site_copies: Bytes entering a site over the bytes that one of its attendees receives; mean over sites.
//   - max_server_attendee_share: In a region: the share of its attendees that sent most to its busiest server in the
//     last 5 s.
//   - attendees_per_server_core: Attendee-seconds over the servers' CPU seconds, both in the measured time. Sockets
//     only.
//   - server_cpu_seconds, server_max_rss_bytes: Sum and maximum over the server processes. Sockets only.
//
// A rewind lasts from its jump to the next live frame, and no live media is owed until 2 s after it. Its frames are checked like
// live ones, except for their delay, and are in order between two jumps. A jump that no user asked for, or that lands over 8 s
// too early, is an order violation. It is off_air_played if a frame is rewound to over 10 s after the completion of a command
// that covers its capture time, of a cut, of the off switch or of the end. A rewound frame is delivered only if the attendee has
// played nothing of its kind and time.
//
//   - rewind_on_time: The time in which main video and all audio played, over the time from a rewind's first sound and picture to
//     its end. A rewind that never starts counts whole.
//   - rewind_start_p99_ms: From the request to sound and picture.
//   - rewind_server_share: Wire bytes of rewound media from servers, over the rewound payload that was played, which includes
//     what an attendee had kept itself.
//
// These need decoded messages, so only the simulator has them:
//
//   - egress_by_cause: egress_share split into seeds, rescues, leases, server_fed and control. TCP handshakes,
//     acknowledgments and retransmissions count as control, and tcp is that part of it.
//   - stale_request_share: Per-chunk requests to a neighbor that had left or lacked the chunk. After a refusal, all
//     unanswered requests of that packet count.
//   - max_starving_count: Most attendees that asked for a rescue or began a lease in one second.
//   - merge_p99_ms: From a lease's first chunk to a neighbor's first delivery on that stripe after the lease's last
//     chunk. A lease that no neighbor takes over counts until the attendee leaves. One that the server turns into a
//     planned feed does not count.
//
// recovery_s runs from an event's start, or its end for partition and restart_speaker, to the end of the last bad
// second within 15 s and before the next event. If the last of those seconds is bad, unrecovered is true and the figure
// is a lower bound. A second is bad if, in any region, audio is under 99.9% or main video under 99% of its own mean in
// the 10 s before the event. Below scale 1 the regions are pooled. Seconds are by capture time, but frames in flight
// when an event starts count for its first second, not for its mean or for the previous event.
//
// # Merging shards
//
// Each synthetic payload starts with its speaker, kind and frame index. From those, any worker computes the capture
// time and regenerates the bytes, with no contact to the speaker's worker. Each shard keeps integer sums, which merge
// in any order. Three things wait for the merge, because they need a speaker's log: whether a frame was played under
// the numbers it was sent with, where key frames fell, and what the recording lacks.
package checker
