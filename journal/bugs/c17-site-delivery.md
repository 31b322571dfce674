# C17: the console clipped a site's delivery

**Found by** a tester (a model) of the clients' record.

**Symptom.** One agent among 60 direct viewers showed a tenth of what it played.

**Cause.** The figure was the egress ledger's credit, which lowers the highest 7% of the reports to the level of the rest.

**Fix.** The figure is the report, bounded by what was published. The credit is unchanged.

**Test.** `TestOneAttendeeAboveTheRestIsShownInFullAndCreditedLikeTheRest`.

**Cost.** A false report can raise the figure by up to one attendee's full rate.
