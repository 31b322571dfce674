# A29: a click gave another command than the producer saw

**Found by** a tester (a model).

**Symptom.** A new row or an alert moved another speaker's Bring on stage under the pointer. Of two producers' clicks on Move backstage, the second
brought the speaker back.

**Cause.** Buttons move and toggle with each state, and a click ran whatever was there.

**Fix.** The console refuses one click on a button that moved or changed under the pointer or the focus, or that replaced another within 0.7 s, and
says so. A change that follows the user's own click counts only for 0.7 s (n-older2).

**Test.** `TestConsoleRefusesAClickOnAButtonThatHasChangedUnderThePointer`, in Chromium.

**Cost.** A producer who did see the change clicks twice.
