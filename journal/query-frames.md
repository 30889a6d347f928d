# Query frames

Status: built.

## The problem

A device asks f + 1 members for each redemption, and [may not reuse an answer](device-confirmations.md). With 1,000 devices that is 645 queries a second at each of 31 members, five times its submissions.
