# n-report2: a report omits a restored region without a warning

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After a region was restored from a backup from before the meeting, or started with empty disks, the report had 1 of 3 attendees and no warning.

**Cause.** The warning needed a region without any part. The restored servers opened the ended meeting, learned its commands, and stored a part with only those.

**Fix.** A part stands for its region only if its server sampled the live meeting.

**Test.** `TestRegionWhoseServersNeverSampledTheLiveMeetingIsMissing`.

**Cost.** None.
