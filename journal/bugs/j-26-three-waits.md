# J-26: three waits

**Found by** a review (by a model) of the journal.

| Lead | Run on real processes | Verdict |
| --- | --- | --- |
| A replaced ffmpeg on a shared port | It exited after 29.7 s. The new publisher was admitted at once. | Open. ffmpeg hangs if it gets a close_notify (n-replace1), and otherwise waits for its ICE consent. `TestReplacedFFmpegOnASharedPortExitsWithinSeconds` is expected to fail. |
| Each stopped server adds 5 s to a join by TCP | An agent without UDP, with a link to the third server, had audio after 0.6 to 1.2 s with one or two servers killed, and after 1.5 and 2.0 s with them frozen. | Not reproduced with three servers. More servers, and pages, were not run. |
| A link's first visit while its server is down | An agent exits with "fetch deployment". | A stated condition: a link names one host, and `link_url` is the remedy. |

**Attempts to end a replaced ffmpeg 9.** After an empty datagram it logged "Receive EOF from UDP socket" and went on sending. After a fatal DTLS alert it blocked, as after a close_notify. It still ran 3 s after either.
