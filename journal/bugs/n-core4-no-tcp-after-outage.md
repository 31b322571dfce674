# n-core4: an agent whose network returned without UDP was silent for minutes

**Found by** a tester (a model) of the live core and access.

**Symptom.** After an outage of 8 s the network passed only TCP. Seven of twelve agents had not joined after 120 s.

**Cause.** The next attempt on TCP was drawn from 2 minutes, and drawn again at each restart of the discovery, every 2.5 s. The wait had no bound.

**Fix.** A restart keeps the pending attempt. Each follows the previous one by 8 to 24 s, so the handshakes cost at most about half of the egress
floor.

**Test.** `TestAttendeesRetryTCPAtBoundedIntervalsDuringAnOutage`, which also bounds the share that dials at one time.

**Cost.** In an outage of the servers of over 12 s, 6% of the agents dial TCP in each second instead of 0.8%.
After a simulated outage of 25 s, audio returned about 0.4 s later for 1,050 attendees and 1.3 s later for 3,500 (one run each). The cap held.
