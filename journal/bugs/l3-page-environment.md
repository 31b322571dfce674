# L3: blocked cookies, a changed content type and the back/forward cache stopped the page

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| The page stayed at "Connecting". | With cookies blocked, reading `sessionStorage` throws. | The state of the history entry stands in, and survives a reload. | `TestPageWithBlockedCookiesPlaysAndReloads` |
| The module was downloaded 25 times in 90 s. | `compileStreaming` throws the same error for a wrong type as for a failed download. | Such a response is compiled from its bytes. | `TestModuleWithAnotherContentTypeIsDownloadedOnce` |
| A restored page did not join. | It had left the meeting at `pagehide`. | It reloads itself. | `TestPageJoinsAgainAfterTheBackForwardCache`, which sends the events itself |
