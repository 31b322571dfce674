# n-flaky2: a test's encoder ended before its second page had loaded

**Found by** `TestChangedSlideStaysOnScreenAndInTheRecording`, at a load average of 100 to 150 on 32 cores.

**How it showed.** The second page showed "Waiting for a speaker" for 90 s. The first one had shown the slide.

**Cause.** The test was wrong. Its encoder ran for 11 s, which left about 4 s to open a tab, load the page and show the picture. After that there was
no speaker. A delay of 5 s before the second page gives the same output.

**Fix.** The encoder runs until the second page shows the picture. The page has 4 s for that from its connection, plus the duration of any stalls of the test's process.

**Test.** The same test, which passes with that delay.

**Cost.** None.
