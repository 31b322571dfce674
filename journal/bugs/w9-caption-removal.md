# W9: A removed caption stayed or came back

**Found by:** testers (models) of text and the replay, and of public bug reports.

**Symptom.** It showed again after two later captions had expired. A removal without `revision` got 200 and did nothing. One that overtook its caption got 400.

**Cause.** Servers published only the last two captions, a missing revision counted as the lowest, and a removal needed a known ID.

**Fix.** A removal is published until every post of its ID would have expired. A post without a revision competes by time. A removal needs no known ID.

**Test.** `TestRemovalOfACaptionWinsWithoutARevisionAndBeforeItsPost` and `TestRemovalOfADisplacedCaptionIsPublishedUntilThatWouldExpire`.

**Cost.** Up to 64 more small items for attendees. A mistyped ID gets 200.
