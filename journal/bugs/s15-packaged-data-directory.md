# S15: commands missed the data of a packaged server

**Found by** a tester (a model) who followed the manual.

**Symptom.** `--force-start`, `recording backup` and `recording restore` used an empty `data` directory beside `server.yaml`. A restore exited with 0 into a directory that the unit never reads.

**Cause.** Only the unit knew the data directory, from its environment. `server.yaml` named another.

**Fix.** Every command loads the file through `config.LoadServerWithData`. For a file at the unit's path it selects the unit's directory, if that exists or the host has the unit and no data yet.
If both directories exist, as after the bug, it refuses until `--data-directory` names one. The manual's commands are now those of a packaged server.

Removing the variable from the unit was rejected: an installed server would then start on an empty directory.

**Cost.** None at run time.

**Test.** `TestCommandsFindTheDataDirectoryOfThePackagedUnit`, `TestUnitPathsAreThoseOfThePackage`. Neither runs systemd.
