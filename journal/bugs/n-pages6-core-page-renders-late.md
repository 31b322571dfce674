# n-pages6: a page with the core rendered late behind an asymmetric path

**Found by** a tester (a model) of the clients and pages.

**Symptom.** With 300 ms down and 10 ms up, all audio sounded 145 ms after that of a page without delay.

**Cause.** The core releases audio earlier by the error bound of its clock offset, but the page rendered at a constant delay.

**Fix.** Each frame carries the core's current delay, which sets the page's schedule. The same path now lags by 37 ms.

**Test.** `TestPageRendersAudioAsEarlyAsItsCoreReleasesIt`.

**Cost.** On a long symmetric path the page plays earlier than needed: by 98 ms at a round trip of 300 ms.
