# n-outage10: media passes through the fallback region after a command at a cut-off server

**Open.** Found by campaign seeds 9501342 and 9501165. Both also fail on 2b49a263.

**How it showed.** In the first, a speaker with a second program is moved backstage, and 87 frames are played afterwards. In the second, three frames are played 8 s after the end, as the pause of the two other servers ends.

**Cause.** Not traced, and no fix was attempted.

**Tests,** both marked: `TestCommandAtACutOffServerStopsMediaThroughTheFallbackRegion` and `TestEndAtACutOffServerStopsMediaWhileItsSiblingsArePaused`.
