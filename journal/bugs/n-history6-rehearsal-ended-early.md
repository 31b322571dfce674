# n-history6: `rehearse` blamed the agents for a rehearsal that a reload had ended

**Found by** a tester (a model) of meeting life cycles under faults.

**Symptom.** After a reload had ended the rehearsal, the command waited out its duration, and then advised to run agents with a `rehearsal_token`.

**Cause.** It never checked whether the rehearsal still ran, and printed the meeting's figures as its progress.

**Fix.** If no server that answers has run the rehearsal for 12 s, or at its planned end since 3 s before, the command says when it ended and prints the report.
That is the error if nobody received audio, and otherwise a warning.

**Test.** `TestRehearseCommandReportsThatAReloadEndedTheRehearsal`.

**Cost.** The command also ends if its server has left the rehearsal and reaches none that is in it. Only the servers' logs name the cause.
