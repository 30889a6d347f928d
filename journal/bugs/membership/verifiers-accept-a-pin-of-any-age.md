# Package `certificate` and the TypeScript verifier accepted a pin of any age

**Found by** a model that collected the manual's caveats.

**Symptom.** An offline program with an old `council.json` accepted certificates of leaked retired keys for ever.

**Cause.** The limit of 30 days was only in package `client` and the commands.

**Fix.** `Verifier.Verify` applies it to a council from `LoadCouncil`, and reads the files again once it is reached, so a running program follows `council update`. The TypeScript verifier has the same limit, with `--max-pin-age` and `--membership`. A certificate's own transitions renew nothing, since retired keys could date them.

A council from `ParseCouncil` has no file beside which a confirmation could be, and at first had no limit. It is now dated by the start of its membership, as package `client` dates it. Such a program fails after 30 days
with an error that names `LoadCouncil` and `NoMaxPinAge`.

**Limits.** A confirmation that a fast clock had written lasted too long, which was [fixed later](fast-clock-prolongs-pin.md). A clock that is set back still prolongs a pin, so the limit is only as good as the local clock.

**Tests.** `TestVerifierRefusesACouncilFileThatIsNotConfirmed`, and "age of the council file" in the TypeScript verifier.
