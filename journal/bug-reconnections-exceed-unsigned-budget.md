# Unauthenticated reconnections can take 1.6 cores of a member

**Open.** The model that wrote the [API port's limits](api-port.md#known-limits) listed it.

**Cause.** A handshake draws 4 units from the budget of 2,000 a second, and the new connection gets 32 more that no budget pays for. Charging them would make a new client at the attacker's address wait 9 s instead of 1 s.

**Test.** `TestReconnectionsStayWithinTheUnsignedBudget` is an expected failure. It counts units in simulated time: 22,500 in the first second, against about 2,500.
