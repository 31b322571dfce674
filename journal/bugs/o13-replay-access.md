# O13, n-replay1, n-replay2: access to a replay outlasted a removal or a key, and a second Publish took it offline

**Found by** testers (models) of text and the replay, and of the operator's tools.

| ID | Cause | Fix |
| --- | --- | --- |
| O13 | A file's URL accepted any token that its server had signed, also a guest's. | It needs the role of a ticket. |
| O13 | **Remove a viewer** took any text, and said that the person was removed. | Text with a space is refused. The answer says that it applies to exactly that spelling, since the servers have no list of the links that were issued. |
| n-replay1 | A ticket did not name the key of its link, so it worked for 4 hours after `rotate-key --retire`. | It names that key. |
| n-replay2 | Each publication cleared the digest, and its build could then fail. | Publishing a published replay gets 409. |

**Cost.** While an earlier key is valid, issuing a ticket verifies one more signature. Tickets of 1203d532 are refused, and their pages fetch new ones.

**Test.** `TestReplayRefusesAGuestsTokenANameAndASecondPublication`, `TestTicketEndsWithTheKeyOfItsLink`. No test reads the console's message.
