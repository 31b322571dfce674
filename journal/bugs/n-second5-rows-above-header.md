# n-second5: rows above a header were dropped, and a title was refused

Found by a tester (a model) of the later fixes to saving and commands.

**Symptom.** `token --csv` exited with 0 and omitted a person above the header. It refused the title "Report,All hands / Run by,hr@x.com".

**Cause.** An address after the first cell counted only below a line with as many cells and the header's separator.
That rule, from a51fb39, also matched a title of two lines.

**Fix.** Comparing a line's layout with the header's still dropped "Ann,a@x.com" above "email,name". Now any line above the header with an address
in a cell of its own is refused, with any separator, unless its first cell is a label: one that ends with a colon or has the word "by".
Every other skipped line that contains an address is named in a note.

**Test.** `TestJoinedOrAmbiguousListIsRefusedInsteadOfShortened`, `TestTitleWithItsAuthorsAddressIsSkipped`,
`TestSingleRowInAnotherLayoutAboveTheHeaderIsRefused` and `TestNoAddressAboveTheHeaderIsSkippedSilently`.

**Cost.** A title shaped like a row, as "Owner,hr@x.com", is refused until it starts with `#`. The same holds for a subnet in a subnet map's title.
