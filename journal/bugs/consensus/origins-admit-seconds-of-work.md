# In an overload, origins admit seconds of work

**Open.** A model that reviewed the request path found it, and another traced it in the simulator.

**How it shows.** On slow members, admitted requests wait 1 to 2.5 s, urgent ones over 2 s, and light clients' calls still fail after the overload.

**Cause.** An origin's limit ends whenever one commit makes room for its queue. A burst of commits also multiplies its estimate of the capacity.

**Attempt.** [A patch](../../../experiments/overload-limits.patch) corrects both, and about halves light clients' waits. It was not kept, because gateways then [recovered too late](../../overload-limits.md#why-it-was-left) at one seed of twelve.

**Test.** The README's known issues name the expected failures of an overload. The patch has unit tests of both causes.
