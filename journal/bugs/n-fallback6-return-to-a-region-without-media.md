# n-fallback6: attendees left a fallback region with media for their own, which had none

**Found by** a tester (a model) of the return in [X2](x2-fallback-strands-attendee.md). It was a regression of that fix.

**Symptom.** The only speaker was in the fallback region, and the link between the regions stayed down. Attendees returned as soon as their servers answered, and played nothing.

**Cause.** A guest cell told its attendees to search for their region whenever it did not hear that, whatever media it had.

**Fix.** It does not while a speaker is present and no audible one of either region is absent.

**Test.** `TestAttendeesStayInACutOffFallbackRegionThatHasAllSpeakers`: about 20% of the audio before, and all of it now.

**Cost.** Those attendees miss the commands given on their own side until the link returns. With speakers on both sides they return, and hear only their own side.
