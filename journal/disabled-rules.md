# Testing that every rule is needed

## Problem

Five liveness rules of the first release could be disabled together with no simulator test failing. Nobody could tell
a needed rule from a leftover one.

## Options

| Option | Why not, or the result |
|---|---|
| A switch for each rule in production code | It adds states that no council should run in. |
| A general mutation tool | Not tried: each mutant needs a build, and the simulator's tests take 8 core-minutes, so only a named test per mutant is affordable. |
| One text edit for each rule, with `go test -overlay` and the name of one test | Chosen for about 350 rules, listed by a model that read the packages. Most were [deleted later](#why-most-records-were-deleted). |

## What the first run showed

Before any test was written, each edit ran against 10 to 20 s of the shortest related scenarios. They caught 17 of the
replica's 51 rules, and about a third of the pacemaker's. Most rules change only a cost or a margin, which no bound sees at
the loads that a short test can afford. So about three quarters of the records name a unit test with a fake host. Such
a test shows that the rule acts, not that a bound breaks without it.

Wrong guesses:

- Several early catches were chance: a test that was near its limit failed for any change of timing. One failed on the unchanged
  code too. A record therefore names a scenario only if that is about the rule.
- Three records named a saved search strategy, which stopped failing when other rules changed. They now name direct tests.
- Two attack tests still passed with their fixes reverted ([replaced-tests.md](replaced-tests.md)).

The new tests found two defects. A block over the cost limit that arrived as a proposal stayed invalid under a QC, which could stop a
member after an upgrade. And a late duplicate of a fetched block made a member discard the next reply, so 16 blocks took 290 ms instead of 40.

## Rules without a test

| Rule | Finding |
|---|---|
| `propose.go`: the leader's own check of `HasRoomInFlight` | At T = 250 ms the limit from the recent commits and the pace already keep it within a block of that. It could matter at a longer T. |
| `propose.go`: a full block shortens the interval | It needs over 44,000 entries a second from many principals without a WAN, or a full pipeline that then decides instead. Only a benchmark of capacity could show it. |
| `fetch.go`: the missing block is forgotten when no QC needs it | The strategy `reply-during-view-change`, for which it was added, passes without it. |

## Why most records were deleted

The records quote source text, so they tested the spelling as well as the behaviour: renaming five words failed 43 of 362, and a
rewrite of the liveness rules would have failed nearly all. They also did not show that the rules were right. Each had its test,
and together they let a flood replace correct leaders.

The files for `mempool`, `pacemaker`, `relay` and `replica` are gone; `27bbcc9` has them. The tests that they named stay, with
their limits. The planted bugs, `attacks.txt` and `consensus.txt` stay too: they guard safety and known attacks, in code that rarely changes.
