# The main job after the changes for offices and control traffic

`bench simulate scenarios/all-browsers.yaml --scale 0.15 --duration 80s`: 6,000 pages, default settings, and seeds that nothing was tuned on. No run has a violation.

| Seed | Commit | Egress, % | Mesh egress, % | Audio, % | Main, % | Good sessions, % | First audio and video at p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 77310 | 1b181d26 | 6.70 | 1.05 | 99.991 | 99.987 | | 1,127, 3,495 |
| | 940fd689 | 6.92 | 1.29 | 99.990 | 99.985 | 99.82 | 1,217, 3,495 |
| 77311 | 1b181d26 | 6.87 | 1.05 | 99.995 | 99.987 | | 1,187, 3,387 |
| | 940fd689 | 7.16 | 1.36 | 99.995 | 99.987 | 99.80 | 1,107, 3,407 |
| 77312 | 1b181d26 | 6.73 | 1.00 | 99.992 | 99.984 | | 992, 3,455 |
| | 940fd689 | 6.97 | 1.25 | 99.994 | 99.981 | 99.74 | 992, 3,071 |

Quality is unchanged, and **egress has risen by a quarter of a point** on every seed, all of it in the mesh. That misses the target of 1% for mesh egress, and on one seed that of 7%.
The further copies for large offices are the likely cause; that was not measured alone. The full size has not run on this commit.

## Seeds that are not traced

Of about 430 new campaign seeds, 12100072 and 12200020 show `cross_region_peer`, and 12100027 and 12100054 `liveness_picture`.

## Tests that follow chance

Any change of a packet's size or a timer gives every simulation another course. While three such changes were being merged, 3 to 8 of the pinned tests failed after each.
Most showed a real fault that their seed had avoided: a stall on TCP taken for a narrow link, a loss burst taken for a policer, a doubled floor, and a late resend.
They passed together only after such changes were stopped, and each fix acted only in its own situation. Making the allocator the default needs that time too.
