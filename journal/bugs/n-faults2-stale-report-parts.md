# n-faults2: a returning server put erased and deleted attendees into reports

**Found by** a tester (a model) of the record under random faults.

**Symptom.** A server returned with a disk from before an erasure or a deletion. Other servers' reports named the attendee again for 5 s,
or for as long as that server could not catch up.

**Cause.** The server that builds a report used the other servers' parts as they came.

**Fix.** It omits the parts of periods that it knows to be deleted, and applies its own erasures to the rest.

**Test.** `TestReportAppliesErasuresAndDeletionsThatOtherServersLack`. On real processes, 0 of 474 downloads have the address.

**Cost.** One read of a tombstone for each listed period.
