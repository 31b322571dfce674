# n-outage10: media passed through the fallback region after a command at a cut-off server

**Found by** the campaign, in seeds 9501165, 9501342 and 9501255. They had three causes, and reading them showed a fourth.

## The backup did not inherit the uninformed servers

**Symptom.** In 9501165 three frames were played 8 s after the end, as an attendee moved from the only running server to one whose pause had ended.

**Cause.** The set of servers that lack a command belonged to the session. After a promotion it was empty until the new primary's first `Status`, and a neighbor's manifests from the fallback region passed.

**Fix.** The set belongs to the connection (`signerFilter`), and only a primary replaces it. **Test.** `TestEndAtACutOffServerStopsMediaWhileItsSiblingsArePaused`.

## The speaker ignored a feedback that acknowledged nothing new

**Cause.** A server sends a feedback as soon as it has a command. A speaker whose own packets do not reach that server dropped it as outdated, and went on airing through its other servers.

**Fix.** Such a feedback counts if it has an unknown restriction, and for nothing else. **Test.** `TestSpeakerObeysAServerThatDoesNotReceiveItsPackets`.

## The checker took two kinds of packet for a notice that the speaker never got

- In 9501342 the publishing program hears no server of its own region, and uses the cut-off fallback region. The feedback with the move went to a second, superseded program on another host.
  No path led to the first, and the promise permits that. A feedback now does not count for the epoch that it names as later than its receiver's.
- In 9501255 the feedback arrived on a session that the speaker had replaced 18 ms before, and could not be decrypted. It obeyed the next one, 10 ms later.
  A feedback now does not count if it acknowledges a counter above all that the speaker has sent to that server since its newest session began.
  The first version compared with the last packet, and a tester (a model) showed that a second program's packets then hid delivered notices for up to 28 ms.

`TestOffAirFrameIsJudgedByTheServersThatServeEachParticipant` has both, and still reports the leak after a notice that did reach the speaker.

**Cost.** None in speed, format or protocol. The checker's summary has version 8.
