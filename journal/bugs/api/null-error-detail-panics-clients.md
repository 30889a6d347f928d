# An error of 40 bytes from one member crashed every client

**Found by** a model that tested faults reported for comparable systems.

**Symptom.** `"details":[null]` made `request`, `exec`, `proxy` and the other commands panic.

**Cause.** Connect decodes that element to a nil pointer, which `FindRefusal` used.

**Fix.** It skips nil details. `FuzzResponse` feeds raw bodies, unary and streamed, to the generated client; 47,000 inputs found no other panic.

**Test.** The seeds of `FuzzResponse`.
