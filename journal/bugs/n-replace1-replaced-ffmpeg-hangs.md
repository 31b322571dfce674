# n-replace1: a replaced ffmpeg did not exit

**Symptom.** With a shared media port, as under `--listen-whip`, 9 of 9 replaced publishers still ran after 60 s.

**Cause.** `strace` shows that ffmpeg 9 reads the DTLS close_notify, and then only polls its socket. It sends nothing more, so it notices neither a closed port nor expired consent.

**Fix.** A publisher that offers no feedback but NACK gets no close_notify: its ICE transport stops first.

**Test.** `TestReplacedFFmpegExits`. Its first two versions passed without the fix: one used a session's own port, and one closed the shared port after 0.5 s.

**Cost.** On a shared port, ffmpeg exits only when its consent expires, after 30 s. Another encoder that offers no feedback also waits for its own timeout.
