# Sessions

## Problem

One session layer serves a server with 22,000 attendees and a simulator that moves about 2 billion
packets. It must take 2,000 joins a second, and must not let a spoofed address receive media.

## Cost of a handshake

`BenchmarkAcceptInitiation` measured 667 µs with `noise.DH25519`: 1.3 cores at 2,000 joins a second,
before any token is verified. The responder does four key agreements and one key generation, which at
the expected 60 µs each should have been 300 µs. The guess was wrong because `curve25519.X25519`
builds a `crypto/ecdh` private key on every call, and that computes the public key too.

| X25519 | One key agreement | One accepted initiation |
| --- | --- | --- |
| `noise.DH25519` | 137 µs | 667 µs (one run) |
| `cloudflare/circl` | 42 µs | 211, 225, 228 µs |

The runs were minutes apart on a shared machine, whose speed varied by about 30%. circl is the
default, and a test compares its results with the reference. The five curve operations are now about
85% of the time. Caching parsed `crypto/ecdh` keys was not built: Noise passes keys as bytes, so it
would need a cache of secrets, for at best 68 µs per agreement.

## Cost of a packet

The header carries an array index, so receiving needs no map. Send buffers come from one `sync.Pool`,
since 40,000 private buffers in a simulation would each miss the cache; that choice was not measured
by itself. Sending and receiving 1,208 bytes takes 1.0 µs with AES-GCM and 0.27 µs with the stand-in,
of which two CRC-32C passes are 0.18 µs. CRC-32 (IEEE) was no faster at that size (93 against 92 ns)
and slower at 100 bytes (33 against 18 ns).

## Key confirmation and addresses

The first plan confirmed the keys with an empty transport packet, and followed a peer's newest
authentic packet to any address, as WireGuard does. Both parts were dropped:

- Any attendee could then aim 2 Mbit/s of server output at a third party with one spoofed packet. A
  session now moves only after a token returns from the new address, which costs one round trip.
- An empty packet would use a counter and reach handlers, and if it were lost, a responder that speaks
  first would wait forever. The path proof has its own nonce range and is retransmitted.

## Failures found in review

- `noise.HandshakeState.ReadMessage` does not roll back after a key agreement error. One response
  with a low-order point would have broken a dial for good. The initiator keeps its ephemeral key and
  rebuilds the state, at most 16 times.
- Each repeat of an initiation first extended its cached response for free. Anyone can make valid
  initiations to a public key, so 16,384 of them, repeated every few seconds, filled the cache and
  stopped all joins. A test reproduced it. An extension now passes the same rate limits as a handshake.

## Clock offsets

A minimum over a window of round trips was rejected by arithmetic: if an uplink queues 400 ms for
longer than the window, the offset moves by 200 ms. The estimator instead keeps the tightest bound
from each direction and widens it at the greatest drift rate. In the tests, with 3 ms of mean jitter and
one sample a second, the error stays under 5 ms at 200 ppm for 3 hours, and under 10 ms through 30 s of
that queue. The price: a step smaller than the round trip is not provable, and is absorbed at only
0.4 ms a second.
