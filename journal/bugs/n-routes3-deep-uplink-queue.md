# n-routes3: attendees stayed on a server with a deep uplink queue

**Found by** a tester (a model) of the failover and clock fixes.

**How it showed.** Behind an uplink of 1 Mbit/s with a queue of 1.5 s, the server stayed ready in two of three runs, and its attendees played 0 to 21% of the audio.

**Cause.** Loss is measured from the echoes of the last 48 heartbeats, which span 960 ms between siblings. Later echoes were discarded, so the fix of
n-failover1 saw no loss.

**Fix.** A server keeps the last 256 heartbeats, which span 5 s. In three runs, all attendees played 99% or more from 10 s after the fault.

**Test.** `TestAttendeesLeaveAServerWithADeepUplinkQueue`.

**Cost.** 3 kB for each other server. An attendee still loses up to 5 s of audio while the queue fills and the loss is measured.
Loss behind a queue of over 5 s is not measured. Under a constant limit, the server becomes ready and withdraws again about every 20 s.
