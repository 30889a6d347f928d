# Two spellings of one address passed as distinct

**Found by** a model that tested the storage.

**Symptom.** `put-members` accepted `127.0.0.1:04803` or `localhost:4803` beside `127.0.0.1:4803`.

**Cause.** `CheckDistinctAddresses` compared text.

**Fix.** It compares canonical ports and IP addresses, ignores a final dot, and takes `localhost` for `127.0.0.1`.

**Costs.** Two DNS names of one host still pass: the administrator's resolver may differ from the members'.

**Tests.** `TestAddressesAreComparedInCanonicalForm`.
