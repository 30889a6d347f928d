# `Client.ListEvents` no longer had its released signature

**Found by** a model that tested the connectors.

**Symptom.** A caller whose interface has the method of 263f522 would not compile.

**Cause.** It had gained a variadic parameter for the required roles.

**Fix.** That form is `ListEventsWithRoles`.

**Costs.** One more method.

**Test.** `TestListEventsKeepsItsReleasedSignatureAndRequiresNoRole`.
