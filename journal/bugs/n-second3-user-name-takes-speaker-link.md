# n-second3: an unconfirmed user name got another speaker's link

Found by a tester (a model) of the later fixes to saving and commands.

**Symptom.** With `subject_claim: preferred_username` and a `domain:` or `group:` rule, a person whose user name was another
person's address got that speaker's token, or a producer's token under that subject. `groups: {"events": [false]}` also matched `group:events`.

**Cause.** Only `subject:` rules checked that the provider vouches for the subject. A group's value was tested only at its top level.

**Fix.** Such a subject matches no rule of a speaker, producer or operator, `everyone` included. A group's value must contain an affirmative scalar.

**Test.** `TestUnconfirmedUserNameMatchesNoKindOfRule` and `TestOnlyAffirmativeClaimsGrantAPrivilegedRole`.

**Cost.** Outside Entra ID, a deployment whose user names are addresses other than `email` must set `subject_claim` to `email` or `sub`.
