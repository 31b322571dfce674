# E9: no main picture after the active speaker left

**Found by** a tester (a model) of the pages.

**How it showed.** There was no main picture for 15 s, and the console showed the speaker as present. The voice of a speaker without
video played under another's name.

**Cause.** A speaker who had left kept the picture until a timeout, and the page named only the picture's speaker.

**Fix** (3e9d211). Another speaker is shown within 2 s, the console says "Not joined", and the page names a talker without a picture.

**Tests.** `TestAnotherSpeakerIsShownWithin2SecondsOfTheActiveOnesLeaving`, and in Chromium
`TestOnlyJoiningTakesASpeakersLinkOverAndLeavingEndsThePicture` and `TestAttendeePageNamesATalkerWithoutAPicture`.

**Cost.** Not measured.
