# n-input14: a track was dropped without a message, or refused for a false reason

**Found by** a tester (a model) of the clients and connectors.

| Symptom | Cause | Fix |
| --- | --- | --- |
| By SRT, PCM audio or VP9 video was missing live and in the export, without a message. | MPEG-TS carries them as private data, which counted as no media. | If a stream lacks audio or video, private data that no descriptor declares as subtitles or metadata is refused. |
| By RTMP, H.264 with two AAC tracks was refused as "not AAC". | Every unknown packet type of Enhanced RTMP counted as a codec. | Tracks other than the default one are ignored, as by SRT. Other packet types have their own message. |

Both cases pass on real processes. A lead that MP3 by RTMP exports nothing is no bug: that encoder is refused, and the message names the audio codec.

**Cost.** A stream with only video or only audio, beside undeclared private data, is now refused.

**Tests.** `TestMPEGTSTrackOfAnUnknownCodecIsRefusedUnlessItIsAFurtherOne`, `TestSubtitlesAndMetadataBesideOneTrackAreIgnored` and `TestFurtherRTMPTracksAreIgnored`.
