# W6: earlier screen returns

**Found by** a tester (a model) of the core.

**Symptom.** If two speakers share screens, a region that restarts or was partitioned stays on the earlier screen, and so can the programme.

**Cause.** The order of screens is one server's observation (`layout/presentation.go`), and has to be replicated. `TestRestartedServerShowsTheLaterScreen` is marked.

**Open.** No fix was tried.
