# n-browser7: an open page depended on its link's server

**Found by** a tester (a model) of the pages.

**How it showed.** After that server was killed, selecting "servers only" led to the browser's error page. Join gave no audio for 10.5 to 13 s in
Chromium, and none at all in a Firefox without H.264 in WebRTC.

**Cause.** The choice reloaded the page. The worker, the mixer and the module came only from the page's origin, and only after the click.

**Fix.** The choice closes the peer connections and restarts the core inside its worker. The lobby loads the worker's and the mixer's scripts, and
Join takes the module and the configuration from any server that answers.

**Test.** `TestOpenPageJoinsAndChangesSharingWithoutItsLinksServer`. On real processes the choice costs 0.9 s of audio, and both browsers play 2.4 s after Join.

**Cost.** The lobby holds an idle worker.
A page whose server fails before the lobby's scripts have arrived can play only by WHEP until that server is back.
