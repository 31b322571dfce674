# G4: a stale configuration was not named

**Found by** a tester (a model) of the previous round.

**Symptom.** A server with other settings, another subnet map or another meeting stayed ready.

**Cause.** Servers did not compare their configurations.

**Fix.** Since 3e9d211 the monitor and `doctor` name each differing key with both values.

**Test.** `TestAlertsNameTheFaultsOfServersAndLinks` and `TestRunChecksNamesConfigurationFault`.

**Cost.** One request to each other server every 3 s.
