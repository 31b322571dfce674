# n-screen9: one late frame of a detailed screen leaves attendees without its picture for 4 to 5 s

**Found by** `TestSharedTextStaysLegibleWhileItScrolls`, in CI.

**Symptom.** While 1080p text scrolled on the agent's page, the attendee's page showed initials instead of the picture, or the thumbnail. With four copies of the test on four cores it failed in 1 of 16 runs, and in 1 of 16 on b3f5b84e.
With five copies, 7 of 30 runs had over 4 s without main video. The test's own process had not stalled.

**Cause.** On a busy computer, the first packet of a frame of 250 kB left Chromium 0.7 to 1.1 s after its capture. That is older than the speaker sends live, so it went only to the recording,
and the frames and keep-alives after it were undecodable. The gateway delays a key frame request after a large frame by about 3 s, and Chromium needs up to 2 s to answer. A page drops a picture after 4 s.

**Open.** No fix was tried. Sending the late frame live would need the gateway to tell a slow encoder from a backlog, on which the off-air rules rest. Asking at once for a key frame
would undo the pacing of e13-shared-spreadsheet.md.

**Test.** That assertion of `TestSharedTextStaysLegibleWhileItScrolls` is marked as intermittent.

The test's mark applies only if the attendee's main video had a skip, and the picture was degraded for under 10 s.
