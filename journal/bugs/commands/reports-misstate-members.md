# Four reports misstated the members

**Found by** models that followed the runbooks and read the caveats.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A faulty new machine could hide that its predecessor was retiring. | `status` and `doctor` believed its list of transport keys. | Each earlier key that matters needs a handshake. | `TestMachineThatListsAKeyWhichItLacksHidesNoRetiringMachine` |
| Retiring machines raised alerts, and could silence those that take a median. | They exported the council as it was at their removal. | They export only the metrics of their disk. A label would have changed every rule. | `TestRetiringMachineExportsNoViewOfTheCouncil` |
| `status` counted a convicted member as spare. | It votes. | The margin omits it, but does not fall below 0 for that. | `TestStatusCountsNoConvictedMemberAsSpare` |
| A successor without a quorum showed no progress. | The refusal for an old block replaced the one with the count. | It has both. | `TestSuccessorResumesLoadingAfterARestartAndAdmitsALateMember` |
