# A guest who expired on air left the meeting unverified

**Found by** the check `event_rules` of a tester (a model), after the fix of O12.

**Symptom.** Export, backups and restores exited with 3: "was on air or had unsent media at its last contact". The guest could not reconnect.

**Cause.** The servers closed the session at the expiry while the program still believed that it was on air, so its epoch never got a closing report.

**Fix.** 5 s before the expiry the servers tell the guest that the meeting has ended, as at a return to the audience. The program sends the rest and its report. The session still closes at the expiry.

Rejected: a session that outlasts the token, since the link must end then. Also rejected: to excuse an expired guest in the export, which would give 0 without their unsent media.

**Cost.** A turn that runs into the expiry is 5 s shorter. A guest who is offline then, or needs longer to send, still gives 3 until a producer removes them.

**Test.** `TestRecordingIsCompleteAfterAGuestExpiresOnAir`.
