# A suspended key used up its owner's share, and other signers' denials

A model that tested the promises sent 19 requests of 56 KiB a second with a suspended key. They were ordered, to be denied, on the principal's account in
the mempool, and the active key's requests were shed. The limit of 20 a second counted requests of any size, and one key could take all of it.

Rules version 4 refuses a suspended key whose principal has an active one, so its requests take no capacity. Under any version, a member now limits suspended signers to
20 units of cost a second, and reserves half of the burst for the principals that stay within one unit a second.

A separate mempool author for inactive keys was not built: it would give an attacker more authors than the congestion rules allow for. So before rules version 4,
a faulty member can still forward a suspended key's requests on its principal's account.

Test: `TestSuspendedSignerIsLimitedByCostAndLeavesOthersTheirDenials`.
