# n-workloads9: `bench workloads` ignored `--set speaker.bitrate`

**Cause.** The rate derived from each workload's media was written after the assignments.

**Fix.** The assignments are applied again after it. `TestWorkloadBitrateFollowsAssignments` covers it.
