# G11: an agent with a deployment file refused the next meeting

**Found by** a tester (a model) of the operator's tools.

**Symptom.** Every such laptop answered 403.

**Cause.** The agent took the meeting's name from its file.

**Fix.** It takes the name and the title from the servers, and everything else from the file.

**Test.** `TestAgentWithADeploymentFileJoinsTheNextMeeting`.

**Cost.** If no server answers, the agent waits up to 5 s before it uses the last known name.
