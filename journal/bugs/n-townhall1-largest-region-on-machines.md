# n-townhall1: large regions on machines

[The runs](../measurements/full-size-on-machines.md) have the figures and what is known of the causes.

- In the one run of `town-hall`, which is invalid, India's 45,000 played no audio for 5 s and under 90% for most of 28 s. Its cells were short of processor time before the testbed failed.
- In the valid run of 40,000, the kill of a server cost North America's main video for 17 s, where `recovery_s` should be at most 3.

No test is marked, since both need dozens of machines.
