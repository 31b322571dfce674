# S13: the on-air video of a backlog was lost at a move backstage

**Found by** a tester (a model) of the clients.

**Symptom.** An RTMP encoder's network was down for 6 s across Move backstage. 5.5 s of on-air video were missing, at most 3 s of them named.

**Cause.** That of O1. With true dates, 1.6 s were still missing: a server's key frame request had waited through the outage, and the receiver answered it with a repetition after the backlog's first picture.
The repetition was marked backstage, so the export could not decode the frames up to the next key frame.

**Fix.** That of O1, and no repetition follows a frame that is too late to play. TCP retransmits only at 13 s after an outage of 6.5 s, so a publisher's idle timeout is 20 s instead of 10 s.

**Cost.** A dead RTMP connection shows as publishing for 10 s longer, unless a new one replaces it.

**Test.** `TestBacklogThatCatchesUpHasTrueTimesInBothTracks` and `TestBacklogThatArrivesInPartsHasTrueTimes`. The idle timeout has none.
