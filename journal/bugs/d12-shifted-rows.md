# D12: links were issued for the wrong column

**Found by** a tester (a model) of the previous round.

**Symptom.** `Lee, Ann,ann@example.com,` gave a link for `Ann`. `Username` was preferred to `Business Email`.

**Cause.** A trailing comma hid the extra cell, and the heading of the address was unknown.

**Fix.** Since 3e9d211 a shifted row is refused, and addresses take precedence over user names; see people-lists.md.

**Test.** `TestTokenRefusesAmbiguousRows` and `TestTokenReadsDirectoryExports`, on the real program.

**Cost.** Keeping user names as subjects needs `--column subject=Username`.
