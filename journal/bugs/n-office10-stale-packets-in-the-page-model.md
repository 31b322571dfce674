# n-office10: a restarted office relay lost its new links, in the simulator only

**Symptom.** On 4 of 24 seeds the pages of an office had 25% to 34% of their main video for 10 s after their relay's restart.

**Cause.** The model of WebRTC addressed packets by the receiver's association ID, which starts at 1 again after a restart. A page that closed its old association thereby
closed another page's new one. Real associations have their own ICE credentials and DTLS keys, so the relay was not at fault.

**Fix.** The IDs in modelled packets have an offset for each run of a host. All 80 restarts on the seeds 1 to 40 then keep all audio and over 70% of main video.

**Not kept.** Ignoring reports against a relay in its first 2.5 s helped on one of the four seeds.

**Test.** `TestRestartedOfficeRelayKeepsItsNewLinks`.

**Remainder.** Without outside UDP, the loss of a relay cost up to 0.06% of the audio in 4 of 48 runs. The next supplier's backlog looked like a full downlink, so pages did not ask
for lost manifests; [a stall is not congestion](../decisions/stalls-and-congestion.md) has the fix. `TestOfficeWithoutOutsideUDPKeepsAllAudioWhenItsRelayIsLost` covers it.
A false verdict of a policer did the same in 4 of 32 runs. Without both, 52 of 52 runs keep all audio.
