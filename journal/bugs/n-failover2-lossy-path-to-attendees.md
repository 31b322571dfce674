# n-failover2: attendees stayed on a server whose path to them lost packets

**Found by** a tester (a model) of the live core and access.

**Symptom.** With 40% loss from one server to its attendees only, they lost up to 3 s of audio in 22 s, and much of the main video.

**Cause.** The server's links to the other servers were healthy, so it stayed available. An attendee left only a silent server, and returned after its hold.

**Fix.** An attendee that loses 15% from its primary pings its backup five times a second. After 20 prompt answers without a loss it sets `PrefersBackup`.
If half of those that the server feeds do, its groups move. A first prototype let each attendee move alone, which split sites when their own links lost 15%.
A second required two witnesses, and never moved a site with one seed. With 20% to 60% loss, 1, 3 or 16 simulated attendees now move after 5 to 9 s
(47 of 48 runs; one took 14 s). With equal loss on both paths, 1 of 36 runs moved within 40 s, that of a single attendee. Five real agents lost nothing from 10 s on.

On TCP a packet counts as lost if it is late by over a round trip and 40 ms. Heavy loss causes a failover before the comparison ends, so the attendee keeps the verdict for its return.
At 10% to 40% loss, six simulated attendees on TCP played 97% to 99% of the audio and 55% to 78% of the main video from 25 s on. They now play 100% and 94%.

**Tests.** `TestAttendeesLeaveAServerThatLosesOnlyTheirPackets`, `TestAttendeesOnTCPLeaveAServerThatLosesOnlyTheirPackets` and `TestSiteLeavesAServerThatLosesOnlyItsPackets`. `TestLossOnBothPathsMovesNoGroup` and
`TestAttendeesReturnToAnAvoidedServerIfItsSiblingFails` guard against needless moves and a lost backup.

**Cost.** Relay protocol 5. The server takes no groups for 1 to 16 minutes while a sibling without that verdict is available. Attendees that lie can cause that.
So can attendees on TCP behind narrow links, if they are half of those that it feeds: in 4 of 12 such runs with 1 or 4 attendees, without a loss of audio.

**Direct viewers** have no backup to compare with, so the page tries another available server after five seconds in a row with 10% of the audio lost. Video retransmissions must confirm
that the path lost it. On TCP, concealed audio and 10 ms of video jitter count instead. The page returns if the other server refuses it. The tests are `TestDirectViewerLeavesAServerThatLosesItsPackets`,
`TestDirectViewerOnTCPLeavesAServerThatLosesItsPackets` and `TestDirectViewerReturnsToALossyServerIfTheOtherRefusesIt`. A viewer whose own link is at fault reconnects needlessly, after holds
that double from 1 to 16 minutes. Other WHEP players know only one URL, and stay.
