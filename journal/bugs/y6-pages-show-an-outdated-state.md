# Y6: pages show an outdated state

**Found by** a tester (a model) who used the pages, as Y6 to Y10.

**Symptom.** A returned guest stays under Speakers. An invitation can be out of view on a phone. The main picture can have the wrong name for 0.5 s. A page on Join misses the end, and an ended one misses the replay. The list of actions omits replay commands, and warnings, cues or "Turn on sound" can cover other parts of a page.

**Cause.** Not examined.

**Open.** No fix was tried, and no test is marked.
