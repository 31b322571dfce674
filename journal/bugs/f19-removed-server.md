# F19: Joined agents heard nothing after a server was removed

**Found by:** A tester (a model) of the operator's tools.

**Symptom.** After the first server left the deployment, joined agents played nothing, and the console showed 100%.

**Cause.** A server's ID was its position in the list, so agents verified manifests with the wrong key.

**Fix.** Since 3e9d211 IDs are stable and agents fetch the list ([server-membership.md](../decisions/server-membership.md)). The early attendee now hears
100% on real processes.

**Test.** `TestServersAreAddedRetiredAndRekeyedDuringAMeeting`.

**Cost.** An `id` for each server in the deployment file.
