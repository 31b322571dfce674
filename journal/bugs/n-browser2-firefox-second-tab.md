# n-browser2: a second console tab in Firefox did not connect

**Found by** a tester (a model) of the pages.

**Symptom.** The second tab showed only "Reconnecting", for 17 s to over a minute.

**Cause.** Firefox makes a request wait for the cache entry of an unfinished response with the same URL, although that response forbids caching.

**Fix.** Every page requests its event stream with `cache: "no-store"`. Three tabs now connect in under 0.2 s each.

**Test.** `TestFirefoxFollowsOneEventStreamTwice`.

**Cost.** None measured.
