# Why the search missed the attacks on manifests, and what it does now

The fifth release's search ran without finding that one leader could halt the council. Its attacker could withhold, delay and replay any message, but forged only the fields that someone had thought of.
It never sent a manifest in another member's name.

## Options

| Option | Result |
|---|---|
| An action for each known attack | On the earlier code, `invent` halts the council or gets an honest member penalized, and `scatter_forgeries` censors. They find nothing that their author has not imagined. |
| One action that changes any field, by reflection, and signs the result | It covers new messages without an edit. It changes one field of one message, so it would not have found the halt, which takes a cut and a manifest that match. |

Both are in the search, which combines them. The new actions run after the old ones in a search's first round, so the seeded test makes its earlier runs unchanged.
They did at first change the draws of the test that every variant is generated, which then missed two. Raising the weights of rare variants made it pass, but that fitted the generator to a failed test, and was undone.
That test now draws only the earlier actions, as before, and a second one draws all. The search below ran with today's weights.

## What the simulator does not show

These actions broke no bound on the earlier code either, so unit tests guard their fixes:

- `mislead`: on the simulated WAN a commit takes so long that a heartbeat reveals the two cuts first. The attack on real processes ran without a WAN.
- `provoke`: a simulated send costs 2 µs, and an earlier change had limited a reminder to f requests.
- `list_unorderable`: the checks slowed the blocks, but not beyond a bound.
- `invent` with the largest batches: a run does not measure a member's memory.

The search also missed a fault in one of the fixes, by which [members built different blocks](bugs/consensus/forgeries-stall-the-builder.md). That takes several runs of one principal with exactly placed inputs.

## Results after the fixes

A search of 7 minutes on 4 cores made 1,529 runs. Four strategies exceeded a bound, by 2 to 41%, and each does so on the earlier code too.
All four have light clients whose calls a Byzantine member withholds, and in their slowest calls over half of the wait comes before the admission, as in the open findings of the search.
Another 4,100 runs, with gateways and `mutate` on one kind of message, half of them beside a second of these actions or a withholding, broke no bound and no safety check.
