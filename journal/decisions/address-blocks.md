# Offices whose pages have different public addresses

## Problem

Pages were grouped by their public address. With IPv6, a pool of NAT addresses or no NAT, each page of an office was a home. Each measured the office's
whole uplink and was booked for it, and drew its own copy. In the simulator, 24 pages drew 19.6 copies, and workload 31063 had `audio_stall` without any fault.

## Options

| Option | Verdict |
| --- | --- |
| Presume that a /24 is a site | Rejected. A dial within a site also tries the public address, so the homes of one provider would look like a LAN. |
| Presume it after one successful probe | Rejected. Two offices can share a block. |
| Each address proves it with a dial that has only host candidates | Chosen. The same office draws at most 1.5 copies. |

A block without a proven pair costs one probe in 10 s. Workload 31119 went from 95% of its audio and 3% of its main video to 100% and 85%, with the changes of
[busy-server.md](busy-server.md). 31099 has 95% of its main video with and without the probes, and had `audio_stall` in one of four runs with them:
all its uplinks fail at once, and members of a site then spare its link. No real browser has made such a dial, and it needs mDNS.

## Faults that the changed timing exposed

- A page whose address changed could join with the previous result of STUN, and stayed without peers. It now repeats discovery when its last link ends.
- One retransmission timeout made a page avoid its only neighbor on the LAN for 15 s. That neighbor is now its last choice after 1.5 s.
