# n-pages2: a page played old audio after a stall

**Found by** a tester (a model) of the clients and pages.

**Symptom.** After **Turn on sound**, or a pause of the browser, up to 300 ms of audio played as late as the stall was long. Silence
followed.

**Cause.** The mixer's position stood still with the audio clock, so its buffer and its clock offset outlasted the stall.

**Fix.** The mixer measures a stall of over 60 ms on the wall clock and skips as many frames. It allows for a block's time in the port.
Recordings of Chromium's and Firefox's output no longer have the old audio.

**Test.** `TestMixerPlaysNoLateAudioAfterAStall`.

**Cost.** A forward step of the wall clock looks like a stall, and drops the buffered audio.
