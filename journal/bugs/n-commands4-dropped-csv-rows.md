# n-commands4: `token --csv` dropped people and exited with 0

**Found by** a tester (a model) of the fixes to commands and rehearsals.

**Symptom.** `Ann <a@x.com>` or `Ann,a@x.com` above a second header, and the subject `#EMPL1002`, got no link.

**Cause.** A key with a space counted as a title, only the first cell was read under an unknown header, and an ID could have three letters
at most.

**Fix.** A key that contains an address is data, and so is an address in any cell below a line with as many cells. An ID may have any number
of letters before its first digit.

**Test.** `TestJoinedOrAmbiguousListIsRefusedInsteadOfShortened`.

**Cost.** A comment such as `#batch2` needs a space after the `#`. A title with an address in a cell of its own can need a colon after its
label.
