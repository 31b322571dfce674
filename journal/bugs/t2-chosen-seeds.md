# T2: Four tests passed on chosen seeds

**Found by:** A tester (a model), by reading.

**Symptom.** The tests of failovers, of a third without peers and of unreachable replacements each ran on one to three seeds. With a third on
TCP, a failover left 52% to 56% of the main video on seeds 7 and 12, against a limit of 60%.

**Cause.** The picture of single attendees outranked the repair of a chunk that a whole subtree lacked. Other seeds lost audio for the
reasons of [K12](k12-failover-gap-on-tcp.md), or because a backoff shed audio that the floor could pay for.

**Fix.** A repair for six or more ranks above that picture. With the changes of K12 and [U8](u8-slow-start-on-tcp.md), the three tests of
package `campaign` pass with `-mid-size-seed` 201 to 220, which were not used for tuning.

**Test.** `TestFailoverWithAThirdOnTCPKeepsTheMainVideoOnSeed7`. The others run on six or ten consecutive seeds.

**Cost.** In a shortage, attendees on TCP lose their picture sooner.
