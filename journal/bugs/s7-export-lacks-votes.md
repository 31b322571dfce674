# S7: One lost server in each of two regions took confirmed votes with it

**Found by:** a tester (a model) of the record of clients' requests.

**Symptom.** Two servers of different regions were cut off together, confirmed 10 votes and crashed. The export exited 0 without them.

**Cause.** Any two disks confirmed text, while the export tolerates one absent server in each region.

**Fix.** Confirmation needs two disks of one region, which can be another than the server's own. The only server of a region needs any second disk.

**Test.** `TestQuorumSurvivesTheLossOfOneDiskInEachRegion`.

**Cost.** Servers that reach no two disks of one region answer 503.
