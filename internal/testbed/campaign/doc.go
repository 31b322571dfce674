// Package campaign simulates small meetings under random faults. A seed determines a Trial, so every
// failure can be replayed.
//
// A trial has 16 s of faults, 10 s for recovery, and 6 s in which audio, video and saving must work
// again. The promises are checked throughout. At the end all servers lose power and one of each region
// stays down, so the recording is judged by what the others have synced.
//
// # Trials
//
// A seed draws a meeting of 1 to 3 regions, each with 2 to 4 servers and 3 to 40 attendees, 2 to 4 speakers, and up to
// 12 faults that last from 30 ms to 13 s. Half of the faults follow another one's start or end within 500 ms. An
// attendee's fault also hits a third of its region. In one meeting in ten, most of a region is behind proxies, so that
// the cap binds. In three meetings of five, the cells settings make each region split into one group for each server.
// In a third of those, most of a region leaves for long enough that its groups merge, and unless the cap binds, each
// server has two cells.
//
//   - All: Crash, pause, isolation, loss of one direction, loss of one direction to one peer, reordering, duplication,
//     MTU 1,280, wall clock stepped by an hour.
//   - Servers and speakers: Power loss with a kept, old or empty disk; slow disk; full disk; a flipped bit, zeroed
//     sectors or a deleted file.
//   - Servers: Partition of the region in one or both directions; cut links between some servers; wall clocks wrong by
//     25 s; power loss, pause or full disk on all of a region's servers; restart of all servers in any order.
//   - Regions: From seed 4,000,000 on, in half the trials: an early end, backups at any time, and restores of a region
//     from them. From 5,000,000 on, also pages, a stall or restart of all servers, and a mass reload. From 6,000,000 on,
//     also firewalled offices, the loss of all servers but one, the loss of one or both directions between a region's
//     participants and its servers, outages of single attendees, and fallback regions. Three in four of the trials with
//     a fallback region start their faults after 24 s, and all times below are that much later.
//     From 12,000,000 on, also repeated stalls of a server or of attendees, UDP policers, and in one trial of 100 an office of
//     100 to 1,500 on Wi-Fi. From 20,000,000 on, also 1 to 3 interpreters, who meet a speaker's faults and commands, and attendees
//     who change their language.
//   - Speakers and attendees: Congested link, new address.
//   - Speakers: A second program with the same token. From seed 1,000,000 on, also still screens, and speakers who
//     start talking together.
//   - Attendees: Goodbye and return, TCP reader that stops, corrupting, withholding, greedy requests, false delivery
//     reports.
//
// In three trials of four, a producer also gives commands at any server: stage, backstage, mute, unmute, remove, end
// and delete. A third of those meetings start waiting and go live later. Half of the commands meet a fault that is
// drawn for them, such as a cut, a restart of all servers or the loss of the speaker's network. In nine trials of ten,
// only one server of each region loses or damages its disk.
//
// The faults end by 16 s. The producer then waits until no command is pending, repeats an end or a removal that was
// refused or lost, and puts the other speakers on air again. Nothing is owed of an ended meeting or a removed speaker.
// A trial passes if it has no violation and no panic, and if from 26 s to 32 s:
//
//   - liveness_audio, liveness_picture: Every attendee has 95% of its audio and 50% of its picture on time.
//   - liveness_main, liveness_thumbnails: Every region where the cap does not bind has 60% on time.
//   - liveness_saving: saved_share is 99.9% in every region.
//   - liveness_backlog: Every speaker whose program never stopped has saved all its chunks, unless it was removed.
//   - liveness_resend: A program that starts after a crash saves every chunk that an intact spool had for half a second,
//     unless the speaker was removed, was paused or had a slow or full disk, or the recording was deleted.
//   - liveness_commands: By 24 s, every command is complete or lost on all servers, and the speakers are on air again.
//
// An attendee whose video has failed stays at a lower quality for 20 s or more, on purpose. So if only main video or
// thumbnails are below their limit, the same trial runs on to 61 s, and every row must hold from there. The command
// names the trials that needed that, and fails if they are more than one in 500, plus one.
//
// These limits show that nothing is stuck. They are low because the links still lose packets, and one lost frame can
// cost the 2 s until the next key frame. Finally all servers lose power and one of each region stays down. The
// recording and the playable files are checked on what the others had synced.
package campaign
