# O5: a longer log lifted a mute

**Found by** a tester (a model) of the core.

**Symptom.** A speaker had a mute from a cut-off server. Two banners on another server unmuted it until the partition ended. A speaker who returned from the fallback region
before the backbone did lost a mute, a move backstage or the end in the same way.

**Cause.** The speaker followed the longest log. It kept one restriction against a log that lacked it only while a server that it dialed was silent. The feedback's flag
did not say which command it answered for, and named the last restriction in the total order instead of those in effect.

**Fix.** Feedback lists the restrictions in effect, and the status of each that the ping names: lifted or missing. The speaker holds each one that any server reports, until a log that has it lifts it.

- One from a shorter log applies once the longest log has answered that it lacks it. So an outdated server cannot mute a speaker with a command that was lifted.
- The speaker keeps its sessions to the fallback region while only that region has a restriction.
- A pending command can be lost with a disk. It ends when every server answers that it lacks it, or when no responsive server has it and a producer moves the speaker on stage afterwards.

**Cost.** The protocol version is 8. A feedback has 9 more bytes for each restriction. A restriction that only a shorter log has takes one more ping and round trip.

**What remains.** A program that restarts forgets its restrictions, and follows the servers that it reaches (J-7).

**Test.** `TestLongerLogDoesNotLiftARestriction` and `TestReturnFromTheFallbackRegionKeepsARestriction` failed in all 33 subtests before. `TestOutdatedServerDoesNotRestoreALiftedMute` guards the other direction.
