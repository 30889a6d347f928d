# A proxy with a revoked key answered 503

**Found by** a model that tested the connectors.

**Symptom.** It answered 503, "perhaps used", where the guide has 403. So did a suspended proxy for a request with a body.

**Cause.** The council refuses such a key without a denial, and every refusal counted as an outage.

**Fix.** A refusal of the key in the dry run or in the redemption itself gives 403. One after the redemption still gives 503, since the approval may be used.

**Costs.** None.

**Test.** `TestProxyWithARevokedKeyAnswersForbidden`.
