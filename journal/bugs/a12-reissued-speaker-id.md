# A12: a reissued speaker ID inherited another's stage

**Found by** a tester (a model) of the previous round.

**Symptom.** After new keys, the backstage speaker got ID 1 and was live at once.

**Cause.** Commands named the ID.

**Fix.** Since 3e9d211 they name the token's subject, and the log records who holds an ID from which epoch on.

**Test.** `TestSpeakerWhoInheritsAnIDStaysBackstage` and `TestCommandsFollowThePersonWhenIDsAreIssuedAgain`, both simulated.

**Cost.** A speaker who has never connected must be named by subject.
