# n-routes7: a server's restart between the steps of a key replacement costs seconds of audio (open)

**Found by** a tester (a model) of the saving fixes.

**Symptom.** The keys of a region's three servers are replaced in one reload, and the third server is killed and restarted 18 s later. Two agents lose
6 and 8 s of audio, in two gaps. The recording is complete.

**Cause.** The restarted server has only its new key, which its siblings accept at the last step, 48 s later. The region therefore takes two steps with two servers.
In each, one server has a key that attendees or the speaker do not know yet, while the other drains.

**Fix.** None. In a prototype, a server published the next keys while it waited to reopen, and an attendee without a backup fetched the deployment again. Agents then lost
0.4 to 1.1 s (two runs). With only the first change they still lost 6 to 8 s. The second makes the whole audience fetch from a region's last available server, several times, as in every
restart in a region of two. That is much commoner than this case, so it was not kept. Attendees should fetch only when a server tells them that keys have changed.
Asking each server for its own key was rejected, since a stolen server could keep its old key trusted.

**Test.** None. The steps take two minutes on real processes.

**Cost.** None, since nothing has changed.
