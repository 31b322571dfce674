# n-spool5: an interrupted resend gave the exit status 0

**Found by** a tester (a model) of the fixes to spools and backups.

**Symptom.** A speaker was on air only while offline. Their next start resent for 4 s and was stopped. Export and backup exited with 0, with 424 of 1,475 audio frames.

**Cause.** A start reports its earlier epochs only once it has read the whole spool, two files at a time. The first resent chunk cleared the absent speaker, and no report named that epoch.

**Fix.** Until then, a start without media of its own reports the latest epoch that it has read as open. The same steps now give 3, and 0 after the whole resend.

**Cost.** None.

**Test.** `TestInterruptedResendIsNamedAsUnfinished`. Without the fix its export does not name the epoch, but fails for another reason; only the tester's script showed the status 0.
