# n-erase2: `erase` missed a subject that df5f54c had stored in another spelling

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A report of df5f54c had `mailto:max@x.test`. `erase` exited 0 for every spelling, and the address and name stayed.

**Cause.** The command names the pseudonym of the normalized subject, and the redaction hashed the stored subject unchanged.

**Fix.** `Erasures.HasSubject` also tries the normalized spelling. The record gets the pseudonym of its stored spelling, so two records stay two. Earlier erasures apply at the next start.

**Test.** `TestErasureFindsASubjectThatWasStoredWithoutNormalization`.

**Cost.** One normalization per record while there are erasures.
