# n-tools9: a healthy laptop was reported as `peers_unreachable`

**Found by** a tester (a model) of connectors and reports, as a lead.

**Symptom.** In a rehearsal with two laptops in one subnet, of which one lacked UDP, the other was labelled `peers_unreachable`.

**Cause.** A laptop without UDP to the servers is still tried as a peer within its site. Both ends counted the failed assignments against themselves.

**Fix.** The cell notes which kinds of peer it has assigned. Failures with only peers that lack UDP no longer give the label.

**Test.** `TestLaptopWhoseOnlyPeerLacksUDPIsNotUnreachable`.

**Cost.** An isolated laptop whose assigned peers all lack UDP is `not_needed`.
