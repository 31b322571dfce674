# Networks that police UDP

## Problem

The TCP fallback was chosen only when UDP did not answer. With 64 kbit/s of UDP, handshakes passed and half of the audio did not.

## Design

`link/fallback` holds the verdict for attendees and speakers. Each role only says when its audio starves. From TCP, the selector
tests UDP with probes above the rate of audio, for longer than a policer's burst. A measurement of TCP before the move was not
built: it costs the same handshake, and an idle connection shows no rate.

An attendee moves 2 s after the policer starts, and returned 2.5 to 5 s after it ended (five attendees).

## What failed

- **Probes of full size.** A server pays for those last, so with 10% of the audience on TCP only one of five attendees
  returned within 45 s. Probes of 464 bytes have the share of a join's probes, and their trains are jittered.
- **Loss as the speaker's signal.** Key frames in a short queue lose 30% of the audio packets now and then, on a link of 1 Mbit/s.
- **A generous rate limit.** On a link that is narrow for both transports, a try of TCP loses all audio while it lasts.

A speaker's audio on time over 20 s, of which 12 s have the fault:

| Starved below | Uplink of 150 kbit/s | 200 kbit/s | 300 kbit/s | UDP policed to 64 kbit/s |
| --- | --- | --- | --- | --- |
| Never | 79.7% | 81.8% | 96.9% | 63.9% |
| 200 kbit/s of received media, and TCP is tried for 5 s | 55.0% | 56.4% | 58.2% | 91.0% |
| 72 kbit/s, and 3.5 s | 75.6% | 73.3% | 96.5% | 91.0% |
| 42 kbit/s (kept) | 79.1% | 80.6% | 96.5% | 91.0% |

A policer above the rate of audio and below that of video keeps a client on UDP, at a lower level. An attendee on TCP costs the
server a whole feed, and cannot tell that TCP would be faster.

## Remedies for a policer

A policer shows as loss without a queue. Each remedy ends when a probe passes:

| Loss | Remedy |
| --- | --- |
| On most paths into a page | The server feeds it over TCP. |
| Of most of an agent's audio | It moves to TCP. |
| On a path in a LAN | The supplier paces it, and the consumer relays no main video. A supplier with mostly such paths lowers its rate. |
