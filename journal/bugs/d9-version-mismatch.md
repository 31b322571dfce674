# D9: an agent of another protocol version connects without end

**Found by** a tester (a model) of the previous round.

**How it showed.** The page showed "Connecting", and `doctor` said ok.

**Cause.** The page did not learn of the mismatch, and played only from its agent.

**Fix.** Servers tell pages their protocol version. The page names both, and plays without the agent.

**Test.** `TestPageGoesOnWithoutItsAgentAndNamesAVersionMismatch`. G9 covers `doctor`.

**Cost.** None.
