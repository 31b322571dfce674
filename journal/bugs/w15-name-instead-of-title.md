# W15, W16: a meeting's name stood in for its title, and a delay was not logged

**Found by** a tester (a model) who followed the manual.

**Causes.** A starting server answered `/api/meeting` before it had the schedule, and a page keeps its first answer. The first meeting's title was only in the deployment file, which
applies while that meeting is current. A live meeting made the schedule find nothing due, so there was no failure to log.

**Fix.** A starting server takes the title from its stored log. Answering 503 instead was tried: a tester (a model) showed that pages then could not open while their link's server was cut off. A start first copies the current meeting's title to the installation's log, which costs one entry. Each server logs a meeting that a live one delays, once.

**Later (W17).** An export from directories reads the title in the installation's log, which gets it at the end too. `TestExportOfABackupHasTheTitleOfItsMeeting` shows it.

**Test.** `TestMeetingsKeepTheirTitlesAndADelayIsLogged`.
