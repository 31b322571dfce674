# n-cue1: a second speaker page showed cues on a shared screen

**Found by** a tester (a model) of the clients.

**Symptom.** While one window of the agent's page shared the whole screen, another showed the cues and backstage cameras.

**Cause.** Each page knew only of its own share.

**Fix.** A page holds a Web Lock from the browser's dialog until the share ends. Every speaker page of that origin hides both while another holds one, and until it has first listed the locks.

**Cost.** None measured. A page in another browser or profile, or under another address, still cannot know of the share.

**Test.** `TestSecondSpeakerPageHidesCuesWhileTheFirstSharesAScreen`.

**Open.** Browsers let no page see another origin's capture. The agent or the servers could relay a share to the same speaker's pages, but only after a round trip, whereas the first picture is captured before the dialog returns,
and never to another speaker's page on that screen. That was not built. `TestSpeakerPageOfAnotherAddressHidesCuesWhileTheFirstSharesAScreen` is marked.
