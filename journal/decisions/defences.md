# Showing each defence at work

## Problem

A defence that is never switched off may be doing nothing. `bench simulate --disable-defence` switches one off, and
`scenarios/failure-*.yaml` provoke its failure. The figures and plots are in [earlier-simulations.md](../measurements/earlier-simulations.md#the-three-failures).

## What the runs showed

No failure runs away, even with its defence off, because the others cover for it. Without leases, per-chunk rescues
carry a storm at three times the requests. Without congestion control, they carry a cascade.

The budget decides how bad it gets. Before cells lent each other their unused budget, a storm without its defence
left Europe at scale 0.1 with 81% of its main video, and 52% for seconds on end.

`stale-maps` itself shows nothing with its defence off: 99.98% main. On the links of `all-hands` few attendees relay,
so random departures rarely hit one. The failure scenario uses home links, where most do.

The count of attendees that ask for a rescue in one second is a weak sign of a storm. Half of them ask for a chunk or a
parity at every key frame of a distant speaker. The storm differs in what they ask for: whole stripes.
