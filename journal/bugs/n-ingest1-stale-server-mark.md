# n-ingest1: a server's outdated mark removed on-air audio from the export

**Found by** seeds 17 and 55 of `TestExportHasExactlyTheOnAirAudioUnderRandomFaults`.

**How it showed.** Audio that was captured 269 and 416 ms after a speaker went back on air was missing, without a warning.

**Cause.** The speaker's server had a restriction and not yet its reversal. It noted the speaker's unmarked frames as off air, and the export
applied that note although the whole log proved otherwise.

**Fix.** The note names the restrictions that the server had. If the export's log has all of them, frames that it proves to be on air stay.
A note whose command is lost applies as before.

**Test.** `TestFramesThatAServerMarkedAfterAReversalAreExported`.

**Cost.** 1 byte per note, and 8 per restriction. After 64 restrictions of one speaker, notes apply as before. Frames that the speaker itself marked stay out.
