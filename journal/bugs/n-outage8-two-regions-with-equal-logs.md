# n-outage8: a speaker between two cut-off regions

**Found by** the campaign, in seeds 7200301 and 9000451.

## It aired for one round trip after a shorter log's command

**Cause.** A restriction from a shorter log can be one that the longest has lifted, so the speaker asks first. Meanwhile it sent its frames live, for 0.2 s.

**Fix.** Obeying at once would mark on-air frames, which the export then loses. So those frames are saved unmarked and wait for the live path. They are sent if the restriction was lifted, and dropped from it otherwise.

**Cost.** If a stale server reports a lifted command that this program has never seen, live media is one round trip late, once.

**Tests.** `TestSpeakerObeysAShorterLogAtOnce`, `TestFrameWaitsForTheLongestLogToDecideOnARestriction`, `TestMuteOfAShorterLogDoesNotDelayVideo`.

## It was told that it was off air, and that video was not exported

**Cause.** Its own region had gone live, and its cut-off fallback region had a mute instead. The speaker took the whole state from one log, including its phase.

**Fix.** No command reverts the start, so the meeting is live if any responsive server says so. Restrictions apply as before. It costs nothing.

**Tests.** `TestSpeakerStaysOnAirWhileItsFallbackRegionLacksTheStart`, `TestSpeakerIsLiveIfAShorterLogHasTheStart`.
