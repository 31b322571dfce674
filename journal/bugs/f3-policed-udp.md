# F3: Policed UDP cost half of the audio

**Found by:** A tester (a model) of the previous round.

**Symptom.** With 64 kbit/s of UDP and unlimited TCP, an attendee or a speaker stayed on UDP.

**Cause.** TCP was chosen only if UDP did not answer.

**Fix.** Since 3e9d211 both move to TCP when audio starves ([policed-udp.md](../decisions/policed-udp.md)). On real processes both now have 100% of the
audio.

**Test.** `TestAttendeeLeavesPolicedUDPAndReturns` and `TestSpeakerLeavesPolicedUDP`.

**Cost.** Probes over UDP while on TCP.
