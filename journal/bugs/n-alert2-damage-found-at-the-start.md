# n-alert2: damage that a server finds at its start raises no alert

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Two servers that started after 915 s each counted a truncated segment, and `MeshrelayFilesDamaged` did not fire.

**Cause.** The rule needed an increase within 15 minutes. The counter was already 1 at the first scrape, and the window had no earlier sample.

**Fix.** A positive counter also fires in the first 15 minutes of a process.

**Test.** The third group of `packaging/monitoring/alerts_test.yaml`.

**Cost.** Operators install the new `alerts.yaml`.
