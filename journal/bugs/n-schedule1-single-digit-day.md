# n-schedule1: `--at "2030-03-1 16:00"` scheduled the 11th at 06:00

**Found by** a tester (a model) of the operator's tools.

**Cause.** The parser removed every space before it read the date, so the hour's first digit completed the day.

**Fix.** It splits the date from the time first, and accepts a day or month of one digit. A time without a separator after the date is now refused.

**Test.** `TestStartTimeKeepsTheDayAndTheHourApart`.
