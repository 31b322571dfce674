# A30: the page said "Backstage" while attendees received the speaker

**Found by** a tester (a model).

**Symptom.** The speaker's forwarder was cut off from its siblings, and the speaker was brought on stage through another server.

**Cause.** The page showed the forwarder's state alone.

**Fix.** Since 3e9d211 the speaker follows the feedback of all its servers, and marks its chunks by the state that the page shows.

**Test.** `TestSpeakerWhoseForwarderIsCutOffIsNeverAiredWhileShownBackstage`, simulated, and written after the fix.

**Cost.** None.
