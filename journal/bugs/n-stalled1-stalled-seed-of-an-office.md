# n-stalled1: a stalled seed could cost its office a key frame

The first member of an office without UDP stopped reading its TCP connections, and told its consumers that it was repairing their stripes. They got new suppliers
after 710 ms. The next seed then started with 700 ms of backfill on a line for three copies, lost packets and stalled too. A report of main video alone also left
the other stripes at the old supplier.

The standby already had the missing fact: its own connection delivered manifests while its supplier called its own late, so the line was not the cause. It now
acts as for a crash, and a member that reports its supplier on a LAN moves with all its stripes.

On seeds 1 to 12 of `TestFirewalledOfficeOutlastsItsFirstMember/stalled_connections`, main video rose from between 72.3% and 92.0% to between 97.7% and 98.0%.
The stalled member itself is 2%. The two changes were measured only together.
