# N7: a WHEP viewer got a video frame that was 3.5 s old after a pause

**Cause.** A frame's age was checked when it left the queue. A pause between its paced packets sent the rest afterwards. The report was a single
case, so this is one cause that gives its symptom.

**Fix.** On UDP, the rest of a frame is dropped after a gap longer than the queue's timeout. On TCP such a gap is ordinary blocking.

**Test.** `TestVideoFrameIsNotCompletedAfterAPauseInsideIt`. A pause between the check and the write of a frame's last packet still lets that packet out.
