# The page model compared with Chromium

`go test -v ./internal/testbed/webrtcmodel` compares the model with figures of Chromium 156. With `-run ^TestChromium -calibration 45s`, it
measures them again through delaying and losing relays on loopback.

| Figure | Chromium | Model |
| --- | --- | --- |
| Bytes of the first 10 s of an association, sender and receiver | 3,934 and 3,801 | 3,950 and 3,788 |
| Bytes of an idle second, each way | 90 | 84 |
| Bytes for a message of 1,100, forward and back | 1,181 and 42 | 1,182 and 41 |
| p99 delay of one stripe over 20 ms, at 0.5% and 1.5% loss | 65 and 74 ms | 63 and 70 ms |
| The same over 40 ms | 124 and 173 ms | 123 and 163 ms |
| All media on one association, at 0.5% loss over 20 and 40 ms | 183 and 1,101 ms | 183 and 1,210 ms |
| The same at 1.5% over 20 ms | 365 ms | 723 ms, which is too pessimistic |
