# n-dating6: a long stall of the speaker's program lost all browser media of that time

**Found by** a tester (a model) of the timing fixes.

**Symptom.** After SIGSTOP for 8 s with Chromium on the speaker page, the export had a gap of 7.1 to 8.4 s. A stall of 3 s lost nothing.

**Cause.** Chromium reports a disconnection after about 5 s, and the page closes its TCP connection. The program's next write failed,
which closed the socket with its unread packets. The receive buffer also held only 120 of their 400 kB.

**Fix.** A loopback connection asks for a receive buffer of 4 MiB, and is read to its end despite a failed write or a DTLS alert.
The page's next session waits up to 0.2 s for that.

**Test.** `TestLoopbackBacklogIsReadableAfterAFailedWrite`. With stalls of 8 s and 24 s, the export has the first 5.3 s.

**Cost.** A page's session ends 0.2 s later.

**Limit.** The rest of the stall is not sent, and the page reports an interruption. Keeping the disconnected session was tried:
the audio still ended after 5.3 s, and the page had no interruption to report. TCP has no receive time for each packet, so
with a restriction during the stall the export withholds and reports the backlog. `--include-withheld` has it.
`TestSpeakerPageKeepsTheStartOfALongStallOfItsProgramAndReportsTheRest` stalls the program for 9 s.

**Second attempt.** Chromium got Firefox's frame socket in addition to loopback TCP. With a stall of 9 s the recording had no gap over 1.1 s, against 2.4 s without.
But Chromium answers no key frame request on that socket: 37 s passed without a key frame, until the page's timeout replaced the session. Attendees who need
one have no picture meanwhile, and every Chromium speaker's frames would pass through a worker. It was not kept.
Not tried: sending only the retained frames on that socket, and starting a new session at once. That would still lose the time of the reconnection.
