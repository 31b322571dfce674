# n-stalled1: a stalled seed can cost its office a key frame

Open. The first member of an office without UDP stops reading its TCP connections. It tells its consumers that it is repairing their stripes, so they
lease after 410 ms and get new suppliers after 710 ms. Most runs lose 0.65 s of main video. The others lose 2 s more, probably the key frame that falls
into the change of suppliers; that was not traced.

`TestFirewalledOfficeOutlastsItsFirstMember/stalled_connections` passed by its seed. On seeds 1 to 18, a0db271 misses its 80% of main video six times
(worst 41%). With the later dial of backups it misses six times too (worst 20%), and seed 1 is one of them.
