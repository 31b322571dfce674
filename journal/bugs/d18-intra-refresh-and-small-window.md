# D18: wrong advice for intra refresh, and a small window is recorded tiny

**Found by** a tester (a model) of the previous round.

**How it showed.** A late joiner decoded nothing, and the warning did not name the setting. A window of 400x300 was recorded at 124x94.

**Cause.** Intra refresh has no key frames. Of a small picture Chromium sends only the first layer, whose scale was that of the
window's earlier size.

**Fix.** The warning names intra refresh; such a joiner still has no picture. The page follows the track's size, and does not scale one
below 480x270.

**Test.** `TestSharedWindowThatShrinksKeepsItsFullSize`. Both cases pass.

**Cost.** So small a window has the thumbnail's 150 kbit/s and 15 frames a second.
