# B14: a stalled reader of the log stopped the media

**Found by** a tester (a model) of the previous round.

**Symptom.** No audio, and no answer from `/healthz`, once a speaker connected.

**Cause.** The ingest machine wrote to standard error itself, and waited for the full pipe.

**Fix.** Since 3e9d211 a queue of 1 MiB lies between them, and drops what does not fit.

**Test.** `TestMediaGoesOnWhileNobodyReadsTheLog` and `TestEveryLineIsWrittenInOrderOrCounted`.

**Cost.** Dropped lines, which `log_dropped_lines_total` counts.
