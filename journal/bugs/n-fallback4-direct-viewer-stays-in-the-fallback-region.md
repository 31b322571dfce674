# n-fallback4: a page that played by WHEP never left the fallback region

**Found by** reading, in the search for the mistake of [X2](x2-fallback-strands-attendee.md) elsewhere.

**Symptom.** After an outage of its servers or of its own path to them, the page stayed on the fallback region. It was charged to that region, and had no media while that was cut off.

**Cause.** The page left a server only if that was isolated, silent or lossy. Guest cells do end their viewers' sessions at the return, but the page repeats its offer to the same server, whose own cells accept it.

**Fix.** In the fallback region, the page asks its own servers for their availability every 5 to 10 s, and moves to the first that answers. The interval doubles with each return, since a server may answer and deliver no media.

**Test.** `TestDirectViewerReturnsFromTheFallbackRegion`.

**Cost.** A new session at the return, with its pause until a key frame.
