# A removed member panics in a TLS handshake without a server name

**Found by** a model that tested the promises.

**How it showed.** A removed member closed such a connection, and so could not tell a client of the change.

**Cause.** `getTransportKey` dereferenced the nil that `Membership.Find` returns for a missing member.

**Fix.** It returns the zero key, for which the keyring presents any certificate. That covers a member that has not joined yet too.

**Test.** `TestRemovedMemberAnswersWithoutServerName`.
