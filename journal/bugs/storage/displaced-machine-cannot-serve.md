# A removed machine whose address was taken over could not serve its last intact copy

**Found by** a model in a trial of a removal.

**Symptom.** After a replacement at the same address, and damage on every member that stayed, the removal remained open until an operator copied the files.

**Cause.** The members knew a retiring machine only by its address.

**Fix.** Such a machine dials each member, from wherever it runs, and offers a stream on which the member asks. A member accepts that only from a key that a membership since the last
verified one has displaced, and keeps one unused stream for each. The data passes the same verification as any peer's, and counts towards no f + 1, so a leaked key costs only time.

**Rejected.** A setting with the machine's new address would need a restart of a member, as the copy does.

**Tests.** `TestDisplacedMachineServesItsLastIntactCopy` and `TestOfferedStreamNeedsAnAcceptedKey`.
