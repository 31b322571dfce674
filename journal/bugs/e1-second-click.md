# E1: no sound until a second click

**Found by** a tester (a model) of the previous round.

**Symptom.** An attendee who joined early through the agent heard nothing when the meeting went live.

**Cause.** **Join the meeting** moved to the agent's page, and a click on one site does not allow autoplay on another.

**Fix.** Since 3e9d211 that button plays in the page that has it. The agent's page offers **Turn on sound** while it waits, and that click
lasts until the start.

**Test.** `TestOneClickBeforeTheStartPlaysInThePage` and `TestAgentTakesTheSharingChoiceAndOneClickBeforeTheStart`, with the default
autoplay policy.

**Cost.** **Use the agent** is a separate step, and the browser still requires one click on the agent's page after it.
