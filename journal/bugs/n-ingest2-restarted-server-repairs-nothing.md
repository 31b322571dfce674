# n-ingest2: a restarted server sent no parity and no resends

**Found by** seed 15 of `TestLayoutRecoversFromRandomFaults`.

**How it showed.** Over 5 s after the last fault, a lost audio chunk reached the other region after 388 ms, because its backup sent no parity.

**Cause.** Each server has a replica of the region's repair budget. A restarted one began at zero, and debited all that a sibling then spent
from its older balance. It stayed 330 KB below the sibling, and in debt.

**Fix.** Siblings report their balance plus all that they know to be spent. A replica that is over 16 KiB behind adds the excess, if both
servers reach the same processes.

**Test.** `TestRestartedBackupSendsAudioParity`.

**Cost.** 4 bytes per region, and 4 more, in each heartbeat to a sibling.
