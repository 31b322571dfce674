# O8: A muted speaker's words were captioned in a partition

**Found by:** testers (models) of the record of clients' requests, and of text and the replay.

**Symptom.** A server that lacked a mute stored captions with 200 or 503. They reached all attendees, the export and the replay.

**Cause.** Only the receiving server judged a caption, whose record did not name its speaker. `GetOnAirTime` also let an unmute lift a concurrent mute.

**Fix.** The record names the speaker. A snapshot has each person's restricted periods, in causal order. Every server and the export withhold a post that overlaps one, and fall back to the caption's last post on air.

**Test.** `TestExportOmitsACaptionWhoseServerLackedTheMute`, `TestWordsOfASpeakerWhoWasOffAirAreWithheldOnceThatIsKnown` and `TestRestrictionLastsUntilACommandWhoseIssuerHadSeenIt`.

**Cost.** It compares the servers' calendars, as captions always do, and not the speaker's clock as for audio. A server's own attendees still get the words until it has the command. Stored captions name no speaker, and stay.
