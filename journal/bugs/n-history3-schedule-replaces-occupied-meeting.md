# n-history3: after a restart, the schedule replaced a meeting in which people waited

**Found by** a tester (a model) of meeting life cycles under faults.

**Symptom.** All servers restarted while agents on TCP waited in a meeting and another was due. The schedule opened that one 0.8 s after the start,
and the agents exited.

**Cause.** One count of no participants was taken as proof of an empty meeting. An agent on TCP redials only every 8 s. A pause, the crash of
one server or the reload of the only page can give the same count.

**Fix.** A server replaces a waiting meeting only after its checks have allowed that for 25 s in a row. A refusal or the loss of readiness restarts that
time, and a pause of the server does not count. An operator's `meeting start` still counts only the people who are connected at that moment.

**Test.** `TestScheduleWaitsForParticipantsToReconnectAfterARestart`.

**Cost.** A meeting that replaces one that never went live opens about 25 s later, and the servers query each other twice a second meanwhile.
