# n-caption6: words typed before Go live were aired

**Found by** a tester (a model) of the pages.

**Symptom.** A captioner typed before Go live and read "was not saved". After Go live the first word got 409, and the next one aired and exported the whole field.

**Cause.** The refused text stayed in the field, and each refusal moved the line's start to the present. That defeated the server's check of the start.

**Fix.** A line without a confirmed post leaves the field when it fails for good, and no start time is ever moved. The message quotes the text.

**Cost.** After another permanent error, such as a ninth language, the captioner types that line again.

**Test.** `TestWordsTypedBeforeGoLiveAreNeitherAiredNorExported`, in Chromium.

## Two confirmed captions that an export omitted: no bug

A load test with random faults (seed 78032) reported two captions that had got 200 during a region's partition and were not in the export. The guess was a mute on the other side, and a rerun confirmed it.

| Time, s | Event |
| --- | --- |
| 51.33 to 58.15 | Region `us` is cut off. |
| 52.42 to 52.46 | Region `eu` mutes speaker 3. |
| 52.45 | `us` confirms revision 2 of a caption of speaker 3. The export has revision 1, from before the mute. |
| 52.87 | `us` confirms a caption of speaker 3 that starts at 52.57. The export omits it. |

Both follow the rule of [O8](o8-caption-of-a-muted-speaker.md), which the manual states. The other 155 confirmed captions were exported as last confirmed. The test's check did not consider mutes.
