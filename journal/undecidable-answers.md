# Wrong answers that no member can tell from right ones

**Problem.** Several known issues look like missing checks. For each of these, two situations give every member the same inputs and need opposite answers, so a rule can only choose which one it gets wrong.

| Known issue | The other situation with the same inputs | The choice |
|---|---|---|
| Leases, freezes and quotas last too long after a suspension of all hosts. | A shared time source steps forward. Ending them would approve work on equipment whose lease still runs. | Deny. A restart of the members tells them which it was. |
| A lag or a lead shortens a later window. | Either time can be the true one, and any moment outside both windows' intersection is outside the approved window by one of them. | Allow only the intersection. |
| A short stop of all members of a log that is ahead ends every approval. | [A long outage](time-discontinuity.md) during which the clocks were corrected | End the approvals. |
| A `forbid` names `breaker.opn`, which nothing else names. | That action exists, and a permit on its group covers it. Actions are not registered. | Install it. |
| Two help-desk keys enroll a key of their own for an engineer. | The engineer has lost every key, and so can sign no consent. | Accept it, delay its reviews, and notify the owner. |

**Considered.** `CLOCK_BOOTTIME` separates the first pair only for a suspension by the kernel, and not for a paused virtual machine.
A stored boot ID with the monotonic clock would measure a stop without a reboot, which is then like a paused process. That fix is possible and was not built: it covers no power cut,
every council would have to store that reading in case its clocks are corrected while it is stopped, and a restored image of a machine has the same boot ID, so an error would keep an expired approval.
Demanding `--ignore-problems` for every new name in a `forbid` would make that flag part of the usual command, and it also waives the checks that find real mistakes.

Each has an expected failure, which the README names.
