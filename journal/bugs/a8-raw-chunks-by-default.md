# A8: a default export had all backstage media

**Found by** a tester (a model) of the previous round.

**How it showed.** `chunks/`, with all backstage and muted media, lay beside the files to publish.

**Cause.** The export's intermediate files were part of its output.

**Fix.** `chunks/` is written only with `--raw-chunks`. Otherwise the intermediate files are encrypted, so a killed export leaves
nothing readable either.

**Test.** `TestDefaultExportHasOnlyFilesToPublish` and `TestUnfinishedChunkFilesHaveNoReadableMedia`.

**Cost.** Scripts that read `chunks/` need the flag.
