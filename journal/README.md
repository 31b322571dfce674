# Journal

Each file of `decisions/` gives one problem, the options that were tried with their numbers, and the choice. [bugs/](bugs) has one file for each bug, named after its ID.
`measurements/` has the figures of earlier commits.

- [Offices whose pages have different public addresses](decisions/address-blocks.md)
- [Admission by plan](decisions/admission-by-plan.md)
- [Admitting a join burst](decisions/admission.md)
- [A speaker says when it sheds](decisions/announced-shedding.md)
- [When an attendee asks its server](decisions/asking-servers.md)
- [Those who play keep their audio while thousands who cannot share join](decisions/audio-before-newcomers.md)
- [Audio from any neighbor](decisions/audio-leases.md)
- [Narrow and missing links between regions](decisions/backbone-congestion.md)
- [Backbone: parity, resends and failover](decisions/backbone-parity.md)
- [The baseline: one request per chunk](decisions/baseline.md)
- [A meeting's branding is a second text log](decisions/branding.md)
- [The mesh beside a busy server](decisions/busy-server.md)
- [The fault campaign](decisions/campaign.md)
- [Who assigns attendees to cells](decisions/cell-assignment.md)
- [A cell stays within its processor](decisions/cell-processor.md)
- [A late cell does not stay late](decisions/late-cell.md)
- [The checker](decisions/checker.md)
- [Judging a change to the mesh](decisions/comparison-sets.md)
- [Counting what was owed in the console](decisions/console-figures.md)
- [The console's figures, and the rehearsal](decisions/console-reports-rehearsal.md)
- [Control traffic that fits the floor](decisions/control-allowance.md)
- [One report in four](decisions/sampled-reports.md)
- [Seeds and relays by delay](decisions/seed-selection.md)
- [The waiting room, and the start after Go live](decisions/waiting-room.md)
- [One selector of servers, and a region that is only busy](decisions/server-selector.md)
- [The control log](decisions/control-log.md)
- [Links to pages](decisions/data-channels.md)
- [Showing each defence at work](decisions/defences.md)
- [A design audit](decisions/design-audit.md)
- [The egress cap by conservation](decisions/egress-conservation.md)
- [Holding the cap in every window](decisions/egress-window.md)
- [Ordinary encoders and players](decisions/encoders.md)
- [Captions, questions and polls](decisions/event-text.md)
- [Moderators, and questions for speakers](decisions/moderators.md)
- [Automatic captions](decisions/automatic-captions.md)
- [Interpreters](decisions/interpreters.md)
- [Rewind through the mesh](decisions/rewind.md)
- [A lost region](decisions/fallback-region.md)
- [Offices without outside UDP](decisions/firewalled-offices.md)
- [Small regions: lending the floor between cells](decisions/floor-lending.md)
- [The green room, the monitor and cues](decisions/green-room-and-monitor.md)
- [How fast a region grows from its floor](decisions/growth-after-an-outage.md)
- [Connections, addresses and clocks at the HTTP and socket layer](decisions/http-limits.md)
- [An independent check of the promises](decisions/independent-check.md)
- [Key frames that the mesh cannot pass on in time](decisions/key-frames.md)
- [New server keys wait for the meeting's end](decisions/key-replacement.md)
- [Certificates by ACME, for a name that leads to any server](decisions/acme.md)
- [What a page costs its laptop and its server](decisions/page-cost.md)
- [A page pays for wake-ups](decisions/page-wake-ups.md)
- [The page's part of rewinding](decisions/rewind-page.md)
- [Mixing the MP4's sound in parallel](decisions/parallel-mix.md)
- [Newcomers to a lost region, and a region scattered over cells](decisions/lost-region-newcomers.md)
- [Agreeing on the layout](decisions/layout.md)
- [A link that expires during its meeting](decisions/link-expiry.md)
- [A link that opens while its server is down](decisions/link-worker.md)
- [A publisher is live unless it declares a file](decisions/live-or-file.md)
- [A subnet is a hint](decisions/measured-sites.md)
- [The cap of the whole meeting](decisions/meeting-cap.md)
- [A meeting of real pages](decisions/meeting-of-pages.md)
- [Meetings without restarts](decisions/meetings.md)
- [The mesh outlives its servers](decisions/mesh-outlives-servers.md)
- [Parity in the mesh, or repair alone](decisions/mesh-parity.md)
- [A middle quality, and a thumbnail of the screen](decisions/middle-quality.md)
- [Where pages missed main video](decisions/missed-frames.md)
- [Models of stalls and of virtual machines](decisions/models-of-stalls.md)
- [Failover, failback and the return of a region](decisions/moves-between-cells.md)
- [Narrow downlinks](decisions/narrow-downlinks.md)
- [The office relay, and one entry for a LAN](decisions/office-relay.md)
- [What was on air](decisions/on-air-rule.md)
- [What the person on call sees](decisions/on-call.md)
- [One player for the page's core and the agent](decisions/one-player.md)
- [Outages: the budget when attendees move between cells](decisions/outages.md)
- [A page stores a request before it sends it](decisions/outbox.md)
- [The simulator's model of a page](decisions/page-model.md)
- [Playback in the page](decisions/page-playback.md)
- [Pages at scale](decisions/pages-at-scale.md)
- [Finding the rate of a path](decisions/path-estimator.md)
- [The budget pays first for what earns](decisions/paying-for-what-earns.md)
- [Subjects, lists of people and verified addresses](decisions/people-lists.md)
- [The bit rate that the mesh is planned for](decisions/planned-bitrate.md)
- [Playing a file](decisions/playing-a-file.md)
- [Networks that police UDP](decisions/policed-udp.md)
- [Policers below the rate of video](decisions/policers-below-video-rate.md)
- [Frames, room displays and calendar files](decisions/portals-and-rooms.md)
- [An encoder that directly follows another gets its own epoch](decisions/publisher-epochs.md)
- [Pulling ahead, and who decides the topology](decisions/pull-ahead.md)
- [What a raised cap counts on](decisions/raising-the-cap.md)
- [Proxies, sleep, two IP families and Local Network Access](decisions/real-networks.md)
- [Closing records](decisions/closing-records.md)
- [Dating an encoder's frames at the export](decisions/dating-at-the-export.md)
- [Deleting a recording](decisions/recording-deletion.md)
- [Exporting the programme](decisions/recording-export.md)
- [Checking stored data, and refilling a disk](decisions/recording-integrity.md)
- [Saving chunks: acknowledgments, replication and resends](decisions/recording-replication.md)
- [The seal](decisions/recording-seal.md)
- [Rebroadcast](decisions/rebroadcast.md)
- [Recovering from storms, large frames and outages](decisions/recovery.md)
- [Replay](decisions/replay.md)
- [Who watched a replay](decisions/replay-viewers.md)
- [The floor starts only the first cells](decisions/restart-of-many-cells.md)
- [What a server costs, and against what](decisions/server-cost.md)
- [What a connection costs a server](decisions/connection-cost.md)
- [Adding and retiring servers](decisions/server-membership.md)
- [Parking a deployment between meetings](decisions/parking.md)
- [Media first on a server without spare processor time](decisions/server-overload.md)
- [Sessions](decisions/sessions.md)
- [Shared screens](decisions/shared-screens.md)
- [The simulator's engine](decisions/simulator-engine.md)
- [A site's link and the path estimator](decisions/site-line.md)
- [One shallow mesh for the pages and agents of a site](decisions/sites-of-pages.md)
- [The picture on uplinks of 1 Mbit/s](decisions/slow-uplinks.md)
- [The testbed on real sockets](decisions/socket-testbed.md)
- [A stall is not congestion](decisions/stalls-and-congestion.md)
- [The trees of a large LAN](decisions/large-lan-trees.md)
- [Good sessions in the producer's report](decisions/good-sessions-in-the-report.md)
- [What makes a run on sockets valid](decisions/testbed-lag.md)
- [The sockets driver](decisions/sockets-driver.md)
- [Speaker IDs](decisions/speaker-ids.md)
- [The speaker's core runs in the page](decisions/speaker-in-the-page.md)
- [Off stays off on the speaker page](decisions/speaker-page-controls.md)
- [The speaker's uplink](decisions/speaker-uplink.md)
- [One allocator for a cell's egress](decisions/allocator.md)
- [An audit against the specifications](decisions/specification-audit.md)
- [A group splits only after a burst of pages](decisions/split-after-a-burst.md)
- [A server that stalls withdraws](decisions/stalling-server.md)
- [RTMP and SRT input](decisions/studio-encoders.md)
- [When most relays fail at once](decisions/supply-loss.md)
- [TCP: which algorithm, and how to model it](decisions/tcp-model.md)
- [What TCP sends on its own](decisions/tcp-overhead.md)
- [A throttled region of pages](decisions/throttled-region.md)
- [The server puts one language into the page](decisions/translated-pages.md)
- [An uplink that collapses](decisions/uplink-collapse.md)
- [The WebRTC gateway](decisions/webrtc-gateway.md)
- [Random workloads](decisions/workloads.md)

## Measurements

- [300 Chromium pages on several machines](measurements/300-pages.md)
- [Runs with real browsers, up to release 1afd69d](measurements/browsers.md)
- [The comparison sets on 1b181d26](measurements/comparison-sets-1b181d26.md)
- [The page model compared with Chromium](measurements/page-model.md)
- [A region of pages on real machines](measurements/pages-on-machines.md)
- [Pages for each vCPU](measurements/pages-per-vcpu.md)
- [The climb to 13,000 pages on machines](measurements/climb-on-machines.md)
- [40,000 pages on machines](measurements/full-size-on-machines.md)
- [Where the time goes in the full meeting](measurements/where-the-time-goes.md)
- [New seeds on 11178573, and what the fixes cost](measurements/simulations-11178573.md)
- [New seeds on a97cb558](measurements/simulations-a97cb558.md)
- [The main job on 940fd689](measurements/simulations-940fd689.md)
- [The mesh on the allocator, against 1b181d26](measurements/simulations-ecc548ef.md)
- [Simulated results of 1203d532](measurements/simulations-1203d532.md)
- [Processor and memory cost, up to release 1afd69d](measurements/processor-cost.md)
- [Speed of refill and export, up to release 1afd69d](measurements/recording.md)
- [Runs on real sockets, up to release 1afd69d](measurements/sockets.md)
- [Simulated results of earlier commits](measurements/earlier-simulations.md)
- [The promises, checked against what clients sent and received](measurements/promise-check.md)
- [Each interface at 10 and at 100,000 people](measurements/interfaces.md)
- [A whole event from the manual](measurements/whole-event.md)
