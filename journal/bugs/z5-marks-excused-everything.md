# Z3, Z4, Z5: marks excused every failure of a test

**Found by** a reviewer (a model) in an audit of the history.

**Symptom.** A marked test ran in a child process and could fail in any way, so a panic or another violation in it passed. 13 tests accepted a pass too, 6 of them deterministic.

**Fix.** A mark is now a `testing.TB` that the test gives to one assertion, with a pattern for its message. Everything else fails as usual. Only tests in real time may be intermittent.
The first version skipped the test in a cleanup function. `runtime.Goexit` there swallowed a panic, which the package's own test found. A test whose bug shows now passes, and logs the message.

| Test | Change |
| --- | --- |
| Those of n-office2 and n-campaign9, and `TestRegionBehindANarrowBackboneHasAPicture` | They pass on their seeds, and have no mark. The first two bugs showed on other seeds, and stay listed. |
| Those of n-campaign10, n-processor1 and U8 | They must fail. |
| `TestMeetingOfPages` (Z4) | No mark. |
| `TestFloorCarriesTheAudioThatIsDueOnTCP` (Z3) | Restored, and marked as U7, which is open. |
| `TestPagesKeepTheirLinkThroughAPauseAndARestartOfAllServers` (Z4) | It checks the link after the servers' return again. That failed in 2 of 95 runs under load, so this one assertion is marked as Z4, which is open. |

**Test.** `TestMarkDecidesTheResult`.
