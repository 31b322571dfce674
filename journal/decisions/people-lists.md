# Subjects, lists of people and verified addresses

## Problem

The job title `Operator` in a `Role` column issued an operator's link. `Lee, Ann,ann@example.com,` issued a link to
`Ann`, because the empty last cell was trimmed before the row's width was checked. Directories' exports were refused,
one row per run. Removing `Eve.Adams@Example.com` missed the token's lower-case subject. An Entra ID guest could sign in
with an operator's unverified address.

## One form of subjects

`auth.NormalizeSubject` runs when a token is issued and when it is parsed, so earlier tokens get the same form.

| Option | Result |
| --- | --- |
| Lower case for every subject | Rejected. The `sub` claim is case-sensitive, so two people could become one. |
| Unicode NFC | Rejected. It maps the Kelvin sign to `K`, which gives one person's address to another. |
| Unwrap `Name <address>` and `mailto:` | Chosen, since people paste these. |

The first version had a flaw: sign-in used the same function, so a claim `x <ops@example.com>` became the operator's
address. Sign-in now refuses a claim that normalization changes by more than letter case.

## Roles in a list

| Option | Result |
| --- | --- |
| Never read `role` without a flag | Safe, but the documented file with speakers would silently give attendees' links. |
| Read it if every value is a role | The reported file has only `Operator` and `Producer`, so it still leaks. |
| A flag for producers and operators; a column of job titles is ignored; a mixed column is refused | Chosen. |

A column whose only value is `Speaker` still gives speakers' links without a flag. That is the documented format, a speaker
starts backstage, and the summary names each one.

New headings rank below all earlier ones but `username`, so a file keeps its subjects unless it had user names beside
addresses. Matching any heading that contains "email" was rejected: Google's export has recovery and managers' addresses.
The headings of the five directories were not checked against live tenants.

## Entra ID

`xms_edov` is an optional claim. Requiring it would lock out every tenant that has not added it, so it is required only of
guests, whose address another organization sets. Following the overage claim needs Microsoft Graph and an administrator's
consent, so the refusal names the cause and the two settings that avoid it.

## Rate limits

Retrying inside the request holds a connection for up to a minute, and restarting the flow costs the provider another
authorization request. The page therefore repeats the callback with the same code, and restarts only if the code has been
redeemed or has expired. The status is recorded in the HTTP transport, because `go-oidc` flattens errors to text, and
`oauth2` hides a 429 behind the error of its second authentication method.

## Subnet maps

`peering` was required so that a misspelled heading could not turn peering on for a VPN. It is now optional, and a file
without it is refused only if another column's heading or values look like a policy. eCDN's documentation gives `On`, `Off`
and `Leech`, while Microsoft's converter for building files writes `GroupId`, `p2p-on` and `p2p-off`. Both load.
