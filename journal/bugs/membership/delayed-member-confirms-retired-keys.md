# A delayed member with a stepped clock confirmed a retired membership

**Found by** a model that checked recorded runs against the promises.

**How it showed.** One of four members got its peers' traffic 2.5 times slower than it was sent, and its wall clock was stepped back by the delay. After a rotation, that member and one with the retired keys made `exec` run a used approval again.

**Cause.** Each old block fitted the wall clock, and so renewed the member's confirmation. `Clock.Confirm` also took the block as evidence for the step, so the member told clients that it was current.

**Fix.** A confirmation is renewed only by a block that is [recent by the monotonic clock](../time/clock-step-admits-forged-blocks.md). A block's time is only a lower bound of the present, so it now confirms a step back only within the
existing allowance of 1.5 s. A larger one needs the replies of f + 1 peers, which a round trip dates.

**Cost.** Members of 263f522 send no such replies. Beside them, a member that started with a fast clock follows its correction only after a restart.

**Tests.** `TestDelayedBlocksConfirmNoStepBack` and `TestBlocksThatAreHeldBackAreNotRecent`.
