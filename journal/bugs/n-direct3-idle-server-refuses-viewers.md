# n-direct3: a server without viewers refused every WHEP viewer

**Found by** a tester (a model) of the day's fixes, on real processes. The bug is older.

**How it showed.** 5 to 12 viewers played main video from one of three servers. Another server answered every offer with 503 for as long as it was tried, and a page never tries a second server after that.

**Cause.** Income follows weight, and only a viewer that is fed had any. An idle server keeps a tenth of its part of the floor and divides that among its cells, so none had room for a first viewer.

**Fix.** For 10 s after a refusal, which spans the longest retry hint, a server's first cell has the weight of one more viewer. Counting each refused viewer, or each cell, would take the audio of a sibling's viewers.

**Test.** `TestServerWithoutViewersAdmitsThemWhileItsSiblingSendsVideo`: none of 5 late viewers was fed before, and all are now. The tester's script gets one refusal and then audio.

**Cost.** The first viewer of such a server waits for one retry, which is 1 s unless a crowd is refused.
