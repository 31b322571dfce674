# S19: a truncated replay was served with 200

**Found by** a tester (a model) of the operator's tools.

**Cause.** A server verified a replay only when it started or copied it.

**Fix.** It remembers each file's size and modification time, and compares them four times a second and before each response. A replay that differs is verified again, copied from another server,
and counted in `recording_damaged_files_total`. Each replay is also read once a day, outside live meetings. The cost is one `stat` for each of its files in each request.

**Test.** `TestNextServerBuildsTheReplayIfFFmpegFailsAndACutCopyIsReplaced`. No test covers the daily reading.
