# n-restore1: confirming the deletion of a sound check deletes the real meeting

Found by a tester (a model) of saving, backup and restore.

**Symptom.** `recording delete` asked about a sound check. Answered after the meeting had been held and ended, it deleted everything, in 2 of 2 runs.

**Cause.** The command prepared the deletion again after the prompt, and did not compare it with the confirmed one.
`meeting delete` and the console's Delete, End, Go live and forced start also acted on whatever state held at the answer.

**Fix.** `recording delete` refuses if the meeting has other media or another state. Each listed meeting has a revision, which `meeting delete`
and the operator's Delete and End send, and the server compares. The producer's page compares the stage before Go live.
A forced start asks again if a region has stopped answering. The dialogs for removals, peering, the cap, rehearsals and the retention are unchanged:
a late answer has the effect that they describe.

**Tests.** `TestConfirmationDoesNotDeleteAMeetingHeldAfterThePrompt`, `TestConsoleRefusesAConfirmationOfAnEarlierState`. The forced start's second question has none.

**Cost.** A resend during the prompt makes the operator repeat the command.
