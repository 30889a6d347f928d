# Unauthenticated reconnections can take 1.6 cores of a member

**Open.** The model that wrote the [API port's limits](../../api-port.md#known-limits) listed it.

**Cause.** A handshake draws 4 units from the budget of 2,000 a second, and the new connection gets 32 more that no budget pays for. Charging them would make a new client at the attacker's address wait 9 s instead of 1 s.

**Attempt.** A connection that closed without a valid signature paid the budget for the credit that it had used, so that no handshake waited for an unused one. That had two costs, and was not kept.

- A new client beside 500 connections that only repeat the handshake waited 1.41 s, which breaks P7's bound and `TestUnauthenticatedConnectionsDelayNoRequest`.
- An honest client's connections that carry no request, such as those that confirm the membership, used 9 to 17 units each. With the handshake, a member would serve 100 to 150 of them a second instead of 500.

A member cannot tell those connections from an attacker's before it has done their work. So 500 new connections a second need at least 6,500 units, and no rule admits them within 2,000.

**Second attempt.** With a credit of 16 units, reconnections spent 12,500, and the reconnections of `TestUnauthenticatedConnectionsDelayNoRequest` failed it. With 8 they still spent 7,500. Neither was kept.

**Test.** `TestReconnectionsStayWithinTheUnsignedBudget` is an expected failure. It counts units in simulated time: 22,500 in the first second, against about 2,500.
