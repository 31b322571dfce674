# n-report2: a report omits a restored region without a warning

**Found by** a tester (a model) of the operator's tools.

**Symptom.** After a region was restored from a backup from before the meeting, or started with empty disks, the report had 1 of 3 attendees and no warning.

**Cause.** The warning needed a region without any part. The restored servers opened the ended meeting, learned its commands, and stored a part with only those.

**Fix.** A part stands for its region only if its server sampled the live meeting.

A tester (a model) of that fix restored a backup from during the meeting, and emptied the disks in it. The report now also names each interval of 5 s or more that only other regions sampled.
Another found that this blamed a region that had seen the end for a server that had not, and missed the time after the last known audience. Both are fixed, with a test each.

**Tests.** `TestRegionWhoseServersNeverSampledTheLiveMeetingIsMissing` and `TestRegionThatLacksAPartOfTheLiveTimeIsNamed`.

**Cost.** The warning also appears for a region without attendees that was down, and if two regions' clocks differ by 5 s or more.
