# A command that started in an outage took its key's comment as its principal

Found by a model that tested the clients.

- **Symptom.** `get` said "not found" for a logged approval, and `proxy` answered 503 until it was restarted.
- **Cause.** `findPrincipal` gave the council 3 s and then guessed, assuming that the next call would fail too.
- **Fix.** A command that signs or looks up by name asks for the whole `--timeout`, and `proxy` until it has an answer. Commands such as `status` need no name, and still work in an outage.
- **Test.** `TestScripts/key_owner`.
- **Cost.** For such a key, an offline `sign request` needs `--as`. So does a suspended principal who is to get a logged denial.
