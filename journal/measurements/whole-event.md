# A whole event from the manual

A model that wrote none of the code held one meeting of 4 min 12 s on 142c7c7, from the manual. It used three server processes with TLS from a private CA on loopback, and six
Chromium 156 processes through Playwright, with fake devices and real tab capture. One emulated a 375x667 phone. The machine had 32 cores and a load of 50 to 130.
The server of all links was killed with SIGKILL during a slide, and returned 100 s later. Each step ran once; legibility was judged from screenshots.

| Part | Worked | Defects |
| --- | --- | --- |
| Set-up | `doctor`, `--ca-file`. On loopback, TLS needs edited URLs. | `init` printed a WebRTC port that a server on loopback does not use. Fixed. |
| Speakers | Reload, crashed tab, and a guest whose link's server was down. | [The guest's camera froze.](../bugs/frozen-camera.md) Fixed for a first join. |
| Slides | 70 rows of 12 pt at 1080p were legible live and in the MP4, with the presenter. | Open: the MP4's inset covers a corner of the slide. |
| Green room | Pictures, level meters, a cue. | |
| Captions | Typed and posted, in two languages, also during the kill. Markup stayed text. | |
| Questions, polls | By keyboard and by touch. Votes before and during the kill counted once. | In full screen, the panel had no close button, and on a phone the picture covered the poll. In landscape the footer overflowed. Fixed. |
| Encoders | SRT, and RTMP replacing it, from Debian's ffmpeg. | Open: just after a pinned speaker came on stage, one screenshot had their picture under the previous name, and "Speaker 3 is talking". The next, 1 s later, was right. |
| Replay | Another server built it after the builder was killed. Keyboard, seeking, captions, failover. A removal stopped an open page in 7 s; an expired link and a person removed from the meeting were refused. Withdrawal and deletion stopped open pages and removed the files. | After a failover, two caption languages showed. The console kept a stale error. A speaker's link did not lead to the replay. A reload lost the position. The list of actions omits replay commands. |
| Backup | Exit status 3 while live and 0 after the end. All three servers were restored from one backup: the export's media and text files were identical, and the replay and its removals held. | |

Two observations are not defects of the relay:

- Chromium pauses a muted video that is scrolled out of view, so the first screenshot after scrolling back showed an old picture.
- Both fake microphones beeped throughout, and the replay had one chapter. Chapters follow the loudest voice, not a pin or a slide. A second meeting with one talker at a time
  had the right chapters, and paused the first replay while it was live.

The [frozen camera](../bugs/frozen-camera.md) is open: its proposed fix is not in the code.
