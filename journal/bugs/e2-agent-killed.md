# E2: playback ended with the agent

**Found by** a tester (a model) of the previous round.

**Symptom.** After the agent was killed, its page played nothing until a restart.

**Cause.** The page had no other source.

**Fix.** Since 3e9d211 it plays from a server until the agent is back. After SIGKILL, Chromium's output was silent for 0.4 s.

**Test.** `TestPageGoesOnWithoutItsAgentAndNamesAVersionMismatch`.

**Cost.** Server egress for that time.
