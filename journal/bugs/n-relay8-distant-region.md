# n-relay8: an office relay stayed in a distant region

**Found by** a tester (a model) of the clients.

**Symptom.** A relay that started during a short outage of its office's region joined another one, and supplied nobody for the whole meeting.

**Cause.** It takes the first region that answers, and never looked again.

**Fix.** While it supplies nobody, and neither its link nor its settings name a region, it repeats the search every 10 s and moves to the result. A relay with consumers is in their region, and stays.

**Regression.** A tester (a model) of this fix found that a relay on its fallback region took the outage of its own region for distance, and that one consumer then kept it away. It now searches only if at most one server of its own region fails to answer, and one answers.

**Cost.** An idle relay sends one request to each server of its region, and two to each region, every 10 s. Between two equally near regions it can move repeatedly until it has a consumer.

**Test.** `TestIdleRelayMovesToTheRegionThatWasDownAtItsStart` and `TestIdleRelayStaysInItsRegionWhileThatDoesNotAnswer`.
