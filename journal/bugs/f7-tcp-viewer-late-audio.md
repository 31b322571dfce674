# F7: a direct viewer on a slow TCP connection plays audio seconds late

**Found by** a tester (a model) of the clients.

**How it showed.** At 1 Mbit/s, audio played up to 9 s late, and the picture stayed at full quality.

**Cause.** Video filled pion's and the kernel's buffers ahead of the audio. TCP hides loss, so the viewer never counted as congested.

**Fix.** Video waits in the viewer's queue while the connection has unsent bytes, or more in flight than was recently acknowledged. A
second of waiting selects thumbnail quality. Audio is dropped while earlier audio is unsent past its deadline. Limiting only the unsent
bytes was tried first, and left 1.9 s.

**Test.** `TestSlowTCPViewerIsCongestedAndGetsNoLateAudio`, which does not cover the limit in flight. The case: at most 222 ms of added
delay.

**Cost.** Up to three more system calls for each video packet on TCP. Only Linux reports these figures. What TCP has accepted before a
stall still arrives late.
