# n-size1: a page's first download exceeded 1.5 MB

**Found by** `TestFirstDownloadCountsTheScriptsAndStaysUnderItsLimit`, which counted 1,500,269 bytes.

**Cause.** Fixes had grown the module, and the Go runtime's script was the only file that was sent without compression.

**Fix.** It is sent with gzip, which saves 12 kB.

**Test.** The same, unchanged.

**Cost.** None.
