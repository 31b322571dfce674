# n-campaign12: One frame number in an offline epoch and in another epoch

**Found by** campaign seed 5103137, which fails on 1203d532 too.

**Symptom.** `wrong_chunk`: 23 frames of one speaker are in an offline epoch and in another epoch.

**Cause.** The trial passes without its second program of that speaker, which runs from 8.0 to 10.1 s. It looks like n-campaign10: the synthetic cameras number frames by time,
so two computers capture "frame 137". The frames were not traced to their programs.

**Fix.** That of n-campaign10. The seed passes once the checker tells the computers apart, which shows that the frames came from two.

**Test.** `TestOfflineEpochAndASecondProgramRecordEachFrameOnce`.
