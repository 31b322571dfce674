# n-clients2: a removed speaker's last picture stayed for 5 s

**Found by** a model, as a lead. It was then reproduced with the page's view in Chromium.

**How it showed.** If no other picture replaced it, the last on-air frame stayed on the stage, labelled "Speaker 1".

**Cause.** The page hid a picture only after 4 s without a frame, which a still slide needs.

**Fix.** The page also hides a picture 1 s after its speaker's name has left the stage, unless frames go on.

**Test.** `TestPictureOfASpeakerWhoLeftTheStageEndsBeforeThePlayersTimeout`.

**Cost.** None. The meeting's state does not list a speaker without a name, whose picture still ends after 4 s.
