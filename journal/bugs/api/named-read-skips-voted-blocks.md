# `principals NAME` showed the state before a certified change

A model that tested the promises saw `active` just after a suspension. Members took a start name to mean a later page, and skipped the wait for their voted blocks.

Every page of every listing now waits, since a caller can start anywhere and change members between pages. Under load that adds up to one commit latency to a page.

Test: `TestPageWithStartNameWaitsForVotedBlocks`.
