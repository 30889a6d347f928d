# A running verifier accepted retired keys after `council update`

**Found by** a model that tested the Go packages with real members.

**Symptom.** A service with `NewVerifier(LoadCouncil(path))` accepted a certificate of retired keys, which `bulwark verify` refused with the same file.

**Cause.** It read the file again only when its confirmation was about to become stale.

**Fix.** It checks the file's size and its confirmation once a second, and parses the file when the size has changed. A verifier with `NoMaxPinAge` still reads no file, since its caller decides which changes to follow.

A council that had followed a change also lost its file, so its verifier became stale after 30 days however often that was confirmed. It now keeps the path.

**Tests.** `TestRunningVerifierFollowsAnUpdateOfItsFile` and `TestVerifierRefusesACouncilFileThatIsNotConfirmed`.
