# n-pages8: an attendee uploaded up to 20% more than its limit

**Found by** a tester (a model) of the clients and pages.

**Symptom.** Limits of 5,000, 2,000 and 500 kbit/s gave 6,003, 2,308 and 544 in an office.

**Cause.** The tracker booked the whole limit, consumers were shed only at 115% of it, and repairs and the headers of data channels came on
top.

**Fix.** 80% is booked, and consumers are shed at 92%. A burst may run one second ahead of the limit, and is then paced at it. The same
steps give 4,637, 1,780 and 360 kbit/s.

**Test.** `TestUploadStaysWithinTheLimit`.

**Cost.** An attendee with a limit supplies about a fifth less.
