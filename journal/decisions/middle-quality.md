# A middle quality, and a thumbnail of the screen

**Problem.** An attendee who could not take 2.5 Mbit/s fell to 150 kbit/s. During a presentation, that was the presenter's face and not the slide.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Levels | Two: middle video with the thumbnails, and without. | One with thumbnails: 640 kbit/s, four thumbnails of 164 and the manifests are 1.5 Mbit/s on the wire, so the target link cannot carry it. One without: links of 2 to 3 Mbit/s would lose thumbnails that fit. Both by calculation. |
| Recording | Both new kinds are live only. Stored formats and the on-air rule do not change. | Recording them: more disk, and resends of a lower copy on the uplinks that are too narrow. |
| The screen at thumbnail quality | A fifth kind, 640x360 at 150 kbit/s, on the fallback channel. `ChunkKey` gives it one bit of the counter. | The middle kind at a lower rate: the middle level would then get 150 kbit/s of a slide. |
| Who gets it | Attendees limited by their downlink, and promotions to main video that find no supplier. | A demotion for lack of supply still goes to thumbnails, because middle stripes need new links at the worst time. Not measured. |

The ladder is no longer ordered by cost: with four thumbnails, `MiddleLevel` costs less than `ThumbnailLevel`. The attendee skips a level that a better one undercuts.

## Results

`narrow-downlinks-hd`, Europe at scale 0.02 (200 pages), seed 1, 40 s after 25 s of warmup, one simulated run each:

| Figure | Without the layer | With it |
| --- | --- | --- |
| 1.5 Mbit/s: middle video, any picture, thumbnails | 0%, 99.7%, 89.5% | 96.2%, 98.5%, 0% |
| 2.5 Mbit/s: the same | 0%, 99.3%, 85.2% | 92.4%, 97.8%, 78.8% |
| Audio of those two classes | 95.9%, 94.3% | 95.7%, 95.4% |
| Egress share of the class at 1.5 Mbit/s, and of all | 3.6%, 2.1% | 4.6%, 2.3% |
| Main video of the other classes | 100% | 100% |

The lost audio was not traced. In Chromium, a page had shown 45 middle frames 5.4 to 7.4 s after its link fell to 1.5 Mbit/s, and 1080p 1.7 to 3.4 s after it widened (three runs).

**Cost.** The layer precedes main video on the speaker's uplink, so that needs 600 kbit/s more. On the backbone both have one class.

**Wrong guess.** The page seemed to drop frames that go backward, but its decoder renumbers timestamps. `framefeed` now hides a new quality's frames until they pass the old one's.

**Open.** At a load of 130 on 32 cores, one page of one run showed "Reconnecting" and got no main video within 90 s, before its link narrowed (n-quality1). It was not traced.
