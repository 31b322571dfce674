# The server puts one language into the page

## Problem

Every page was English, which was a buyer's first reason not to switch. The attendee's and the replay's page have about 170 texts. Some come from
servers, the core or the browser as English sentences, and the sign-in and busy pages have no script that could translate them. A first visit is
limited to 10 files, because a request costs a server more than a few kilobytes ([the cost of a page](page-cost.md)).

## Options

| Option | Added bytes, compressed | Requests | Why not |
| --- | --- | --- | --- |
| All languages in the script | 25 kB | 0 | Seven eighths are unused, and the page is English until the script runs. |
| The script fetches one language | about 4 kB | 1, after the script | One more round trip before any text. Pages without a script need a second mechanism. |
| **The server renders the page in one language, with its messages as JSON** | 3.5 to 4.6 kB | 0 | Chosen. |

The attendee's HTML grew from 2.0 kB to 5.4 kB in English and 6.5 kB in Hindi, of a first download of 1,434 kB. Only the chosen option was built; the first
row is the compressed catalog. The 16 variants are rendered once per process. The query `language` precedes a cookie, and that `Accept-Language`. The query
exists because a frame may have no cookie.

`messages.json` has all languages under each key, so a new text is one edit. The type checker derives the keys from that file, and Go reads the same one.
Plural forms, numbers, times and the names of languages come from `Intl`, with the browser's regional variant. A message format library was not
needed: four messages have plural forms.

## The selector reloads

A change in place would have to recompute every text that a source or the outbox has stored. A reload is a tested path: it keeps the link, the volume, a draft and the
position of the replay. It interrupts the sound for one join, and most people choose in the lobby. The selector gets the focus back.

## Refusals

A code in each problem would be sturdier than matching words, but the core's refusals are strings on the wire, and the browser's errors have no code. So one table maps parts of messages to
keys, and a test fails when no source has such a part any more. English pages keep the exact message. An unknown message follows a translated "An error has occurred".
A failed sign-in shows translated advice by its status, and the cause in English, marked with `lang`, for the operator.

## What went wrong

- A script replaced the literals, and missed three. The test of unused keys found two. The third, "Reconnecting", was in use elsewhere, and only a search found it.
  No test finds a new English literal in a script; one does in the HTML.
- On a phone the selector first wrapped to a second row, which only a screenshot showed.

## Limits

A model wrote the translations, and no native speaker has read them. Chinese is simplified, and Portuguese is Brazilian. The speaker's page, which a guest also sees, is English.
