# n-cap1: the answers to admission checks were not debited

**Found by** `bench simulate-set`, in workloads 9620165, 9620124 and 9640124. All figures are simulated.

**Symptom.** Egress was 3% to 6% over the floor for 2 to 3 s after a pause of servers.

**Wrong guess.** It was put down to the allocator, which fills the floor, and to handshakes that a session debits late. Those are debited within a second, and were not the excess.

**Cause.** A trace of TCP's own bytes by port showed the HTTP requests with which attendees [verify their region](../decisions/server-selector.md). Their handshakes wait in no queue, and nothing debited them.
In 9620165 they took 280 kB/s while 300 pages waited in the queue, and 450 kB in the half second after the pause. In 9620124 they took 1.7 MB in 1.5 s.

**Fix.** An attendee posts its token with the check, and the server debits the answer, and a handshake once in 15 to 30 s for each subject. A request without a token is answered and takes nothing from the media.

**Rejected on paper.** A debit of every request lets anybody silence a region. A bound by the number of attendees misses those in the queue. A header with the token costs a page a preflight request.

**Test.** `TestRegionWithAFullFloorKeepsTheCapAfterAPause`, `TestAdmissionChecksDebitOneHandshakeForEachConnection` and `TestAdmissionCheckIsDebitedOnlyWithAValidToken`.

**What remains.** The debit follows the bytes, so a region whose checks alone exceed a window's room can still exceed it. A check that its attendee abandons before the request is not debited.
