# n-case1: an agent stays on UDP that carries only small datagrams

Such a path is below the documented MTU of 1,280, and `doctor` names it.

**Found by** a tester (a model), in a rehearsal.

**Symptom.** With inbound UDP limited to 200 or 300 bytes, agents play none or a third of the audio, and most never move to TCP.

**Cause.** The move needs a capacity under 80% of the audio's cost. That cost is measured from the manifests that arrive, so it falls with them.
An outbound limit under 252 bytes passes probes but no handshake, and an agent with a probe reply does not dial TCP.

**Attempt.** An attendee with a lossy path from its primary, and without any datagram of 464 bytes so far, sent ten padded probes a second.
Twenty without a reply counted as starvation. The simulated audio at an MTU of 320 rose from 81% to at least 99.5%. Four real agents on one LAN played:

| Limit | 200 bytes | 300 bytes |
| --- | --- | --- |
| On all inbound UDP, as in the tester's steps | 100% each | 100%, 33%, 32%, 30% |
| On UDP from outside the LAN | 100%, 0%, 100%, 63% | 27% each |

In the first row all moved to TCP, but at 300 bytes three were then fed by peers over UDP. In the second most stayed on UDP, probably because a neighbor's
large datagram ended the check. Ignoring the LAN's datagrams would make every member of a congested office probe. A server limits its replies to one
network, so that office could move to TCP. The attempt was not kept.

**Fix.** An agent with a lossy path from its primary, or without a handshake for 3 s, sends one probe of 464 bytes. Any large datagram from a server ends the check.
Otherwise each further round adds eight small probes, whose replies have more bytes than the large one. A limit on bytes that passes all eight had room for it,
so neither a congested office nor a server's limit counts. Four such rounds move the agent to TCP. It then pads its handshakes with neighbors, who pad their answers.

| Rejected | Why |
| --- | --- |
| Pad every probe or handshake with a server | 430 more bytes for each of 2,200 joins a second are half of the floor. Not built. |
| Pad every handshake between agents | A restart of all servers opened 160 links where its test allows 75, and an office's failover stalled. The cause was not traced. |

**Tests.** `TestAttendeeLeavesUDPThatCarriesOnlySmallDatagrams`, `TestAttendeeLeavesUDPThatCarriesProbesButNoHandshake` and `TestOnlyASizeLimitEndsUDP`. The four real agents were not run again.

**Rerun (Z7).** The four real agents played 99.6% to 100% from 25 s on, all on TCP, in each cell of the table above.
A first rerun gave 0% to 39% for most. Its harness was wrong: a veth pair passes a segmented send as one packet, so the filter dropped the padded probe together with the first small one,
and 7 of 8 replies never complete a round. `gso_max_segs 1` on the interfaces ends that. The table's figures may have the same error. A wider suspicion of the path was tried before that was found, and removed.
