# K5: Video was rescued before audio on a VPN and in shops

**Found by:** A tester (a model) of the previous round.

**Symptom.** `not-a-lan` had 603 `rescue_priority` violations.

**Cause.** Every subnet was planned as a LAN, so these attendees starved and asked for rescues without end. The rule of
[U3](u3-video-rescued-before-audio.md) probably ranked their audio last then.

**Fix.** Sites are measured since 3e9d211 ([measured-sites.md](../decisions/measured-sites.md)), and U3 removes that rule.

**Test.** `TestHomesInOneSubnetSupplyEachOther`, `TestShopWhoseLineFitsOneCopyHasMainVideo` and
`TestDemandForVideoCostsNoFirstRescueOfAudio`.

**Cost.** Packet trains within each site.
