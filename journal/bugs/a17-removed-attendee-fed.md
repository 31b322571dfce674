# A17: peers fed a removed attendee without end

**Found by** a tester (a model) of access and commands.

**Symptom.** A program that had stopped reporting to its server still got all audio 120 s after its removal.

**Cause.** The cell told only the present neighbors of a member. A link outlives the membership and the assignment that created it, and a supplier's
change of server.

**Fix.** After each removal, and 4 s after a join in a meeting with removals, a cell asks each member for its consumers, and disconnects those that
are no members. Disconnecting at every membership timeout was rejected: it would miss earlier suppliers, and cut attendees off in each failover.

**Test.** `TestPeersStopSupplyingARemovedAttendeeThatIsNoMemberAnyMore`, with and without a failed server.

**Cost.** A new message. An attendee that is changing servers at that moment loses its old suppliers. A meeting without removals sends nothing more.
