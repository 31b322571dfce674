# D7: offers that can work are refused, and others accepted

**Found by** a tester (a model) of the previous round.

**How it showed.** 422 for a WHEP offer without `packetization-mode` or with a data channel, and 201 for High 4:4:4.

**Cause.** Formats were left to pion, which also copies the offer's Opus parameters into the answer.

**Fix.** The gateway selects the formats, rejects a viewer's other sections one by one, and writes the answer's parameters. See
`encoders.md`.

**Test.** `TestOfferThatCanWorkIsAnsweredAndAnotherIsRefusedWithTheReason`. The case gets 201.

**Cost.** An offer without a mode is answered with mode 1, which departs from RFC 6184.
