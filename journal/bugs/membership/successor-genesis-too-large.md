# A council with a genesis above 28 MiB was assembled, and could not start

A model that tested the operator's tools grew a registry to 310,000 resources and made a successor. Every new member exited at start-up.

**Cause.** The genesis is one block, and the log store applied the size limit of an ordinary block. No command checked it.

**Fix.** A genesis may have 79 MiB, about 850,000 such resources, if its frame compresses to the usual 32 MiB. `council assemble` and `council successor` run the store's own check before they write anything.

**Costs.** A frame that claims to be the genesis can make its reader allocate 80 MiB instead of 32. Auditors of earlier releases cannot read a genesis above 32 MiB.

**Fixed later.** A larger registry had no successor, until a successor [loaded its state in blocks](../../successor-inheritance.md). A higher limit would exceed an auditor's buffer, which bounds what a faulty member can send.
A build with a limit of 1 GiB gained little: at 76 MiB for a million resources with a random serial number, two million compressed to 48 MiB, and exceeded the 32 MiB of an encoded frame.
And 329 compressed bytes that claim to be the genesis would make any reader allocate 1 GiB.
Splitting the genesis needs a new format, since frames hold whole blocks and are addressed by height, and the council ID fixes the genesis at height 0.
Importing the excess resources after the start was rejected: until then each would have its ancestor's attributes, so the successor could approve what its predecessor denied.

**Tests.** `TestGenesisMayExceedTheSizeOfABlock` and `TestOnlyAGenesisFrameMayExceedMaxFrameSize`.
