# A refused passkey request was approved after the switch to rules version 6

**Found by** a model that checked a record of clients' requests against the promises.

**Symptom.** During an upgrade, members on rules version 5 refused client data in another serialization as malformed. The same bytes were approved 8 s later, after the switch.

**Cause.** Version 6 added a cause of refusal that can end, and that was missing from [the list](../../final-refusals.md#every-cause).

**Fix.** The switch counts as the activation of such signatures, so their IDs may be at most 2 s older than it. Before it, a member refuses them only once that is final, as it does an unknown key.

**Test.** `TestRequestThatWasRefusedForItsClientDataStaysRefusedAfterTheSwitch`.
