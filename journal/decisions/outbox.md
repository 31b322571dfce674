# A page stores a request before it sends it

## The problem

Five faults, each seen in Chromium, had one cause. A page kept an unconfirmed request only in memory, and knew two outcomes: confirmed and failed.

| Steps | The page | The truth |
| --- | --- | --- |
| Change a vote while the answer is slow, and reload | The old choice "is counted" | The new one is |
| A cut-off server answers 503, and the retry elsewhere gets 409 after the closing | Refused | It counts when the partition ends |
| Ask by name, and reload during "Sending" | No invitation, since the question's ID was in the lost response | The author is invited |
| A retry is refused after the questions have closed | The form and its text vanish | It may have been stored |
| Accept an invitation, and reload before the answer | Nothing: the state lists only unanswered invitations | The producer waits for an accepted guest |

The last was found by looking for the kind. So were two in the console: a poll's nonce was lost in a reload, and a proxy's 504 was shown as a plain failure.

## The choice

`outbox.js` stores a request, and a count of its attempts that may have taken effect, before each attempt. Only a status below 500 takes one back. A request ends as
confirmed, as refused if the count is 0, or as unknown. A new page sends every request that is not refused again, with the same body. Votes, questions, replies and
the console's new polls use it. It replaced the panel's two maps of votes, the stored nonce, and the retry loops of three forms.

The servers needed two changes, or the retry could not settle anything:

- A retry of a vote that the server holds is confirmed also after the closing, as a question's already was. Its record repeats the stored ballot with its time,
  so the tally's digest does not change and final totals stay final. The page therefore keeps one revision for all attempts; it used to take a new one for each.
- A refused question's problem has its ID, so the author sees an invitation if an earlier attempt arrives after all.

## Rejected

| Option | Why not |
| --- | --- |
| An endpoint that tells a person's vote | The servers tell nobody how a person has voted, and a forwarded link would. A retry proves that its sender knew the choice. |
| Drop a vote that was answered with 503 | Its record can already be on a second disk whose reply was lost. A grow-only set needs a tombstone for that, which the same partition delays. |
| Compute a question's ID in the page | It needs `crypto.subtle`, so HTTPS, and a second copy of the text's normalization. |
| Send the console's commands again after a reload | "Go live" or "Unmute" could undo a later command. The console only stores that one was unanswered, says so, and its streams show the state. |
| One storage for all questions | An anonymous question's text would stay on the disk under its author's ID. It is in the tab's storage, so closing the tab ends its retries. |

## What remains

Every 5xx counts as possibly stored, also the 503 of an exhausted budget, which stores nothing. The page then says "may still count" of a vote that does not.
An unknown outcome is asked about again only at a reload. A vote that never left the laptop, and is sent when its page is opened an hour later, overrides one from a phone in between.
