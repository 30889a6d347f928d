# Package `certificate` and the TypeScript verifier accepted a pin of any age

**Found by** a model that collected the manual's caveats.

**Symptom.** An offline program with an old `council.json` accepted certificates of leaked retired keys for ever.

**Cause.** The limit of 30 days was only in package `client` and the commands.

**Fix.** `Verifier.Verify` applies it to a council from `LoadCouncil`, and reads the files again once it is reached, so a running program follows `council update`. The TypeScript verifier has the same limit, with `--max-pin-age` and `--membership`. A certificate's own transitions renew nothing, since retired keys could date them.

**Limits.** A council from `ParseCouncil` has no file beside which a confirmation could be. Dating it by its membership's start would stop every such program after 30 days with no way to renew it, so its caller checks the age.

**Tests.** `TestVerifierRefusesACouncilFileThatIsNotConfirmed`, and "age of the council file" in the TypeScript verifier.
