# What a raised cap counts on

With 400 attendees all on TCP, the floor pays for the audio of 84, and 316 wait. An operator may raise the cap. One simulated run each.

| The added points count on | Raised to | Result |
| --- | --- | --- |
| Delivery, like the configured cap | 200% | No change in 20 s. Audio from a server costs 18 kB/s and delivers 6, so 200% of the delivery stays under the floor. |
| The whole programme for each attendee present | 50% | Everybody has audio and the picture. |
| The same | 200% | Everybody has audio after 1 s, and main video after 10 s. |

The second rule was chosen. It also needs no change of the pool: a cell reports the added points as delivery.

I had expected the floor to serve about 150. The audio stripe carries every video digest and the signatures, also to an attendee
who gets no video, and the plan books only three quarters of the floor.
