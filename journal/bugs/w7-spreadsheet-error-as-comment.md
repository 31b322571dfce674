# W7: a row that began with a spreadsheet's error was dropped

**Found by** a tester (a model) who followed the manual.

**Symptom.** `token --csv` exited with 0 and issued no link for a row whose first cell was `#N/A` or `#REF!`. The subnet map and a plain list of addresses lost such rows too.

**Cause.** Each first cell that started with `#` was a comment.

**Fix.** `csvtable.CheckErrorValue` recognizes the form of error values: capitals that end in `!` or `?`, two capitals around a slash, capitals joined by `_`, and four values without punctuation. So is a row whose first cell is `########`.
Such a row is refused with its line number. The cost is that a comment such as `#TODO!` needs a space after its `#`.

**Test.** `TestSpreadsheetErrorIsNoComment`, `TestSpreadsheetErrorInAnAddressListIsRefused`.
