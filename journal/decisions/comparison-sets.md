# Judging a change to the mesh

## The problem

Outcomes flip between healthy and collapsed from seed to seed. Raising two settings by 1 ms moved the count of stalled workloads from 17 of 46 to 13, and their seconds under 90% audio only from 464 to 462.
Each earlier comparison had its own scripts, seeds and a private command, so none could be repeated. Marks of open bugs matched only a figure's name, so a redesign could have taken such a figure to zero unnoticed.

## The choice

- **Fixed sets,** in `scenarios/sets`. `bench simulate-set` runs each simulation in its own process, and `bench compare` prints the versions side by side. [The baseline](../measurements/comparison-sets-1b181d26.md) is 1b181d26.
- **The figure is seconds under 90% of the audio that is owed and due,** summed over runs. With owed audio alone, networks that cannot carry it would dominate: workload 7800034 plays 39% of its audio, and has 2 bad seconds.
- **Workloads have 150 attendees or more,** since none of the smaller ones stalled. The upper bound is for cost. Their seeds start at 7,800,001, on which nothing had been tuned.
- **Marks have a bound.** `WithMinimum` and `WithMaximum` compare the number in the message. The bounds leave room for the noise of an unrelated change, and none is looser than the digits that it replaced.

Three marked figures are already zero at times, so no bound can apply to them. n-campaign3 and n-region1 got unmarked assertions on the lower levels and on the mean, and X4 had one. n-starved2 asserts only that something happens.

## Good sessions and collateral loss

- A good session's first audio counts even if it was in the warmup. Leaving those out would follow the other figures, but would judge nobody's start in most scenarios.
- Its picture includes the first seconds, which `worst_picture_attendee` leaves out.
- Collateral loss is a share of the audio that was owed *while the attendee ran*, not of all. In `stalls-go-live` about two fifths of the frames overlap an own stall, so the other reading would be that much lower.
- A stall under 30 ms explains nothing, because the playout delay ends 40 ms before the deadline.
- A link's stalls are drawn when packets pass, so an idle link would have hidden them from the checker. The host therefore follows the same schedule by the clock.

## Limits

A run's floor does not shrink with `--scale`, so reduced runs understate failures of the floor. The quick set's `pause` has 1,600 pages and does not collapse after its pause; the full set has all 4,000.
One byte more in the servers' heartbeats moved main video in one run of `stalls-cluster` by 0.4 points. Smaller differences in single runs mean nothing.
