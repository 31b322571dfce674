# n-older2: a repeated click undid Mute or Move backstage

**Found by** a tester (a model) of earlier fixes.

**Symptom.** On a slow connection, a producer clicked again just after the label had changed, and the speaker was back on air.

**Cause.** The guard of A29 exempted every change that followed the user's own click.

**Fix.** One click or key press within 0.7 s of any change of label is refused, with the usual message.

**Test.** `TestConsoleRefusesARepeatedClickJustAfterASlowResponse`.

**Cost.** A producer who reverses a command within 0.7 s clicks twice.
