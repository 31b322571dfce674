# E10: a bad link gave a decoder's error

**Found by** a tester (a model) of the previous round.

**Symptom.** "Illegal base64 data", "Failed to execute 'fetch'", and "Offline" for a removed speaker.

**Cause.** Stray characters were taken as part of the token, and errors were shown unchanged.

**Fix.** Since 3e9d211 pages and commands ignore stray characters, pages explain a bad link, and a removed speaker's page and command name
the removal. Commands still printed the base64 error for a truncated link; they now say to copy the whole link.

**Test.** `TestPagesExplainABadLinkAndIgnoreStrayCharacters`, `TestUndecodableTokenErrorNamesTheRemedy`.

**Cost.** None.
