# `search --stability` used up 16 GB with six workers

**Found by** a model that ran the [adversary search](../../attacks-on-the-request-path.md).

**Cause.** Nothing leaked. A stress run keeps up to 850 MB alive, mostly the floods' requests and the members' disks. The command let the heap grow to three times the live data, so six workers could need 15 GB, where its help said 12.

**Fix.** The command sets Go's memory limit to 1.5 GiB for each worker. With three workers and seed 3, the largest heap in 200 s was 4,291 MB instead of 5,436, after 20 runs instead of 21.
`RunStrategy` also returned a pointer into the run, so a caller that kept the outcome kept the whole simulation.

**Test.** `TestOutcomeKeepsNoSimulationAlive` covers the pointer. The limit was only measured, since reaching it takes gigabytes and minutes.
