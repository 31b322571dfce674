# A4: job titles gave privileged links

**Found by** a tester (a model) of the previous round.

**Symptom.** `token --csv` issued operators' and producers' links for a `Role` column of job titles, and printed only a total.

**Cause.** Any column of that name overrode `--role`.

**Fix.** Since 3e9d211 those roles need `--allow-roles`, a column of job titles is ignored, and the summary counts each role.

**Test.** `TestTokenIssuesPrivilegedLinksOnlyOnRequest`, on the real program.

**Cost.** Lists with producers need the flag.
