# What 1,800 further campaign seeds showed about delivery

**Found by** the campaign, from seeds 7200000 and 8000000, and seed 7000733.

## n-office11: a firewalled office waited 20 s for a server

**Symptom.** In seed 8000445 all servers restart. The office's first member moved to the fallback region and played, and its three consumers had nothing.

**Cause.** The new cell saw a lone member without peers, and sent it excerpts of the manifests, which are never passed on. The consumers heard their supplier, had no sign of a server, and waited for their blind dial.

**Fix.** A member that has reported consumers in its `Join` gets whole manifests. **Cost.** Those bytes, for 3 s or the length of a recovery.

**Test.** `TestFirewalledOfficeFollowsItsFirstMemberAfterTheLossOfAllServers`.

## n-failover10: a new dial replaced an established primary

**Symptom.** `rescue_priority` in seed 7000733: a server ignored requests for audio on a session that it had replaced.

**Cause.** A search found a server while the attendee waited in an outage. The discovery that followed dialed again, and overwrote that session without closing it.

**Fix.** The discovery keeps an established primary, and a dial closes the one that it replaces. It costs nothing.

**Test.** `TestAttendeeKeepsThePrimaryThatItFoundDuringAnOutage`.

## n-removal2: a supplier that was cut off fed a removed attendee for over 10 s

**Cause.** A cell asks a member for its consumers only 4 s after its join, or 12 s in a recovery, so that they can join too. A supplier that had been cut off during the removal was asked too late.

**Fix.** The question comes at most 7 s after the removal. **Cost.** A failover within those 7 s can close links whose consumers have not joined yet.

**Test.** `TestSupplierThatRejoinsAfterARemovalDropsTheRemovedAttendeeInTime`.

**The removed attendee never learned of it.** In seed 8000804 it played for 13.5 s after a restart of all servers. A refusal is final once two servers agree, and in an outage it dialed the same one for ever.
So would an attendee that one server refuses because of a wrong clock. It now dials another. `TestRemovedAttendeeLearnsOfThatAfterARestartOfAllServers` shows it, and it costs nothing.

**Open.** An attendee that reaches no server, or ignores them, is stopped only by its supplier. That seed's removal was complete 2.4 s before the restart, and the suppliers had been cut off. A cell cannot tell the removed consumer
from those that have yet to join, and the floor pays for their handshakes only over 12 s. So the promise needs either a cut of all those links, which ends the recovery of a large region, or
a consumer's identity at its supplier, which is a new part of the protocol. Neither was built. `TestSupplierDropsARemovedAttendeeInTimeAfterARestartOfAllServers` is marked.

## n-outage8

Seed 7200301 is [fixed](n-outage8-two-regions-with-equal-logs.md).

## Not fixed in the checker

Most of these were [traced later](n-campaign13-delivery-seeds.md).

Seed 7200225 reports `backbone_duplicate` for a speaker whose only running server is blocked for it alone. Seed 8000594 has `cross_region_peer`, and 8000568 misses its limits with a fallback region 169 ms away. Neither was traced.

In seed 8100443 (`--faults=3,4,5,6,7,8`) `rescue_priority` is reported for audio of a timeline that the server had left 100 ms before: two restarted servers chose a clock, and another one 1.6 s later.
The checker forgets a timeline only when the server next sends a status or a manifest. Why the clock changed twice was not traced.

Also open and untraced: 9000140 (a firewalled office has 42% of its audio), 9000621 (`backbone_duplicate`), 9001253 and 8100733 (`cross_region_peer`).
In 9001314 both servers lose their disks, and a speaker is not heard afterwards. Its move on stage was probably lost with them and not repeated by the campaign.
