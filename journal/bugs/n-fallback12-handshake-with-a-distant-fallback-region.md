# n-fallback12: attendees on TCP needed 12 s to reach a distant fallback region

**Found by** the campaign, as `liveness_audio` in seeds 9500720, 8000568, 9000140, 9501449 and others with a fallback region 120 or 169 ms away.

**Symptom.** An attendee on TCP that kept its neighbors dialed the fallback region once a second for 12 s, and had no media meanwhile. It also missed the return of its own region.

**Cause.** An attempt in an outage ends after four round trips, at least 0.8 s, and a tenth of the outage. The round trip was that to its own region, and the handshake took 1.4 s.

**Fix.** Until a server of the fallback region has answered, the attendee assumes the longest round trip on earth.

**Test.** `TestAttendeesOnTCPFinishTheHandshakeWithADistantFallbackRegion`.

**Cost.** If the fallback region is down too, it is dialed every 1.8 s instead of 0.8 s.
