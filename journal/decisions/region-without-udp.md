# A region where three in ten have no UDP

Only servers can feed them, so the cap limits them. All figures are simulated: `no-udp --scale 0.6`, over the 25 s after Go live.

## The limit

The others play 1.85 Mbit/s each. A feed costs about 1.2 times its payload, and the mesh about 1% of the delivery.

| For all of the 30% | Payload, Mbit/s | Egress |
| --- | --- | --- |
| Audio and the picture | 0.2 | 6% |
| And the thumbnails | 0.8 | 20% |
| And main video | 1.85 | 37% |

The cap is 25% in every window of 5 s, and a window's delivery and egress both swing with key frames. So a cell's allowance is 20% of its mean delivery, and it plans up to 95% of that.
Thumbnails for all are therefore just at the limit, and main video for all is beyond any design. Only a LAN, an office relay or a raised cap changes that.

## What was below the limit

When credit arrived, all of them had only the picture, so the server's load was low and the tracker saw room for everything. The first ten that it promoted got main video, and kept it.
Their main video would have paid for the thumbnails of 21 others. A member that only the server can feed now skips no level unless the allowance pays for main video for all that wait like it.

| Seeds 1 and 2 | Their thumbnails, % | Their main video | Their picture | Egress | Its worst window |
| --- | --- | --- | --- | --- | --- |
| Before | 62.5, 57.4 | 7.8, 9.3 | 99.6, 99.9 | 16.6, 16.0 | 18.4, 18.0 |
| After | 76.5, 65.1 | 0, 0.4 | 99.95, 99.1 | 16.8, 16.9 | 18.6, 19.2 |

Their audio, and everything of the others, is 100% in all four runs. Most of the missing thumbnails are in the ramp after Go live, which follows the credit.
Six points of the cap stay unused in the worst window. Spending them would take the reserve for rescues after a fault, and was not tried.
