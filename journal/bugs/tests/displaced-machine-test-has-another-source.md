# The test of a displaced machine failed in 1 of 20 runs

**Found by** a model that repeated the new tests beside other load.

**Cause.** `TestDisplacedMachineServesItsLastIntactCopy` waits until three members report their damage. In that run they had repaired it within 1.4 s, before the displaced machine was started.
The only other source was the new machine, which had probably fetched the recent blocks from their memory. The members were right, and the test's premise was not.

**Fix.** The new machine stays stopped until the three have repaired their logs, so only the displaced one can serve them. The limits and the last checks are the same. It then passed 20 of 20 runs beside other load.

Restarting the three to empty their memory was tried first. Those runs did not end within 70 s, which is not traced; all three then had the same damaged segment and no source.
