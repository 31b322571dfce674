# K7: An office without outside UDP took a copy for each member

**Found by:** A tester (a model) of the previous round.

**Symptom.** In `firewalled-offices`, 67 copies entered an office, and 55% of main video was on time.

**Cause.** An attendee on TCP was always fed by a server, although UDP worked within its office.

**Fix.** Since 3e9d211 such an office shares one copy ([firewalled-offices.md](../decisions/firewalled-offices.md)). A shortened run at scale 0.05 has
all audio and main video.

**Test.** `TestFirewalledOfficeTakesOneCopy` and `TestFirewalledOfficeOutlastsItsFirstMember`.

**Cost.** A second copy of the audio, for a standby.
