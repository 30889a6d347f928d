# Replaced tests

A review by a model that wrote none of the changes under review, apart from the rows that say "added here". It covers each
test of the first release (`0ca65fc`) that was changed or deleted by the time of this file. The method was to read
`git diff 0ca65fc -- '*_test.go' '*.txtar'`, to compare the lists of test names, and to run old workloads on the new code where
reading left a doubt. Changes of imports, names and signatures are left out.

## Weaker than before

| Test | What was lost | Now |
|---|---|---|
| sim `TestSlowWriteBeforeOutageLeavesBaseTimeouts` | Its text did not change, but `entryDelay` moved from the WAL write to the verifier, which a block of one entry does not use. No write was slow any more. | Restored: it delays one vote's write by exactly 1 s. |
| sim `TestLeaderThatPadsItsBlocksIsReplaced` | It required a view change within 6 s. Its successor requires a longest wait of 1 s instead, which is the new promise and is stricter for the client. But on slow members it also cut the honest load from 500 to 125 requests a second. With the old load the leader now stays, serves about 165 a second to each principal, and the rest wait for over 10 s. | The promise is gone by design: a leader owes a principal only its share, there 133 a second. Added here: `TestLeaderThatPadsItsBlocksServesEachShareOrIsReplaced` runs the old load and requires that share. |
| `internal/mempool`, 12 tests | Deleted with the package's rewrite. | Added here: nine promises have tests in `admission_test.go`, `intake_test.go`, `queue_test.go` and `timing_test.go`. Three were of rules that no longer exist: longer turns for a backlog, half a block for the normal class, and a limit on timed inputs by origin, which is now by principal. In place of the second, each class gives a principal only its share. |
| experiments `TestOverlaysBuild` and three tests of BLS | Deleted. The rejected designs are now patches against a fixed commit. | Accepted: they tested no promise of the product. Nothing checks that the patches apply. |
| console `TestPageInChromium` | It no longer checks the message for an index that is not a number. | Accepted: that text is now a search term. |

## As strict or stricter

| Test | Change | Why it holds |
|---|---|---|
| sim `TestLeadersCopyOfARelayedBlockIsNotVerifiedAgain` | No retry loop, and `Advance` runs after each copy. | Verification now starts in `Advance`, so without that call it could not fail. It still requires exactly one verification. |
| sim `setCapacity` | The delay per entry is in the verifier, not in the WAL write. | Rates and limits of the admission tests are unchanged. Blocks under 8 entries are now free, which only affected the slow-write test above. The leader no longer pays for its own blocks, but a quorum still does. |
| sim `TestLeaderThatOrdersOnlyTimedRequests` | Drops one forward mode instead of two. | The second mode no longer exists. |
| sim `TestDifferentLocksThenTenCrashes` | Votes within a site arrive. | Bundles need them, and they are too few for a QC. Its assertions are unchanged. |
| sim `TestPlantedBugs`, `TestSeeds` | Anchors follow the code; one more coverage counter is required. | The same 11 bugs and expected violations. |
| state `TestProposalWorkIsBounded` | Runs under rules 1. A proposal at the old limit is now refused for its cost, and still replays. | Both old outcomes are asserted. `cost_test.go` has the limit of rules 2. |
| state `TestOnePrincipalCannotFillATable`, `TestRemovedRowFreesItsReservation`, `TestOnePrincipalCannotBlockRevocations` | Run under rules 1. | Old logs need those limits. Under rules 2 they fail only because the limits are higher, which `budget_test.go` covers. It has no case for a revocation, and none for a freed reservation. |
| state `TestMembershipChangeSealsOncePerBlock` | Runs under rules 1. | Under rules 2 its only difference is that evidence against a retired key is refused, on purpose. Added here: it runs under both. |
| state `TestRetiredMembershipCannotCertifyARedemption`, `TestSnapshotMatchesGoldenFixture` | Run under rules 1, with the same assertions. | `TestRetiredKeysProveNothing` is stricter for rules 2. |
| state `TestBuildStopsAtTheSizeLimit` | Exact entry counts for three blocks, and a lower size limit. | Stricter. |
| statesync `TestRetiredMembershipCannotCertifyBeyondItsSeal` | Replaced by `TestRetiredQCProvesOnlyThePinnedSeal`. | It also refuses heights below the seal. |
| statesync `TestGoldenFormats` | Split between two packages. | The same two fixtures. |
| checkpoint `TestSplitCosignatureConvictsThroughGossip` | Replaced by sim `TestSplitCosignaturesAreLogged`. | That requires a conviction in the log, not only a report. It does not force both orders of arrival. The detector has moved out of the collector, and the simulator's checker refuses a false conviction. |
| audit `TestMonitorProvesViolations` | A violation no longer verifies under a council whose keys have rotated. | The old expectation was the fault. Both outcomes are asserted. |
| api `TestHandshakesArePacedAndFairBetweenHosts` | Another host may wait 3 slots instead of 18. The storm's least duration is 1 µs shorter, for rounding. | Stricter. |
| client `failover_test.go`, `overload_test.go`, `withholding_test.go` | "Primary" is renamed. | No limit, load or assertion changed. |
| enforce `TestStalePinIsRefusedUntilUpdated` | Replaced by `pin_test.go`, since a guard now follows confirmed changes. | An old file is still refused, and retired keys certify nothing. |
| enforce `TestRedemptionThatArrivesAfterExpiryIsDenied` | The delay is 3 s instead of 2. | The pin check that took the other part is gone. The assertion is the same. |
| cli `ceremony.txtar`, `governance.txtar`, `principals.txtar`, `review.txtar` | A separator, a diff prefix, a stream and two columns. | Each pattern is as specific, for the new output. |
| console `TestCertificateDownloadVerifiesAndNeedsAccess`; roster `TestTotalRowIsNotAResource` | Renamed and extended. | The old assertions remain. |
| certificate vectors; transport's unknown version; wire's fixture | The first unknown kind and version are one higher. | Those values are in use now. The peer protocol has changed on purpose. |
| promises `TestModelBoundsTheLeasesOfOnePrincipal` | 49,152 leases instead of 32,896. | The limit of rules 2, still exact. |
| repository's two import tests | Replaced by `TestPackagesDependOnlyOnTheirLayer`. | It gives every product package a list, and forbids `testing`. |
| membership benchmarks | Policies are cut to the cost limit. | The old ones are refused. They assert nothing, but their figures are not comparable. |

## Since the second release

| Test | Change | Why it is as strict |
|---|---|---|
| state `TestBlockOverTheCostLimitGetsNoVote` | A block that is too costly only by its estimates has its 22 signatures verified, where it had none. | Only authentic requests are estimated now. The count is exact, a block that is too large by its sizes still has none verified, and neither gets a vote. |

## Attack tests

These were not in the release, but reproduce attacks on it. `internal/sim/testdata/rules/attacks.txt` reverts each fix.

| Test | Finding |
|---|---|
| `TestFetchedBaseChainSurvivesViewChanges` | Members now vote for only 2 of the 32 blocks, and the test requires that. So it no longer exercises the cache across views. The transcript `cached_blocks` does. |
| `TestReplacedLeaderDoesNotRegainLeadershipThroughSealedBase` | It passed with its fix reverted: its schedule assumed timeouts that double, and one ordered request was enough. Added here: the leader may not return even once. |
| `TestLeaderCannotKeepRestartedMemberFromVoting` | It passes with its fix reverted, because the member now fetches fast enough to vote. Added here: `TestMemberThatCannotCatchUpHelpsToReplaceTheLeader`. |
| `TestForwardedObsoleteInputsDoNotDelayRequests` | It bounded wall time on real processes at 2 s. Replaced here, and [checked later](#second-check-of-five-late-changes): the same flood in the simulator, in all three forward modes, may add no more than a quarter to the verified signatures, and the longest wait is 200 ms. It no longer covers parsing in the connection's reader, whose rate `TestOnlyFloodingPeersAreReadSlowly` bounds. |

## Second check of five late changes

A check by a model that wrote none of these changes. It read each commit, and ran the tests of `27bbcc9` with faults planted where reading left a doubt.

| Test and draft | Finding | Now |
|---|---|---|
| sim `TestForwardedObsoleteInputsDoNotDelayRequests`, `d9e793f` | Weaker in one respect: the flood lasted 1 s instead of 8. The frames, their rate and the members are the same, the wait is 200 ms instead of 2 s, and it fails with its fix reverted. It counts signatures and no other CPU time; the strategy `obsolete-rejoins` has that. | It floods for 8 s. |
| sim `TestIdleLeaderStartsWithOneFullBlockInFlight`, `dec2c50` | Weaker. Exactly 1,024 entries became 1,024 to 1,477, where the code gives 1,144. It passes with the leader's limit raised by 100 or by 300. | Added: `TestIdleLeaderProposesOneFullBlockOfUntimedInputs` requires exactly 1,024. |
| audit `TestMirrorResumesAndIsReadWhileItGrows`, `311ea24` | As strict. It required about 900 entries to be kept. In 40 runs it required 1,136, which is exactly what was kept. It asks for less than before only if the last whole frame starts below 900, and that frame may be lost by design. | Unchanged |
| lab `TestRunningCouncilReportsViewChangesAndConvictions`, `6262de9` | The fault, its offset, the load and the assertions are the same. But it stopped calling `Machine.RunMembers`, and no other test passed that a fault. | Added: `TestMachineCarriesOutItsFaultSchedule`, which fails without its schedule. |
| Planted bug "two new views in one view", `d452eec` | As strict: the same violation is required of the checker, and is reported. It no longer shows that random seeds reach the bug. | Unchanged |
| Planted bug "no retransmission", `d452eec` | Stricter for the product: a certificate in 1 s with no view change, instead of any progress in 30 s. Any failure of the scenario counts as a catch, which is sound while it passes without the bug, as it does. No planted bug requires `no progress` or `no recovery` now. | Unchanged |

## Histories from members of the first release

The client no longer supports members without `GetHistory`, so `TestHistoryIsUnsupportedOnlyIfEnoughMembersLackIt` is deleted.
`TestOneMemberCannotKeepADecidedRequestPending` used such members to make the history fail. Its members now refuse the history instead, and it
still requires the denial together with the error.

## Second check of the changes since the second release

A check by the model of the [fault review](fault-review.md), which wrote none of these changes.

| Test | Finding | Now |
|---|---|---|
| client `TestOneMemberCannotKeepADecidedRequestPending` | As strict. It fails if `GetWithHistory` takes one member's "pending" when the history fails. | Unchanged |
| client `TestHistoryIsUnsupportedOnlyIfEnoughMembersLackIt`, deleted | Weaker. Its second half went with the code. Its first half, that one member which serves nothing does not fail a history, still applies. | Added: `TestMemberWithoutTheAPIHidesNoHistory` |
| state `TestBlockOverTheCostLimitGetsNoVote` | As strict about the vote, and it fails without the limit in either `Preverify` or `Execute`. The 22 signatures follow from the fix, and the sizes bound them. It did not run under rules version 3. | It runs under every version. |
| sim `TestForwardedObsoleteInputsDoNotDelayRequests`, `TestIdleLeaderProposesOneFullBlockOfUntimedInputs`; lab `TestMachineCarriesOutItsFaultSchedule` | By reading, each only adds a requirement. | Unchanged |
| Two planted bugs and four records that follow moved code | Each was compiled, and is still caught. | Unchanged |
| The planted violations of `test/promises`, and `TestQuorumSize` | By reading, the same violations under the shared checker's names | Unchanged |

The review changed two tests itself. `fleet.txtar` expects a CSV row for each of two resources instead of a JSON
array. The browser tests submit the search form with the keyboard instead of a click, with the same assertions and timeouts.
Another model read both changes. They are as strict, except that nothing now shows that no element covers the search button.

## Unit tests of the rules for load

Windows and progress took the place of credit, advance, the broadcast rate and the token buckets. The [second check](#second-check-of-the-rules-for-load-and-the-clients-budget) is below.

| Test | Now |
|---|---|
| mempool `TestDeadlineOfATimedInput`, `TestServingAPrincipalEarnsTimeForItsOtherInputs` | `TestProgressMovesTheDeadlinesOfATimedInput` and `TestOnlyTheDebtOfTheLastCostlyInputDelaysANewTimer`, with exact deadlines. A broad load now excuses until 8,192 units have overtaken the input, not for T. |
| mempool `TestAllLeadersShareOneExcuse`, `TestLaggingVoterExcusesANewLeader`, `TestSlowQuorumExtendsTheOverdueTimeout` | The extensions moved to the pacemaker: `TestConsecutiveLeadersShareTheDeadlineExtension`, `TestSlowQuorumAndHighLoadExtendTheOverdueTimeout`, rows of `TestEachCauseOfComplaintHasItsTimeout`. In mempool: `TestNewLeaderGetsANewDeadlineAndOvertakingLimit`. |
| mempool `TestOneInputStandsForManyWhereTheLeaderHasAnExcuse`, `TestBacklogIsPassedOnAtTheBroadRate` | `TestOneSampleStandsForAllSlowInputs`, `TestRebroadcastWindowOpensWhenTheLeaderServesOnlyTheSample` |
| mempool `TestTimedInputsAreLimitedToWhatALeaderOwes`, `TestLimitOfTimedInputsFallsWithTheOwedRate`, `TestColludersCannotHoldEveryTimerAfterTheLimitFalls` | The limits are constants: `TestTimedInputsAreLimited`, `TestColludersCannotHoldEveryTimer`. |
| mempool `TestCongestionShedsOnlyPrincipalsThatGetTheirShare`, `TestBudgetUnderCongestionFollowsTheCommits` | `TestPrincipalIsShedOnlyBehindABacklogThatTheLeaderServes`, `TestCongestionLimitsTheBudgetToWhatTheMemberCompletes` |
| mempool `TestEachFloodGetsHalfOf…`, `TestSharesFillASecondBudgetAndNoMore`, `TestPrincipalGetsALittleMoreThanItIsOwed` | The same with the new figures: `TestEachFloodGetsFourFifthsOf…`, `TestBasesFillASecondBudgetAndNoMore`, `TestPrincipalGetsHalfMoreThanItIsOwed`. |
| mempool `TestPastServiceIsNoExcuse` | Past service must excuse nothing after T, where it was 1.5 T. It no longer requires that a view change ends saturation, which now outlasts one by up to T. |
| pacemaker `TestMemberWithoutAQuorumSkipsNoLeader` | Its cause of complaint is an invalid proposal, since the pacemaker now judges the timers and runs none without a quorum. |
| api `TestShedPrincipalIsRefusedBeforeVerificationUnlessUrgent` | `TestOnlyPrincipalWithABacklogIsRefusedBeforeVerificationUnlessUrgent`, which adds the other refusals and the duration. |

## The client's budget

These tested rules that [client-stability.md](client-stability.md) replaced. The model that replaced them wrote these rows.

| Test | Now |
|---|---|
| client `TestHedgesDoNotEarnBackTheirTokensOnASlowCouncil` | `TestRisingLatencyIsNotAmplified` runs the whole client, and allows a gateway 0.3 copies a call where this allowed a third. |
| client `TestSlowCouncilLeavesTwentiethOfCallsForHedges`, `TestCallOfHealthyCouncilEarnsOneToken` | `TestCallEarnsTwentiethOfToken`: the same figure, in any state. `TestGatewayReachesHonestMemberInTime` requires a sufficient burst. |
| client `TestEndOfStallGrantsNoExemptionAtOnce` | There is no exemption. `TestLongStallIsNotAmplified` fails without the pause after a stall. |
| client `TestCallsOfSilentMemberFollowSwitch` | `TestCallsOfSilentMemberFollowSwitchWithoutTokens` requires the copy to be sent, not only due. |
| client `TestHedgeAtEndOfStallEarnsNothing` | The same assertion. Its call is now a submission and the probe, as in a stall. |

## Second check of the rules for load and the client's budget

A check by a model that wrote none of these changes. It covers the two sections above, every other test that changed with them, and the
history of the new fault tests. It planted 23 faults, of which 6 passed the tests that it ran for them. Each of those now fails a test.
No older simulator or lab test has a looser limit, timing, workload or seed, and no strategy file was changed or deleted. The simulated API sheds for 200 ms, as the real one now
does, and the stability search draws complaints and withheld votes as well.

### Fault tests that were loosened while the rules were written

| Test and draft | Finding | Now |
|---|---|---|
| sim `TestReviewOverloadOfCostlyRequests/few_principals`, deleted in a draft of `2b179c7` | It still fails. Twelve principals flood with costly requests, and a request sent 3.29 s after the load waits 264 ms. The limit is 250 ms after 3 s. The leader stays. | **Open.** `TestCostlyFloodsOfTwelvePrincipalsReplaceNoLeader` runs that load, and requires only that the leader stays. `TestRecoveryFromCostlyFloodsOfTwelvePrincipals` restores the limit, as an expected failure. |
| sim `TestReviewCostlyRequestIsNotOvertakenInTheWindow`, deleted in a draft of `2b179c7` | It passes. | Restored |
| client `stability_test.go`, a draft of `83cde99` | The limit for light clients rose from 1.3 to 2 submissions a request. In an overload they send 1.40 to 1.43, so 1.3 fails. | Both an overload and a rising latency have 1.3 again. |
| client `TestFrozenLeaderSiteDelaysNoCallPastViewChange`, a draft of `83cde99` | It lost half of its load's duration, and its limit of 2 submissions a request. | Both restored |
| client `TestOverloadIsNotAmplifiedAndEndsWithin3Seconds`, a draft of `83cde99` | Afterwards a light client may wait 250 ms instead of 75, and its median is unchecked. The old limits held in three runs. A gateway's limit fell to 35 ms. | The median must be at most 75 ms. The longest wait keeps P8's 250 ms: it was 53 to 58 ms in seven runs and 76 in an eighth, so 75 would fail at random. |
| sim `TestPrincipalBelowItsShareEarnsTheLeaderNoCredit` | As a known violation in `experiments/` it sent 500 requests a second, and now 250 and 290. At 500 it still fails, with a p99 of 641 ms under a leader that stays. | The share is now 300, so the bound excludes that rate. `TestPrincipalAboveItsShareEarnsTheLeaderNoCredit` restores it, as an expected failure. |

### Replaced unit tests

| Test | Finding | Now |
|---|---|---|
| mempool `TestOneSampleStandsForAllSlowInputs` | Weaker. It passed with a rebroadcast 9 ms early, and with a rebroadcast of proposed inputs. | Added: `TestInputIsNotRebroadcastBeforeItsTimeout`, `TestProposedInputDoesNotUseTheRebroadcastWindow` |
| mempool `TestPrincipalIsShedOnlyBehindABacklogThatTheLeaderServes` | Weaker. It did not admit a shed principal under a new leader. | Added as a row |
| mempool `TestNewLeaderProposesARejoinBeforeItsDeadline` | Weaker. The tenure is now compared in `replica`, and the simulator's rejoin tests passed with 2T and with 9T for 3T. | Added: sim `TestNewLeaderProposesARejoinAfterThreeDeadlines` |
| relay's cases of a new leader | Weaker. They set a flag, and the simulator's relay tests passed with a constant in its place. | Added: sim `TestNewLeaderSendsItsFirstBlockDirectly` |
| pacemaker `TestMemberIsIdleOnlyUnderAWorkingLeader`, moved to `peers` | Weaker. The case of a complaint was lost. | Added: sim `TestComplaintEndsIdleness` |
| The deadline extensions, moved to `pacemaker` | As strict. No test required that a member's own lag adds no overdue time. | Added to `TestLaggingMemberDoesNotBlameTheLeader` |
| member `TestOnlyFloodingPeersAreReadSlowly` | A follower's proposals are now read at 32 MiB a second, by design, like fetched blocks. The new row fails with twice that discount. | Unchanged |
| client `TestRisingLatencyIsNotAmplified` | It passed when hedges earned back their tokens, but `TestHedgeAtEndOfStallEarnsNothing` failed. Together they are as strict. | Unchanged |
| pacemaker's row "silent" | A complaint after 110 ms instead of 220, or 210 when busy, by design | Unchanged |
| The other rows above, and the tests that moved to `peers` and `labtest` | As strict where the rule still exists | Unchanged |

## Second check of the later changes

A review by a model that wrote none of these changes. It read each commit, and planted faults where reading left a doubt.

| Test and change | Finding | Now |
|---|---|---|
| mempool `TestEachFloodGetsFourFifthsOfWhatRemainsFreeOrOneInput` marks its principals as over their shares first. | Weaker. It no longer covered a flood's first burst, and passed when demand marked nobody. No test of the package failed without the limit on the new reserve. | Added: `TestFirstBurstGetsNoMoreThanAKnownFlood`, `TestReserveOfPrincipalsWithinTheirSharesIsLimited`. Added later: `TestShedPrincipalCountsAsOverItsShare`. |
| sim `TestReviewOverloadBesideAFlood/costly` and `TestReviewLeaderCannotThrottleTheRebroadcastWindow/no_claim` failed, and moved to `experiments/open-violations.patch`. | Weaker: nothing replaced them. The patch restores each as a row with its test's assertions. Their drafts are not in the repository, so the rows could not be compared. | Both are in the tree again, and pass. |
| sim `TestProgress*` need `-progress`. | As strict in CI, whose pattern selects all ten tests that the flag skips. A plain `go test` skips them. | Unchanged |
| overload `TestLoadReplacesNoLeaderAndFailsNoHonestRequest` needs `-overload`, and CI runs it alone. Beside other packages its two CPUs carried 384 requests a second, and the leader handed over as slow. | The load and the assertions are the same, and CI runs it. The setting is easier: it no longer covers members whose CPUs other programs take. | Unchanged |
| The console's browser tests press the tables' buttons with the keyboard, since a click probably missed one that had moved. | The same assertions. Nothing shows now that no element covers those buttons. | Unchanged |
| sim `TestDoubleVoteReportedByManyIsLoggedOnce` delivers two votes, where it handed over the proof. | As strict. Both forms fail if a second conviction is allowed, and both pass if the pool is not told that a report is obsolete. | Unchanged |
| The simulator's relay tests read a route from the last heartbeat. | `TestMemberThatDropsItsRelayGetsTheVotesThatItMissed` was weaker: only its old form failed when a new route waited for the next heartbeat. | It requires the announcement within 40 ms. That takes 30, and 60 with the fault. |
| logstore `TestHashesAndProofsMatchPackageTlog` and `TestProofsAndLookupsAt66BillionEntries` leave roots and consistency proofs to package tlog. | By reading, as strict for the code that remains: every node, and 1,000 inclusion proofs, are still compared. | Unchanged |

## Second check of the last changes

A review by a model that wrote none of these changes. It read each commit, and planted 15 faults in `consensus`, `mempool` and `pacemaker`. Four passed their package's tests, and each now fails one.

| Test and change | Finding | Now |
|---|---|---|
| consensus `TestTranscripts/long_chain` and `released_lock`: fetched blocks have a QC, and no longer go to the verifier. | As strict. The transcripts fail with three blocks in the verifier, and if a block that was found invalid skips its signatures. | Unchanged |
| promises `TestPromises` has an overload and more governance, and checks P4 from 0.5 s after a fault was really injected. | By reading, stricter. It enforces every check that it did before. The checks of P8 and `coverage` are new, and only unit tests enforce them. | Unchanged |
| promises `TestWaitOverItsBoundNeedsMoreThanFFaults` counts only violations of P7. | By reading, as strict: the old form ran no other check. Its ten rows are the same, and five are new. | Unchanged |
| enforcement `TestSudoAdmitsOnlyWithUnusedApprovalForTheHost`: the host grants its two commands. | By reading, the same assertions. A new test requires the refusal of a third command. | Unchanged |
| mempool `TestForwardWindowShrinksBesideOtherBacklogsAndKeepsTheOrder`, and the test of one peer's flood at the leader | As strict. The first fails if the window does not shrink, and the second has an exact, lower limit. | Unchanged |
| mempool `TestBlockStaysWithinItsLimits` has inputs of one unit. | Weaker. Every limit became a multiple of the cost, so it passed with a block over `MaxBlockCost`, and with no last input above `Cost`. | Added: `TestLastInputMayExceedTheLimitsButNotMaxBlockCost` |
| mempool `TestNewLeaderGetsANewDeadlineThatSaturationDoesNotMove`, and the row "starved flood that ends" | Exact deadlines for the new rules. The first fails if saturation moves the timer. A flood's deadline in that row is 580 ms instead of 500, by design. | Unchanged |
| mempool's two tests of resending: a timed copy goes out at a tick. | As strict. No unit test required that copy on a new connection. | Added: `TestPeersTimedInputIsResentOnANewConnection` |
| pacemaker's rows "silent" | 140 ms instead of 110, by design, and still exact. A row fails if silence counts without a timed input. | Unchanged |
| pacemaker `TestConsecutiveLeadersShareTheDeadlineExtension` times its third leader later. | As strict about the shared extension. No test required that the new allowance of T / 4 ends. | Added: `TestLeaderWithoutAnExtensionGetsMoreTimeOnlyForItsFirstDeadline` |
| sim `padding-leader-beside-a-busy-principal.json` has 1,750 requests a second instead of 2,000. | A lighter workload, in which the busiest principal is within its share. With 2,000 and no skew, one run had a longest wait of 522 ms. | **Open** for the skewed 2,000, which is the expected failure `TestOpenViolations/principal-above-its-share` |

## The checker's model of governance

A 20-minute run of `test/promises` on an overloaded council had 66 violations of `decisions`, and 20 of its 43 membership changes. Its record was lost, so this rests on
the report's counts and on a reproduction. The checker was wrong. The approval of change 21 got no answer and was never ordered, and the driver went on. The council
rightly denied the next 22 proposals for their sequence numbers, which the model did not track.

| Count in the report | Explanation |
|---|---|
| 23 missing changes | Change 21, and the 22 after it |
| 66 violations | Three for each of the 22: the proposal, its review, and "never decided" |
| 40 entries with `invalid_change` | Those 22, and one invalid change set from each of the 18 suspensions |
| 25 more cases of `decisions` than entries with a request | What the model still held as pending: those 22, and the 3 that the log left pending (121 less 118) |

Had change 21 itself been denied, there would be 23 such proposals and an odd number of violations. The council has three other grounds for `invalid_change` of a well-formed
membership: a reused key, a second membership change in the block, and a change of rules in the block. The load has none of them.

| Change | Why it is as strict |
|---|---|
| The model denies a membership that is not the next one, when it is proposed and when it is approved. It also denies a resumption whose principal's status changed while it was pending, which a late approval would have shown next. | It still predicts one outcome. `TestModelPredictsGovernanceAfterUnansweredCalls` runs the real state machine, and alters each entry to each other outcome. With the old model its first row has exactly 66 violations. |
| The driver repeats a membership proposal and its approval until they get a certificate, or until two minutes after the load. | Each attempt without an answer still violates `P6 clients answered`, and `membership changes` still requires every change. `TestMembershipChangesAreRepeatedUntilTheyAreAnswered` covers it. |

A model that wrote neither change read both, and ran nothing. The two new denials are rules that [formats-entries.md](../docs/formats-entries.md) already gave, and the model still predicts one outcome.

## Second check of the changes to progress, expiry and the client's retries

A review by a model that wrote none of these changes. It read each one, and planted 15 faults in `mempool` and `pacemaker`. Seven passed their package's tests, and each now fails one.
It only read the tests of the client and the simulator.

| Test and change | Finding | Now |
|---|---|---|
| mempool `TestProgressMovesTheDeadlinesOfATimedInput`: four rows have higher costs, 62 for 50 and 165 for 90. | Those follow the new rules, and their deadlines are the same. The unchanged row "costly input much later" became weaker: a cost of 90 leaves no debt, so it passed when a later input's debt moved a timer at any time. | Added: the row "input with a debt much later" |
| mempool `TestRebroadcastWindowOpensWhenTheLeaderServesOnlyTheSample` compares counts instead of inputs. | Weaker. It passed when the window took the newest inputs first. Its row "served principal" opens the window by design, and fails if a served backlog uses it. | Added: `TestRebroadcastWindowTakesOneInputOfEachPrincipalAndThenTheOldest` |
| pacemaker `TestConsecutiveLeadersShareTheDeadlineExtension` gets the extension back from a flag, which the harness sets. | Weaker. It passed when a leader got it back without a commit, and no unit test covered the pool's value of the flag. | Added: `TestOnlyALeaderThatCommitsGetsTheExtensionBack`, mempool `TestTimerIsInheritedFromALeaderChangeUntilItsCommit` |
| mempool's harness sets `CopyDelay` to the old delay. | As strict. No unit test had another value. | Added: `TestBusyMemberSendsItsCopyAtOnceWithoutACopyDelay` |
| mempool `TestHeldRequestsGetAsLongToDrainAsTheStallLasted` expects the forwarded requests to expire too. | As strict. It fails if held requests do not expire, and without the time to drain. | Unchanged |
| mempool `TestBacklogIsNotResentAndFloodIsNotBroadcastAgain` serves four quotas instead of one. The row "debt" of `TestOneSampleStandsForAllSlowInputs` proposes every 800 ms instead of 1 s. | The same assertions. The leader now owes more, by design, and rows with exact deadlines fail under either old rule. | Unchanged |
| mempool `TestForwardsAreBatchedOnlyWhileBusy` is deleted, and `TakeForwards` has no parameter. | The rule no longer exists. | Unchanged |
| client `TestOverloadIsNotAmplifiedAndEndsWithin3Seconds` allows light clients 1.3 submissions a request instead of 1.5. | Stricter. The client's other changes only add tests. | Unchanged |
| The simulator's gateways retry refused calls when others succeed. | No limit or offered load changed. Members get more retries, and a refused call may end sooner, as with the client. Like the gateways' hedges, a retry goes only to an honest member, which a client cannot know. The extra random draws change the run of a seed that has refusals. | Unchanged |
| mempool `TestOneSampleStandsForAllSlowInputs`: the row "overload" has 27 quotas instead of 26. | By reading, as strict: it still offers exactly the threshold, which rose by design. | Unchanged |
