# Tests that the fixes changed

A review by a model that wrote none of the changes. It read each test that was modified or deleted from `263f522` to `6c18a8f`, and each adapted or edited
case in `test/cases`. It ran none. Additions and changes of signatures are left out.

## Restored

| Test | Verdict |
|---|---|
| upgrade `checkStoredReaders` | The CSV rows of a repeated index must equal the fleet's resources. |
| upgrade `checkEarlyMemberIsRefused` | It requires a vote with the third release and a refusal with earlier ones, in the log since the restart. |
| cli `exec.txtar` | The genesis is 31 days old, so the default limit applies, and `council update` must renew the pin. Backdating the record would not suffice: a young membership is never stale. |
| membership `TestDeviceFollowsTheReplacementOfEveryMember` | The replaced member proves every change from the genesis. It may still be asked repeatedly. |
| case `durability/upgrade_check_misses_costly_policy` | It requires the cost in the output. It also passes with the first release as `PREVIOUS_PROGRAM`. |
| state `TestDecisionUsesThePolicyAndKeysInForce` | The old expectations run under rules 3. |
| state `TestRedemptionsBeyondTheSharedPoolAreChargedToTheirPrincipal` | It fills the table under rules 4 too. |
| state `TestRetiredKeysProveNothing` | A client's evidence is logged, and does not convict the current key. |
| state `TestResumptionNeverReactivatesAKeyWhoseRevocationIsPending` | `Check` must return `ErrInactiveKey`. |

The lab's `verifyDoubleVote` refused evidence against a retired key, which rules 4 log. It now accepts it: `TestLogCheckAcceptsEvidenceAgainstRetiredKey`.

## As strict, or required by the fix

| Test | Verdict |
|---|---|
| client `TestOneRequestMakesOneHandshakeAtNearestSite`, `TestColdHistoryTakesThreeRoundTripsAndAWarmOneTakesOne`, `TestClientLeavesPoolThatItCannotReach` | Required: a result now needs f + 1 members. The limits are unchanged, but apply only after a confirmation. A new test bounds a request without one. |
| client `TestHaltedCouncilIsReadWhileFaultLimitPlusOneMembersAnswer`, `TestReadFromFaultyAndStaleMemberIsRefused` | Required. The first accepted an entry that only one member returned, which is the bug. It now requires an unknown outcome there, and a result from f + 1 members within the same timeout. In the second, the stale member served the forged log, which is f + 1 faulty members; it now has its own, and three methods are checked. Both fail without the fix. |
| trustroot `TestDiscoveryFollowsTransitionsDespiteFaultyMembers`, deleted | Required. `poll_test.go` covers silent, denying and forging members. The fourth row trusted one member. |
| client `TestRetryGetsSameEntryAndOtherContentConflicts`; `principals.txtar`; state `TestSuspensionIsImmediateUnlessItWeakensGovernance`, `TestSuccessorKeepsStatuses` | Required: an inactive key gets a refusal, and each asserts its reason. |
| state `TestFleetIsRevokedSinglyOrWhole`, `checkMembershipChange`; `stale_proposal.txtar`; promises `model.go` | Required by rules 4. The first two keep the old expectation for the old rules. The model predicts one outcome for each entry. |
| enforce `proxy_body_test.go` | Required: an expired approval gets 410. |
| enforce's fixture; `TestIdleProxyKeepsItsPinWithinShortMaxAge` | As strict, with the confirmation record for the modification time. |
| audit `TestReportJoinsReviewsDecisionsAndUses`; consensus `rollback.txt` | Required: the old expectation was the bug. |
| audit `TestMirrorDiscardsHeadersForgedWithRetiredKeys` | Stricter: one update must report the forgery and succeed. |
| logstore `TestOpenKeepsCopyOfDamagedActiveSegment` | The damage is heavier, and the tail's copy is checked too. |
| crash `checkWriteOrder`, `TestProofFoundWithoutQuorumSurvivesAKill` | Stricter: the waiver is narrower, and no proposal can preserve the proof. |
| `alerts_test.yml`; mempool `TestLargeChangeSetWaitsForItsCheck`; `export_parquet_test.go`; console `process_test.go`; upgrade `stored_test.go`; `apitest` | The same assertions for the old inputs. |
| repository `imports_test.go` | Required: it allows the packages that the fixes import. |
| case `decisions/denial_triggers_approval` | The recheck requires the new set-up. Both outcomes are now exact. |
| case `limits/fleet_from_previous_release` | Stricter: it also requires a redemption before the suspension. |
| case `promises/tool` | As strict: it accepts evidence only against the keys that a new fault makes Byzantine. |

## Second review

By another model that wrote none of these changes, against `263f522` or the test's first form.

| Test | Verdict |
|---|---|
| enforce `TestRetiredKeysCertifyNothing` | Weaker, and restored. A valid redemption preceded `checkPinIsLatest`, which hid [a regression](bugs/enforcement/invalid-approval-leaves-pin.md). |
| enforcement `TestPasswordReachesNoArgumentOrOutput` | The same assertions, but the script now also writes to syslog. The test searches that too. |
| statesync `TestBackfillTrustsNoRetiredKeysBelowALostSegment` | Required: f + 1 peers now suffice, so only f serve the segments. A second test has exactly f + 1, so the limit is checked from both sides. |
| case `runbooks/archive_outage_blocks_backfill` | Required: `/readyz` now counts evicted entries during an outage. The count must equal theirs exactly, so a missing backfill still fails. The control is unchanged. |
| console `TestPageInChromium` | As strict. The page's path is now `/`, so the filter of foreign resources has the same value as the old expression. |
| console `TestRequestHistoryInChromium` | Required: the old text was the bug, and the new one is matched in full. It still opens a row with the keyboard. |
| console `clickElement` | Stricter than the key press: it fails for a covered element. It aims again only if the element moved before the press, and the page then gets no click. |
| enforcement `testdata/host.sh` | Stricter: a later sudoers file tries to extend the timestamp. |
| approvals `TestApprovalsExpireAfterAStartWithAllClocksAhead` | As strict: its set-up moved to a helper, which still checks the members' errors. |
| enforcement `TestExecLeavesApprovalUnusedForCommandOpenForWriting` | New. Its skip asks the kernel and not the product, so it hides no regression, and it ran on Linux 7.3. On a kernel that skips it, `exec` has [this limit](bugs/enforcement/exec-unstartable-forms.md). |
| state `TestRequestCompletedDuringAFreezeIsDecidedAfterIt` | Stricter: no longer an expected failure. It requires the decision within one recheck, and also after a freeze that expires. |
| state `TestRecheckDeniesNoRequestThatALeaseOrAQuotaBlocks` | Required: the request is now approved without another review. It also requires no decision in a recheck during the block. Other tests cover a repeated review. |
| case `governance/pending_lacks_blocking_reason` | As strict: only the order of two checks changed, and with the trigger both proposals are denied. |
| enforce `TestProxyPassesOnlyTheApprovedBody` | Required: a digest in upper case is now refused, and the test asserts that. Every old assertion runs with the digest in lower case. |

## Third review

By a third model that wrote none of these changes, against `4013a85`.

| Test | Verdict |
|---|---|
| mempool `TestRequestBehindASlowChangeSetCheckIsNotLate` | Stricter: exact waits replace an expected failure, and it fails without the pause. It calls the pool's hooks itself, and the simulator's tests of change sets passed if the replica never ended a check. The new `TestCensoringLeaderIsReplacedAfterAChangeSetCheck` fails then. |
| enforcement `TestExecCommandGetsEachSignalOnce` | Weaker only at the command's start, where [a signal can arrive twice](bugs/tests/exec-signal-test-races-start.md). It still fails if `exec` forwards a Ctrl-C. |
| membership `TestRotateAllKeysAndReplaceMembersUnderLoad`, cli `TestMembershipChangesUnderLoad` | Required: the last change of each [is now refused](bugs/membership/returning-member-leaves-quorum-halted.md) without `--force`. That flag also skips the quorum check, which their earlier changes and `TestAddAndRemoveMembersUnderLoad` still pass. The workload and assertions are the same. |
| case `record/returning_member_leaves_quorum_halted` | Required: it follows the refusal's advice. The change must then succeed, and the outage is the same. |
| clock `TestWallClockStepIsFollowedOnlyWhenConfirmed` | Required: a block that was an hour old confirmed a step back, which was [the bug](bugs/membership/delayed-member-confirms-retired-keys.md). Both results are exact, and `TestPeersConfirmAStepOnlyUpToAnHonestClock` has that step. |
| cli `TestImportOf4000EngineersIsAtomic` | The same assertions. The denial's cause may take 2 min instead of 3 s, a limit that was [the bug](bugs/decisions/denial-cause-dropped.md). |
| console's browser tests | The same assertions, and still 1 min for each wait for the page. Only the limits on a whole test are gone, which [included the build](bugs/tests/browser-tests-share-deadlines.md). The loop of `pressMouse` has its own. |
| client `TestRetriesYieldToNewCallsWithoutStarving` | Stricter: no longer an expected failure, with the same load and limits. It fails with a constant growth factor. |
| client `TestFalselyShedCallsMeetBoundBesideSlowLeader` | Stricter: the old load must meet the bound, as must three more. It fails if shed calls get no copies. It is now out of `-short`, and so of the race detector, like the other tests of `runClientGroups`. |
| client `TestShedBacklogDrainsAtCouncilCapacity`, `TestShedBacklogDrainsOldestFirst`, `TestWithheldCallsMeetBoundBesideSlowLeaderAndFlood` | New, and out of `-short`. CI runs them without the race detector. |
| promises `callClient`, `checkAnswer` | Stricter: only `ErrUnrefusedCopy` counts as a refusal, and only during a fault, an overload or a membership change. |
| audit `newSmallReader` | Required: its clock stays at the genesis, so every log would count as ahead. `log_time_test.go` uses the default `maxLogLead`. |
| cli `TestRetryOfAnImportSurvivesAChangeOfARowThatItLeftOut`; pacemaker `TestEchoedComplaintSkipsAFloodingLeader`; five strategies of `TestOpenViolations`; state's tests of old fleets and of a break's exemption | Stricter: no longer expected failures. A role lost before the switch is now in `TestNoChangeHidesTheReviewerOfAFleetFromRules2`. |
| `.ci/run` | The race detector and `TestPlantedBugs` have 20 min instead of 10. No limit within a test changed. |

## Fourth review

By a model that wrote none of these changes, against `3b080ef`.

| Test | Verdict |
|---|---|
| audit `TestFailedRepairOfLastSegmentKeepsActiveFile` | Required: its repair must fail, and [now succeeds](bugs/audit/mirror-never-reuses-kept-frames.md) unless both copies lack a frame. The assertions are the same. |
| crash `TestCrashPoints` | The same trials and deadlines. Under the race detector, fewer run at once on a machine with under 24 cores. |
| case `commands/expect_file_forms` | Required: it expects [the refusal](bugs/decisions/digest-case-evades-policy.md) of a digest in upper case, and an unused approval. |
| case `commands/report_memory` | Stricter: it writes the cursor's secret, and requires the delivery that it only printed. |
| case `trust/refused_request_is_approved` | The same assertions. It delays the first submission at any member, and not only at member 0. |
| sim `TestPlantedBugs/no_wait_for_recovery_replies` | By another model: the same edit must give the same violation, now [in a scenario](bugs/tests/seeds-miss-planted-recovery-bug.md). It no longer shows that random seeds find this bug. |

## Fifth review

By a model that wrote none of these changes, against `d65d89b`. It ran the simulator's tests with other seeds and with a planted bug.

| Test | Verdict |
|---|---|
| sim `TestLeaderOfFewPrincipalsHasHalfTheCostInFlight` | As strict: the old assertion follows timed inputs, and untimed ones have a lower limit. Neither form notices a doubled limit in `HasRoomInFlight`. `TestMembersPaceOnlyALeaderThatServesFewPrincipals` does. |
| sim `TestBacklogOfASplitReplacesNoLeaderOnSlowHosts` | Weaker for 13 members, and not required: the old workload still replaces two leaders at seeds 24 and 30. Only seed 1 of it now runs, as a passing test, which fails without the fix. |
| sim `TestOpenViolations`, four strategies that now must pass | Stricter: each fails without the fix, and its violation is gone at all 32 seeds. At two of them `slow-recovery-from-padding` replaces a correct leader, as it did before. |
| client `TestWithheldCallsMeetBoundAfterShortStall`, `TestWithheldCallsMeetBoundBesideSlowLeaderAndFlood` | Stricter: no longer expected failures, with the same load and limits. |
| client `TestWithheldCallsMeetBoundBesideSlowLeaderOfBusyCouncil` | A new expected failure. Its leader is slow by 250 ms, but it also fails at the other test's 130 ms. |
| api `TestLateSubmissionCongestsMemberForLimitedTime` | The same assertions, for a stream without a submission. |

## Sixth review

By a model that did not write `f61af49`. It ran the console's tests with planted bugs.

| Test | Verdict |
|---|---|
| `TestListsRefreshAfterAnOutageInChromium` | Stricter: four failed reads of each list instead of two, with the same limits. It fails if the duration of a call in an outage delays the next one. |
| `TestClickSurvivesARefreshInChromium` | It still fails without `await clickEnd`. It was weaker in one respect: with all timers stopped it passed with `MAX_CLICK_MILLISECONDS = 0`, which the old form noticed in one of two runs. The reviewer let timers under 500 ms run, and it now failed in both of two. |

## Seventh review

By a model that wrote none of `8524ad5`, `7e52ff0` and `0b0f35e`. It ran the tests with planted bugs.

| Test | Verdict |
|---|---|
| console `TestClickSurvivesARefreshInChromium` | Stricter. With `MAX_CLICK_MILLISECONDS = 100` it fails in both of two runs, and the previous form in neither. Both forms fail without `await clickEnd`. |
| console `TestCopiedCommandAndFrozenProcessInChromium` | The same assertions, by reading. It only logs more after a failure. |
| state `TestNewRequestsDoNotProlongThePassAfterAChange` | As strict: it fails if that pass ignores its `endIndex`. |
| state `TestNewRequestsDoNotProlongAPeriodicPass` | As strict for fleets, but it no longer covers single actions: no test in `recheck*_test.go` failed if their cursor ignored its `endIndex`. The reviewer added `TestNewRequestsDoNotProlongAPeriodicPassOverSingleActions`, which does. |

## Review of the tests of policies and successors

By a model that wrote none of these changes, against `12dbf6b1`. It ran the successor's tests with planted bugs.

| Test | Verdict |
|---|---|
| lab `Oracle` | Weaker: it accepted any `policy_error` that named a policy with an equality on the context, whatever the request held. The request must now have a value of another type, or a key in another case, for each such policy. |
| state `costPolicy` | Weaker: its shape `review` sent an integer to the new comparison with a set, so the benchmark timed a denial. It now sends a list, and `TestCostGrowsWithEachKindOfWork` requires a pending request. |
| state `getExamplePolicy` | As strict: before rules version 4 the harness has the earlier example's policies, to which the example only appended. |
| policy `TestUnknownAnnotationIsRefusedOnlyInANewPolicy`, cli `policy.txtar`, state `TestInvalidNewPolicyIsNotInstalledAndBlocksNoSwitch` | Stricter. The first still checks each name under rules version 4. |
| policy `TestHarmlessMistakesAreWarnings` | Weaker: it no longer showed that a new permit may name an unknown entity type. That is restored. |
| policy tests of random policies | As strict: they skip only the refusal of invalid literals, and the digests of the estimates are unchanged. |
| provision `TestGenesisHoldsARegistryOfAnySize` | It fails if the resources go in the genesis. Its registry has 4 MB and not 80 MiB, so it would miss a new limit on the size of `inherited-state.bin`. |
| state `TestSuccessorKeepsStatuses` | As strict: it fails if the export drops suspensions, and if it drops revocations. |
| membership `TestSuccessorKeepsADecisionThatIsOnlyInWALs` | As strict: it fails if the export drops suspensions. |

The reviewer changed cli `exec.txtar`, which sent `PERCENT` beside `percent`. The council now [denies that](restrictions-review.md), so the script sends such a pair that no policy reads.

## Review of the refusals, the reads and the approver proofs

By a model that wrote none of these changes, against `12dbf6b1`.

| Test | Verdict |
|---|---|
| client `TestBadRequestIsRefusedOnceEnoughMembersAgree` | Required for a new ID, whose refusal is final only after 2 s. The old limit of 1 s is restored for an ID that is older. |
| api `TestRefusedRequestsDelayNoOtherOnTheirConnection` | Needlessly weaker for replays, whose last answer was no longer timed. That is restored, also for unknown keys with an old ID. Only refusals that must wait are exempt. |
| client `TestRefusalIsUnknownOutcomeWhileMemberHoldsCopy` | As strict for the client: the same three reasons and assertions. The members' mapping of errors to reasons is in `final_refusal_test.go`. |
| client `TestSubmitSignsNoSecondRequestAfterFutureID` | Required, but it lost its scenario, a step of the client's clock. `TestSubmitSignsOneRequestAfterAStepOfTheClock` has it again, and counts the submissions. |
| cli `bad_input.txtar` | Required. Exit code 4 is also that of a timeout, so the script now requires the cause too. |
| promises `callClient` | Weaker: it took `ErrFutureID` as a refusal of any ID, and still accepted a final refusal of a future one. The checker now requires that error exactly for an ID in the future. |
| promises `maxStaleness` | Unchanged, and so weaker than the new promise. The client's reads, lists and retries now get no tolerance; a single member keeps its 3 s. |
| state's cost tests | As strict: `isTooCostly` requires `ErrTooCostly` where any error had passed. `TestFleetIsRefused` accepted any `policy_error`, and now checks the cause. |
| sim `findCostliestShape`, `attacks.txt` | As strict, by reading: the search ends at the same shape, and the planted bug disables the same condition. |
| state `key_status_upgrade_test.go` | Needlessly weaker: eight scenarios stopped at rules version 4, although all hold in version 5. They now run under both. |
| state `TestReviewedFleetsDoNotDelayThePeriodicRecheck` | Required, since the fix is outside the state machine. It submits the statement itself, and `TestMemberAsksForTheRecheckOfAFleetBehindABacklog` has the old backlog on real members. |
| client `TestColdHistoryTakesThreeRoundTripsAndAWarmOneTakesOne` | Required: the same round trips and margin, to the nearest quorum. One more round trip would exceed either limit. |
| client `TestColdAgreementAsksNearestMembers` | Stricter for the list, which has three round trips instead of four. The read from f + 1 members keeps its 104 ms. |
| client `TestDisputedEntriesDoNotDelayListPending` | Required, since two of four members are no quorum. Its limits fell from 20 s to 2 s and 500 ms. |

## Review of the holders and the retiring machines

By a model that wrote none of these changes, against `12dbf6b1`. It ran the tests with planted bugs, unless a row says otherwise.

| Test | Verdict |
|---|---|
| archive `TestDamageWithAnUnchangedListingFailsTheVerification` | Required: the old expected failure demanded that a listing show damage which changes no listing. The fault is the same. It fails if the verification accepts an evicted assigned segment, and if it counts evicted segments as whole. |
| statesync's three tests that shrink 13 members to 4 | Required, since one such change is now denied. All three fail without removed sources. The forged history's test had never shown that its frames were served, and now does. |
| membership `TestRotateAllKeysAndReplaceMembersUnderLoad`, promises `signHeader` | As strict, by reading: the same keys sign, and are only read earlier. A verifier that pins the genesis must still accept the forgery. |
| cli's two tests of `CheckLocalCopies` | Deleted with that check. `TestRemovedMemberRetiresOnlyOnceItsLastIntactCopyIsRestored` and `TestSegmentsMoveToTheirNewHolders` cover the loss that it prevented. Before the switch to rules version 5, `doctor` only warns where the commands refused. |
| logstore `TestOpenKeepsCopyOfDamagedActiveSegment` | As strict: it also removes `segment-start`, without which its path is not reached. It fails if the file is not kept. |
| logstore `TestEachUnusableActiveSegmentIsKeptWithoutReadingIt` | Stricter: it also requires the tip. It fails if the file is dropped, copied by reading, or kept under a name in use. |
| logstore `TestFlippedBitIsNeverServedAndIsRepaired` | As strict: it skips only a flip in the new `segment-start` under a running store, and fails if `Open` does not rewrite that file. |
| history `TestCouncilOutlivesItsOnlyArchive` | Without the holders, both of its parts fail. Its wait now also fails if a holder evicts. |

## Review of the clocks, the pin's age and the restart fence

By a model that wrote none of these changes, against `12dbf6b1`, by reading.

| Test | Verdict |
|---|---|
| clock `TestOutageThatHidesAClockCorrectionOpensADiscontinuity`, approvals `TestOutageThatHidesAClockCorrectionEndsApprovals` | Required, since nobody can measure the outage. The first keeps both old outages. The second requires the denial on real members, for the first outage only. |
| replica `TestLogTimeIsUnknownAfterARestartInAHalt`, audit `TestHaltBeforeARestartOfAllMembersHasAnUnknownAge` | Required for the same reason, with the old state. They also cover a WAL replay, a catch-up and a growing log. No Go test joins the member and the reader; a trial on real processes held. |
| audit `TestMirrorThatIsAheadAgesFromItsLastNewBlock`, `TestMirrorOfVersion1HasAnUnknownAge` | Stricter for a dated mirror and its copy. Slightly weaker for an undated one: nothing checks that old files turn "may be stale" into "is stale". Both set `stale`. |
| audit `TestUpdateWithoutNewBlocksLeavesAMirrorStaleInALogThatIsAhead` | Stricter: it requires exactly an hour, when the clock has reached the last block. |
| client `TestSubmitSignsNoSecondRequestAfterFutureID` | As strict, together with `TestSubmitSignsOneRequestAfterAStepOfTheClock`. A second request would succeed and fail the test. |
| `apitest.Connect` | Harmless: a test's own `MaxPinAge` wins, and `stale_pin.txtar` has the default limit on a genesis of 31 days. |
| `provision.Connect` | The commands `demo` and `dev` reach it. `demo` has just created its council, and `dev` only waits for the status of its own members. No decision of a user depends on it. |
| sim `checkEntry`, `checkNewStatement` | Stricter: a member with an undetected rollback is now checked, except for its view changes. |
| sim's adversary and `setComplaint` | Stricter: they also forge positions and fences. |
| sim `isBlockedByFence` | Weaker, as is the promise: one replacement of a correct leader is not scored. It applies only to a view in which the restarted member has a fence, is needed, and nothing was committed. The waits are still scored. |
| sim `TestSeededStabilitySearchFindsNothing` | As strict again: for a while it passed over one finding that the fence's schedule exposed. That strategy stays an expected failure. |
| sim `overload-of-slow-hosts` | Weaker: the earlier strategy, with 7 members and no Byzantine one, was deleted instead of joining the passing ones. |
| sim `TestStartupGraceCoversLateLeader` | Weaker: it now has a first start, where it had a restart of all members. A restart needs a view change now, but no test has a leader that restarts late. |
| sim `measureBlockInterval` | Needlessly weaker: it accepted any view in all three cases. The two without a restart require view 0 again. |
| sim `TestPowerLossAfterEachVoteGivesNoSecondVote` | As strict: the fence would hide a lost vote, so it now requires the vote in the WAL. |
| sim `TestRollingRestartAfterClockCorrectionKeepsDeciding` | Slightly weaker: the first certificate after the restart may take 3 s instead of 2. The rolling restart is unchanged. |
| sim `TestAPIPortTakesTimeForRefusals` | As strict: it counts the admissions of the stream under test. |
| consensus `restarted_leader_resumes`, clock `TestCorrectionOfAFastClockIsFollowedWithoutAPoll` | Deleted with their subjects: a restarted leader no longer resumes, and members without a poll are refused. |

The real client in the simulator and the fixes of stale answers changed these.

| Test | Verdict |
|---|---|
| sim `TestReviewLeaderCannotThrottleTheRebroadcastWindow/no_claim`, `TestGoodputAtFiveTimesTheCapacity` | The bounds and loads are the same, and the other scores are still checked. As expected failures they no longer limit how long the wait or how low the goodput may get. |
| sim's two strategies with withheld calls | The originals are expected failures. The passing copies differ only in that Byzantine members serve clients, which is a weaker attack. |
| client `TestColdAgreementAsksNearestMembers` | As strict: 104 ms for the read from f + 1 members, and three round trips for the list. |
| promises `submitNew` | As strict: the operation is recorded in the same way, and only the client's method differs. |

## Review of the new request path

A model that did not write the port read each test of the simulator, the pacemaker, the relays and the consensus core that the new request path changed or deleted. It ran the replacements.

### Limits that the port had loosened

| Test | Verdict |
|---|---|
| `TestFloodingPrincipalIsLimitedAndDelaysNobody` | Restored to 4,200 entries a second. |
| `TestLeaderLimitsTheCutsInFlight` | The port allowed 4 to 12 cuts. It now requires exactly 8. |
| `TestFetchedBaseChainSurvivesViewChanges` | In the port the other members fetched the cuts and committed them, so nobody fetched a base. It now builds the longest chain of large requests that members vote for, and requires a fetch of over 1 MiB. The limit of 1.2 s is unchanged. |
| `TestSecondNewViewOfAViewIsIgnored` | Restored to 2 s. The first leader now falls silent, since lost votes alone end a view only after 3 s. The planted bug still fails it. |
| `TestTimeoutAtTheDecidingVoteKeepsTheBlock` | Its delays must surround the commit timeout, which is now 3 s instead of 1.25. It is stricter in that some runs must end before that timeout and some after. |
| `TestSlowLeaderIsReplaced` | **Weaker in one case.** A leader that delays every cut by 200 ms is no longer replaced, and the longest wait is then 441 ms. One of 250 ms or more must be. Every wait must stay under 1.2 s instead of 1.5, or under 450 ms if the leader stays, and there are seven delays instead of three. |
| `TestForwardedObsoleteInputsDoNotDelayRequests` | It counted the members' votes too, and any input now causes a block. It counts the signatures of inputs, with the same limit, and requires that cuts named the obsolete ones. |
| The planted bug `fence one too low` | As strict. Members build only 12 heights above a commit QC, so 11 is now the highest fence that is unsafe. |
| The planted bug `no deduplication` | It went undetected, because the selection also leaves out logged requests. It now disables both checks. |

### Deleted tests

| Deleted | What it protected | Now |
|---|---|---|
| sim `TestInvalidBlockDoesNotBlockTheConsensusGoroutine` | Forgeries take no time on the consensus goroutine | Restored as `TestForgedBatchesDoNotBlockTheConsensusGoroutine` |
| sim `TestInvalidEntriesDoNotDisplaceLeadersBlock`, `TestOnlyTheLeaderAndTheRelaySupplyEntries` | A third member cannot spoil the leader's message | Restored as ordering `TestForgedCutOrBatchDisplacesNoGenuineOne` |
| sim `TestForgedTimedForwardsUseUpSendersBudget` | A forger's cost is bounded | It was not: each forger cost every member 64 signatures a second. Fixed, with ordering `TestLeaderTakesNoMoreInlineInputsOfAForger`. |
| sim `TestMemberThatHearsNoQuorumPassesNothingOn` | A partition causes no more traffic | Restored as ordering `TestOriginWithoutAQuorumSendsOneBatch` |
| sim `TestNewConnectionToTheLeaderCarriesTheWaitingRequests` | A lost connection causes no complaint | Restored as ordering `TestNewConnectionToTheLeaderCarriesTheTimedQCs`. A lost inline input goes in a batch after 2d. |
| sim `TestFollowerKeepsForwardsOnlyUntilALeaderCommits`, `TestNewLeaderProposesOneBlockOfBacklogUntilItsFirstCommit` | The start of a view | Restored as ordering `TestNextLeaderKeepsInlineInputsAndOpensItsWindowGradually`. A follower keeps at most 192 units of an origin. |
| sim `TestMemberDropsItsRelayWhenABlockIsSlowToCommit`, `TestMemberDropsItsRelayWhenATimedInputIsSlow` | A relay cannot cause a complaint | Restored as `TestMemberWithoutCutsOrItsRelaysQCsCommitsAndDoesNotComplain`, beside the attack `relays delay commit QCs`. A member that does not vote may now keep its relay, and asks its peers for the QCs. |
| sim `TestPeerThatMakesProgressGetsNoResentProposal` | A slow link is not loaded with copies | Restored as `TestPeerThatMakesProgressGetsEachCutAtMostTwice`. The second copy comes from another peer. |
| sim `TestRelayedProposalsDoNotThrottleAnHonestRelay` | No attack makes honest members throttle each other | Each of the attacks on ordering now checks that, and one has the largest fetches. |
| sim `TestUnexecutableProposalsDoNotRaiseTheTimeouts` | Useless work earns the leader no time | Restored as the attack `cuts after a gap name forged batches` |
| sim `TestMemberThatCannotReachTheLeaderPassesRequestsOnAtOnce` | Such a member's requests are ordered | The port's replacement checks the wait itself. |
| sim `TestLeaderOfFewPrincipalsHasHalfTheCostInFlight`, `TestLeaderOfSlowMembersHasLessInFlight`, the two `TestIdleLeader…`, `TestMembersPaceALeaderThatServesOnePrincipal`, `TestMembersAllowSuchALeaderHalfTheCostInFlight`; the transcript `cost_in_flight` | The work ahead of a request is bounded | The window of cuts and the selection bound it: `TestLeaderLimitsTheCutsInFlight`, ordering `TestCutFarBeyondTheWindowStopsNoTimer`, and state `TestFloodsNeitherDelayOtherPrincipalsNorFillABlock`. |
| sim `TestOneCopyOfAProposalCrossesEachLink`, `TestNewLeaderSendsItsFirstBlockDirectly`, `TestLeaderCannotGetRelayIgnored`, `TestLeadersCopyOfARelayedBlockIsNotVerifiedAgain`; six tests of package relay | Proposals through relays | Gone while cuts travelled directly, and [restored](#weaker-and-restored) since. Every run still fails if one honest member penalizes another. |
| sim `TestPredictedHeaderWithOtherEntriesDoesNotStopTheNextLeader`; the transcript `foreign_header` | A leader's entries under another's header | Gone: a member takes a block only for a QC. The transcript `invalid_blocks` has wrong entries in a fetched one. |
| pacemaker `TestNewLeaderMustCommitSoon`, and the causes `idle and silent` and `expired block` | A mute leader is replaced | Ordering `TestLeaderOwesAFirstCutAndOneInEachIdleInterval`, and sim `TestExpiredProposalsAreAbandonedAtOnce` |
| pacemaker `TestCostlyBlocksExtendTheCommitTimeoutWithinALimit`, `TestBusyHostsAreOwedLess`, and the cause `silent on slow machines` | Timeouts on slow machines | Restored as two causes and `TestBusyHostsRaiseTheTimeoutButNotItsUsualValue` |
| pacemaker's five tests of a shared or a new leader's extension, and its two of the service rate | Allowances for a leader that executes | Gone: the leader's duty does not depend on the load. Sim `TestTenCensoringLeadersAreReplacedInTime` checks the sum. |
| pacemaker `TestSealRestartsNoTimer`, `TestLeaderKeepsItsTenureAtAMemberThatLeftAlone` | Seals give a leader no time | A seal now ends the timers, and is refused in a view's first 2T. The attack `seals void the manifests` checks the bound. |
| pacemaker's three tests of overdue time | A leader that is always nearly late is replaced | **Gone, and the behaviour too.** [That bug](bugs/consensus/nearly-late-leader-stays.md) has what it cost. |
| The disabled rules for obsolete inputs and for the consensus goroutine | That their tests can fail | Restored. That for the chain in flight had no rule left to disable. |

A liveness run excuses the handover that a fence and withheld votes force. It required that nothing was committed since the fence began, which a vote from before the restart could falsify. It now requires a fence and 200 ms without a commit.
`TestLostVotesAndCutsAreResent` passed without retransmission, because the cut for the request's batch repaired the loss. It now also loses that cut's messages.

### Disabled rules whose tests passed

| Rule | Verdict |
|---|---|
| Members vote for no block with a distant time | `TestCutWithDistantTimeGetsNoVote` restarted the members, whose fences then kept them from voting at all. It now pauses them, and requires votes for a cut with the right time. |
| Preverifications in flight are bounded | Only blocks from the WAL still need one. The transcript `long_chain` has that case now. |
| Blocks below a QC stay cached | A second call had made the disabled one redundant. The record now disables the rule itself. |
| A new block is not exempt from the cost limit; a refused proposal is judged again under a QC | Deleted with their code. A member executes no block that it has not built or that lacks a QC, and the builder always applies the limit. |

## Review of the tests that left after the fourth release

By a model that wrote none of these changes, against `12dbf6b1` or the test's first form. It compared the texts, unless a row names a planted bug.

| Test | Verdict |
|---|---|
| audit `TestMirrorThatIsAheadAgesWithItsFiles` | Weaker, and restored in `TestMirrorOfVersion1HasAnUnknownAge`. An undated mirror still ages by its files, and no test read that. It fails if the time of the files is ignored. |
| policy `TestMisspelledObligationIsRefusedOnlyInANewPolicy` | Stricter: every old name keeps its expectation under rules version 4, and all are refused in a new policy. |
| state `TestMisspelledAnnotationIsNotInstalledAndBlocksNoSwitch` | Stricter: the same steps for three texts, and it starts a successor where it only built a genesis. |
| state `TestPolicyCostProblemPredictsTheRefusalOfRequests` | As strict: the same three policies, with the denial that replaced the refusal. |
| clock `TestOutageThatHidesAClockCorrectionIsCounted`, replica `TestLogTimeIncludesAHaltBeforeARestart`, archive `TestDamageWithAnUnchangedListingIsAGapBeforeItsScrub` | Each was an expected failure that asked for a fact which no member has, and so guarded nothing. Its successor has the same state, and must pass. |
| clock `TestCorrectionOfAFastClockIsFollowedWithoutAPoll` | An expected failure beside members of an earlier release, which are now refused. |
| cli `TestRemovalKeepsTheLastCopyOutsideTheArchive`, `TestRefusalAllowsForAMemberOfAnEarlierRelease` | Deleted with `CheckLocalCopies`, their only subject. The holders replace it; see [their review](#review-of-the-holders-and-the-retiring-machines). |
| client `TestMemberProvesTheApproversBeforeItAdmitsARedemption` | Deleted with the search at admission. `TestRedemptionWithoutApproverProofsNeedsTheSurplusApprover` has both of its forms, and `TestMembersProveTheApproversOfAReleasedCouncil` the denial and the resumption on real members. |
| state `TestRedemptionNeedsAValidCertificate` | Required: the QC of a recent approval is no longer read. The old assertions run under the latest rules, for an approval from before them. `TestForgedCitationIsNeverOrdered` covers recent ones. |
| roster `TestErrorsNameTheRowAndCause` | Required: a person without a key is now valid. A key under another header, and a footer that reads as such a person, are refused. |
| lab `TestTargets` | As strict: each old scenario has the same or a lower limit in the catalog. `leader-slow` and `leader-censors-site` still allow 1.5 s, which is above the bound of 1.2 s for one Byzantine leader. |
| history `TestMembersDeleteAndANewOneJoins` | As strict: the added wait has the test's usual timeout, and no assertion changed. The race that it avoids is a known issue in the README. |

The backfill at the speed of the link and the shorter interval of snapshots changed these.

| Test | Verdict |
|---|---|
| statesync `TestBackfillIsCountedAndThrottled` | Stricter: every frame must be charged, where half was enough. It allows the 8 bytes of each segment's first height. |
| statesync `TestBackfillRateGrowsWithTheGap`, audit `TestEveryDamagedFileOfAMirrorIsReportedAndRepaired`, logstore `TestDamagedSnapshotIsNeverReturnedAndCanBeReplaced` | As strict: they expect the new maximum rate and the new interval. |
| archive `TestScanOfAnEvictedSegmentStreamsItsFrames` | Stricter: one search for the object in place of two. |
| audit `mixedPolicy` | Stricter: it named a role that nobody had and permitted no redemption, so every review of an action and every redemption in those tests was denied. |

## The client's load reports

Written by the model that made the change, and not reviewed. No test of package `client` changed a limit, a load or a seed.

| Test | Change |
|---|---|
| client `TestWithheldCallsMeetBoundBesideSlowLeaderOfBusyCouncil`, `TestStartOfOverloadIsNotAmplifiedByLightClients`, `TestClientReplacesSilentConnectionsAfterAnOutage` | Expected failures that are now plain tests. |
| sim `TestOpenViolations` | Deleted, since it had no case left. Its three strategies of withheld calls are in `testdata/strategies`. |
| The mock council of `apitest` | It reports the age of its oldest queued request, and an overload while it sheds everything or holds 375 ms of work. `ShedPrincipal` is refused with `ErrBacklog`, as by a real pool. |
| The simulator's withholding members | They report no delay, and so invite every copy. |
| 17 unit tests of `failover`, and the 3 of `admission` on spare capacity | Deleted with the token budget, the probe, the parking of calls, the leader's site and the congestion table. `copies_test.go`, `liveness_test.go`, `route_test.go` and `load_test.go` test the new rules. |

## Second review of the new request path

By a model that wrote neither the request path nor its client, against the last commit before their merge. It compared the texts, unless a row names seeds or a run.

### Weaker, and restored

| Test | Verdict |
|---|---|
| sim `TestGoodputAtFiveTimesTheCapacity` | As an expected failure it tried 32 seeds, and as a plain test it ran one. It failed at three of the seeds 2 to 16: twice by a wait of 256 or 275 ms after the load, and once with 2,440 certificates a second. `TestFiveTimesTheCapacityMeetsItsBoundsAtAnySeed` is the expected failure again. |
| The simulator's tests of relayed proposals | They were deleted because cuts travelled directly, and large cuts then went through the relays without a test. Restored with the old limits: `TestOneCopyOfALargeCutCrossesEachLink`, `TestNewLeaderSendsItsFirstLargeCutDirectly`, three cases of `TestByzantineRelaysCostOneShortDelay`, and the delayed cuts of `TestSlowRelaysCauseNoViewChange`. The successor of the test of a throttled relay, `TestPaddedCutsAreNotPassedOn`, [failed](review-of-the-request-path.md). |
| mempool `TestAccountingHoldsAfterRandomOperations`, `TestOwnCopyOfEvidenceDoesNotOvertakeItsRequest` | Deleted, although the new pool has such sums and that rule. Both are restored, and pass. |

### As strict, or required by the design

| Test | Verdict |
|---|---|
| The simulator's other expected failures that became plain tests | They also went from 32 seeds to between one and four. At 15 more seeds each, these all passed: the strategies `overload-of-slow-hosts`, `slow-recovery-from-padding` and the two with a withheld call; the split of 31 members; `no_claim`; one case of `TestReviewBatchesOfAnIncidentAreNoSaturation`; and `TestPrincipalAboveItsShareEarnsTheLeaderNoCredit`. |
| sim `TestSlowLeaderIsReplacedOrWithinItsBound`, and the pacemaker's commit timeout of 3 s | Weaker as mechanisms, as the first review says, and as strict about the promised waits. A leader that gets an unbuildable cut accepted now gains 3 s, so `isBacked` must refuse every such cut. |
| The simulator's checker and CPU times | Required. The checker finds forgeries and wrong times in the blocks that members build, and adds a check that they build the same one. Inputs are charged when a job parses them. |
| consensus `invalid_blocks` | Required: a forged request can only arrive in a batch or a cut. The planted bug `builder that skips signatures` covers that. |
| The rest of the earlier mempool's tests | Their subjects are gone: forward windows, timed inputs, rebroadcasts and the leader's queue. Fairness is now tested in `state/selection_test.go`, and admission in `pool_test.go` and `share_test.go`. |
| state `TestLargeInputGetsATurnBesideFloods` | It allows 160 blocks instead of 4, beside costly floods. Beside the old ones, `TestCostlyFirstInputsGoBeforeTheExcessOfFloods` requires the first block. |
| client's three expected failures that became plain tests | As strict: the same loads and limits. |
| `apitest` | Required: like a real member, it refuses one principal with `ErrBacklog`. The simulator's strategies with a withheld call have real members. |
| failover's tests of hedges, tokens and sweeps; admission's of spare capacity | Gone with their rules. Each limit on copies, timers and frozen members has a successor, and no limit in package `client` changed. Nothing had a member refuse a read for overload, which [stalled it](review-of-the-request-path.md). |
| failover's two tests of the window's backlog | As strict: both latencies give the largest growth factor. |
| member `TestOnlyFloodingPeersAreReadSlowly` | Required: a follower now keeps forwards, so it reads them as fast as a leader. A flood of them is still slowed. |
| wire `TestForwardedInputDoesNotAliasFrame` | Required: a member keeps a whole message, whose size is limited, and no longer one input of it. |
| lab's case `stalled WAL`, now `TestCouncilDecidesWithoutTheLeadersWAL` | Stricter. The stall is as permanent, starts earlier, and every request must still be certified. The view change only showed that the fault happened, and a cut needs no fsync. The second stall shows it now. |
| lab's scenario `every-fault` | Required: three more seconds for the new kind of fault. |
| promises `model.go` | Stricter: each decision must also have the predicted attempts and acknowledgment term. The one new acceptance is a revocation that ends further attempts, which the model predicts exactly. |
| audit `TestMirrorOfVersion1HasAnUnknownAge` | Stricter: it requires each warning on both sides of the hour, and `stale` in all four cases. |

## An altered retry by an expired principal

`TestPromises` failed once in its check of refusals. Its load had drawn the request of a temporary engineer for an altered retry, after that engineer's expiry. The member answered `REVOKED`, as it must, because a conflict would
show the logged request to an inactive key. The check allowed that only for suspended contractors. Every temporary engineer's scenario now ends with such a retry, which failed the old check in both of two runs.
The check accepts the refusal only for a logged ID, and outside the principal's period.

## Every test of the fourth release that is gone

By a model that wrote none of the product. It compared the names of the test functions of `12dbf6b1` and `985428ab`, of which 179 are gone. It read the old test where a name left a doubt, and did not rerun the old workloads.
Ten are in [an earlier review](#review-of-the-tests-that-left-after-the-fourth-release). These 24 have a direct successor:

| Gone | Successor |
|---|---|
| sim `TestLeaderThatSplitsProposalsIsConvictedAndReplaced` | `TestLeaderThatSplitsCutsIsConvictedAndReplaced` |
| sim `TestProposalWithDistantTimeGetsNoVote` | `TestCutWithDistantTimeGetsNoVote` |
| sim `TestLostVotesAndProposalsAreResent` | `TestLostVotesAndCutsAreResent` |
| sim `TestFormerLeaderCannotSupplyBlocks` | `TestFormerLeaderCannotSupplyCuts` |
| sim `TestLeaderThatOrdersOnlyTimedRequests` | `TestLeaderThatOrdersOnlyBatches` |
| sim `TestSlowLeaderIsReplaced` | `TestSlowLeaderIsReplacedOrWithinItsBound` |
| sim `TestLeaderLimitsTheBlocksInFlight` | `TestLeaderLimitsTheCutsInFlight` |
| sim `TestInvalidBlockDoesNotBlockTheConsensusGoroutine` | `TestForgedBatchesDoNotBlockTheConsensusGoroutine` |
| sim `TestOneCopyOfAProposalCrossesEachLink` | `TestOneCopyOfALargeCutCrossesEachLink` |
| sim `TestNewLeaderSendsItsFirstBlockDirectly` | `TestNewLeaderSendsItsFirstLargeCutDirectly` |
| sim `TestPeerThatMakesProgressGetsNoResentProposal` | `TestPeerThatMakesProgressGetsEachCutAtMostTwice` |
| sim `TestMemberThatCannotReachTheLeaderPassesRequestsOnAtOnce` | `TestMemberThatCannotReachTheLeaderGetsItsRequestsOrdered` |
| sim `TestRelayedProposalsDoNotThrottleAnHonestRelay` | `TestPaddedCutsAreNotPassedOn` |
| sim `TestBacklogOfASplitReplacesNoLeaderOfThirteenMembers` | `TestBacklogOfASplitReplacesNoLeaderOnSlowHosts` |
| sim `TestOpenViolations` | `TestKnownStrategiesMeetTheirBounds` |
| pacemaker `TestLaggingMemberDoesNotComplainOfAnExpiredBlock` | `TestLaggingMemberDoesNotComplainOfAnOldCut` |
| pacemaker `TestNewProposalsShowThatTheLeaderIsReachable` | `TestNewCutsShowThatTheLeaderIsReachable` |
| evidence `TestSplitProposalIsFoundBeforeSettleTimeout` | `TestVoteForAnotherBlockIsFoundBeforeSettleTimeout` |
| byzantine `TestCorruptRelayedAltersACopyUnderTheLeadersVote` | `TestCorruptRelayedAltersAnotherMembersBatch` |
| byzantine `TestSlowRelayedDelaysOnlyOtherMembersProposals` | `TestSlowRelayedDelaysOnlyOtherMembersBatches` |
| mempool `TestAccountingReturnsToZero` | `TestAccountingHoldsAfterRandomOperations` |
| mempool `TestEvidenceGoesToEveryMemberAndActsAtOnce` | `TestEvidenceIsAdmittedAndObservedInAnOverload` |
| client `TestLargeBacklogSleepsUntilItCanAdvance` | `TestShedBacklogCostsFewTicksAndRetries` |
| client `TestAnsweredAttemptIsNotSentAgain` | `TestCallWithAnUnverifiedAnswerIsNotSentAgain` |

The successor for evidence is new: no test had a pool admit evidence in an overload, or act on it at once. The other tests went with their mechanisms:

| Mechanism | Gone | Promise | Kept by |
|---|---|---|---|
| The client's tokens for copies | client `TestCallEarnsTwentiethOfToken`, `TestCopyRateIsBoundedWhateverTheTokens`, `TestHedgeAtEndOfStallEarnsNothing`, `TestSlowCouncilCancelsBurst`, `TestBacklogLeavesReserveForOtherPrincipals`, `TestLongSweepDelaysNextSweep` | Copies are bounded, and shared between principals | `TestCopiesAtAFaultyMemberAreBoundedAndSharedBetweenPrincipals`, `TestStallCausesNoCopyAndFewQueries`, `TestRisingLatencyIsNotAmplified` |
| Its pings and the leader's site | client `TestFirstPingFollowsTheCouncilLatency`, `TestSubmissionAtWholePoolNeedsNoPing`, `TestSilenceRunsFromLastAnswerWhileOthersAreDue`, `TestStallDoesNotExcuseSilenceAtLeaderSite`, `TestHeaderOfRemovedLeaderClearsLeaderSite`, `TestCallsOfSilentMemberFollowSwitchWithoutTokens`, `TestClientLeavesSiteOfLaggingMember`, `TestHedgeAvoidsTriedSiteAndSheddingMember` | A call leaves a silent member and its site | `TestCallsLeaveAFrozenMemberInAStall`, `TestLateCallGoesToAnotherSiteAndThenToThePool`, `TestTimelyCallsCauseNoQueryAndNoTick`, `TestFrozenLeaderSiteDelaysNoCallPastViewChange` |
| The API's table of congested streams | api `TestColludingPrincipalsCongestOnlyTheirOwnStreams`, `TestLateSubmissionCongestsMemberForLimitedTime`, `TestOnlyStallWithDrainedBacklogEndsCongestionEarly` | A flood does not make a member report an overload | `TestBacklogOfAPrincipalIsNoOverload`, `TestStallNeedsAWaitingRequestAndNoCommit` |
| The pool's budgets and reserves | mempool `TestBasesFillASecondBudgetAndNoMore`, `TestCongestionLimitsTheBudgetToWhatTheMemberCompletes`, `TestEachFloodGetsFourFifthsOfWhatRemainsFreeOrOneInput`, `TestFirstBurstGetsNoMoreThanAKnownFlood`, `TestReserveOfPrincipalsWithinTheirSharesIsLimited`, `TestShedPrincipalCountsAsOverItsShare`, `TestPrincipalIsShedOnlyBehindABacklogThatTheLeaderServes`, `TestHeldRequestsExpireOnlyUnderSteadyCommits`, `TestHeldRequestsGetAsLongToDrainAsTheStallLasted`, `TestDemandCountsEachInputOnce` | Floods leave room for others, and a stall sheds nobody | `TestFloodsInAStallLeaveMemoryForOthers`, `TestFullBlocksLimitTheBatchesAndThenThePool`, `TestTenFloodsStartWithSmallWindows`, `TestBacklogOfAStallThrottlesNobody`, `TestQueueThatTheBlocksDoNotDrainIsShed` |
| Forward windows and resending | mempool `TestBacklogIsNotResentAndFloodIsNotBroadcastAgain`, `TestBasesOfTheForwardWindowAreBounded`, `TestForwardHoldsAtMostABlock`, `TestForwardWindowGrowsWithProposalsAndHoldsAfterAViewChange`, `TestForwardWindowShrinksBesideOtherBacklogsAndKeepsTheOrder`, `TestForwardedRequestsExpireUnlessTheyAreTimed`, `TestLeaderDropsUntimedForwardsThatOutlastTheirSendersWait`, `TestLostInputsAreResentAtGrowingIntervals`, `TestProposedInputIsResentOnlyToANewLeader`, `TestBurstOfForwardsToATimedLeaderIsNotDelayed`, `TestForwardsAreRateLimitedOnlyWhileTheLeaderIsTimed`, `TestPeersTimedInputIsResentOnANewConnection`, `TestPeersInputsAreForwardedOnlyOnATickAndIfNotProposed`; sim `TestNewConnectionToTheLeaderCarriesTheWaitingRequests`, `TestMemberThatHearsNoQuorumPassesNothingOn`, `TestFollowerKeepsForwardsOnlyUntilALeaderCommits` | A lost request is ordered, with bounded traffic | `TestInputGoesInlineOnceAndIsBatchedUnlessABlockOrdersIt`, `TestOriginCertifiesWhatTheLeaderLeftOut`, `TestOriginWithoutAQuorumSendsOneBatch`, `TestFloodsLeaveRoomInTheManifest` |
| The leader's verification of forwards | mempool `TestLeaderWithFullBlocksVerifiesOnlyTimedInputs`, `TestNewLeaderVerifiesOneJobOfForwardsBeforeItsFirstBlock`, `TestSurplusDoesNotDelayPrincipalWithoutQueuedInputs`, `TestTimedInputWaitsBehindOneJobOfASlowLeader`, `TestCopiesAreVerifiedOnceAndForgeriesDisplaceNone`, `TestCostlyInputsTakeOneJobAtATime`, `TestInputThatIsCommittedDuringItsVerificationIsNotTimed`, `TestLeaderVerifiesABacklogOnlyAsItProposesIt`, `TestLeaderVerifiesTimedInputsBeforeItsBacklog`, `TestOnePeersFloodDisplacesNothingOfAnother`, `TestOnlyTheLeaderVerifiesForwards`, `TestUnorderableInputsCostNoVerification`, `TestVerificationIsBoundedAndFair`, `TestUnsignedInputsDelayNoOtherPeersInput`, `TestRefusedFleetsAreNotCheckedOnTheConsensusGoroutine`; sim `TestForgedTimedForwardsUseUpSendersBudget`; wire `TestForwardedInputDoesNotAliasFrame` | Forgeries and replays cost bounded work and memory, and displace nothing | `TestForgeriesTakeNoTurnAndCostBoundedVerification`, `TestInventedPrincipalsCostABlockBoundedWork`, `TestForwardedObsoleteInputsDoNotDelayRequests`, `TestFloodOfManifestsIsBoundedAndNotParsed`, `TestLeaderTakesNoMoreInlineInputsOfAForger` |
| The leader's queue | mempool `TestBlockStaysWithinItsLimits`, `TestLastInputMayExceedTheLimitsButNotMaxBlockCost`, `TestCostlyInputsGoInSmallPortions`, `TestInputThatExpiresInTheQueueIsDropped`, `TestInputsThatMissTheirBlockCanBeProposedAgain`, `TestPrincipalGetsHalfMoreThanItIsOwed`, `TestPrincipalsGetEqualCostInAFullBlock`, `TestProposedInputIsQueuedAgainOnlyAfterAViewChange`, `TestQueueServesClassesInOrderAndPrincipalsInTurn`, `TestShareDoesNotPayForARefusedInput`, `TestNewLeaderProposesARejoinBeforeItsDeadline` | A block is bounded and fair, with urgent requests first | `TestFloodsNeitherDelayOtherPrincipalsNorFillABlock`, `TestManyPrincipalsFillABlockWithUrgentAndOldRequestsFirst`, `TestLargeInputGetsATurnBesideFloods`, `TestInputThatTheStateNoLongerAllowsIsRefused`, `TestNewLeaderProposesARejoinAfterThreeDeadlines` |
| The cost in flight | mempool `TestTimedFloodStaysWithinTheCostInFlight`, `TestUntimedFloodWaitsForTheCommitOfAnOverdueInput`, `TestUntimedInputsLeaveRoomInFlightForTimedOnes`, `TestTimedInputsNeedNoRoomInFlight`, `TestMembersPaceOnlyALeaderThatServesFewPrincipals`, `TestSpareCostExceedsThePaceOnlyUnderABroadLoad`; sim `TestIdleLeaderProposesOneFullBlockOfUntimedInputs`, `TestIdleLeaderStartsWithOneFullBlockInFlight`, `TestLeaderOfFewPrincipalsHasHalfTheCostInFlight`, `TestLeaderOfSlowMembersHasLessInFlight`, `TestMembersAllowSuchALeaderHalfTheCostInFlight`, `TestMembersPaceALeaderThatServesOnePrincipal`, `TestNewLeaderProposesOneBlockOfBacklogUntilItsFirstCommit`; peers `TestUnitDelayIsCappedAndExpires` | The work ahead of a request is bounded | `TestLeaderLimitsTheCutsInFlight`, `TestNextLeaderKeepsInlineInputsAndOpensItsWindowGradually`, `TestLeaderThatPadsItsBlocksDelaysNobodyForLong` |
| Samples and rebroadcasts | mempool `TestPeersWithOldSamplesShareTheRebroadcastWindow`, `TestRebroadcastWindowShrinksOnSlowMachines`, `TestStarvedFloodTakesOneSampleAndDelaysNoOther`, `TestWaitWithoutAQuorumOpensNoRebroadcastWindow`, `TestBacklogIsNotRebroadcastDuringViewChanges`, `TestBusyMemberSendsItsCopyAtOnceWithoutACopyDelay`, `TestInputIsNotRebroadcastBeforeItsTimeout`, `TestOneSampleStandsForAllSlowInputs`, `TestProposedInputDoesNotUseTheRebroadcastWindow`, `TestRebroadcastWindowOpensWhenTheLeaderServesOnlyTheSample`, `TestRebroadcastWindowTakesOneInputOfEachPrincipalAndThenTheOldest`, `TestHeldInputIsNoProbe`, `TestTimedInputsAreLimited`, `TestColludersCannotHoldEveryTimer` | All honest members time a censoring leader | `TestLeaderIsTimedOnAQCThatItHasBeenOffered`, `TestReviewColludersCannotHoldTheSample`, `TestColludersCannotMakeAnHonestMemberFlood` |
| Deadlines of single requests | mempool `TestCostlyInputMayWaitForItsTurn`, `TestFloodGetsALongerDeadlineUnderANewLeader`, `TestInputAfterASlowOneIsTimedFromItsStart`, `TestLeaderIsNotTimedOnWhatItMayRefuse`, `TestNewLeaderGetsANewDeadlineThatSaturationDoesNotMove`, `TestOnlyTheDebtOfTheLastCostlyInputDelaysANewTimer`, `TestPastServiceIsNoProgress`, `TestProgressDoesNotRestartTheTimerOfAProposedInput`, `TestProgressMovesTheDeadlinesOfATimedInput`, `TestRejoinIsNotTimedJustAfterItsRateLimit`, `TestTimerIsInheritedFromALeaderChangeUntilItsCommit`; pacemaker `TestBusyHostsAreOwedLess`, `TestLeaderServesTheHighestRateThatAMemberDemands`, `TestServiceRateStaysUnderTheCapacity` | A censor is replaced, and a busy correct leader is not | `TestPastServiceDoesNotJustifyCensorship`, `TestLeaderCannotHideBehindAWindowOfOtherCuts`, `TestSlowCommitsNeverCountAgainstTheLeader`, `TestRejoinAtItsRateLimitDoesNotReplaceACorrectLeader` |
| Timers during the check of a change set | mempool `TestLargeChangeSetWaitsForItsCheck`, `TestFastChangeSetCheckPausesNoTimer`, `TestRepeatedChangeSetChecksCannotPauseATimer`, `TestRequestBehindASlowChangeSetCheckIsNotLate`, `TestLargeChangeSetIsNotTimedBeforeThisMemberHasCheckedIt`, `TestTimedLargeProposalHasACheckTime`; pacemaker `TestCostlyBlocksExtendTheCommitTimeoutWithinALimit` | The check replaces no leader, and shields no censor | `TestSlowChangeSetCheckReplacesNoLeader`, `TestCensoringLeaderIsReplacedAfterAChangeSetCheck`, `TestSmallChangeSetDoesNotHideSlowMachines` |
| A new leader's extensions | pacemaker `TestBusyCouncilExtendsANewLeadersDeadlineByItsWork`, `TestConsecutiveLeadersShareTheDeadlineExtension`, `TestLeaderWithoutAnExtensionGetsMoreTimeOnlyForItsFirstDeadline`, `TestNewLeaderGetsMoreTimeOnlyWhileAVoterLacksEarlierBlocks`, `TestOnlyALeaderThatCommitsGetsTheExtensionBack`, `TestNewLeaderMustCommitSoon`, `TestSealRestartsNoTimer`, `TestLeaderKeepsItsTenureAtAMemberThatLeftAlone`; sim `TestUnexecutableProposalsDoNotRaiseTheTimeouts` | Ten bad leaders in a row stay within the bound | `TestTenCensoringLeadersAreReplacedInTime`, `TestLeaderOwesAFirstCutAndOneInEachIdleInterval`, `TestFullWindowDoesNotExtendANewLeadersDeadline`, `TestOrderingAttacksStayWithinTheBounds` |
| Overdue time | pacemaker `TestOverdueTimeAddsUpAndDrains`, `TestOverdueTimeDoesNotAddUpDuringStartUp`, `TestSlowQuorumAndHighLoadExtendTheOverdueTimeout` | A leader that is always nearly late meets the p99 or is replaced | `TestLeaderThatIsAlwaysNearlyLateMeetsItsBound` |
| Proposals through relays | relay `TestLeaderBypassesALateRelayOnce`, `TestMemberDropsARelayThatTheLeaderHadToBypass`, `TestMemberThatChangesItsRouteGetsTheProposalsInFlightOnce`, `TestRecipientsOfAProposal`, `TestRelayForwardsEachOfTheLeadersProposalsOnce`, `TestRelayForwardsProposalsWithinItsByteBudget`; sim `TestLeaderCannotGetRelayIgnored`, `TestLeadersCopyOfARelayedBlockIsNotVerifiedAgain`, `TestMemberDropsItsRelayWhenABlockIsSlowToCommit`, `TestMemberDropsItsRelayWhenATimedInputIsSlow` | A faulty relay costs one short delay | `TestLeaderSendsALargeCutToOneMemberOfAnotherSite`, `TestRelayIsDroppedOnlyIfItWithholdsACutThatAPeerHasSent`, `TestByzantineRelaysCostOneShortDelay`, `TestMemberWithoutCutsOrItsRelaysQCsCommitsAndDoesNotComplain` |
| Entries that the leader supplies | sim `TestInvalidEntriesDoNotDisplaceLeadersBlock`, `TestOnlyTheLeaderAndTheRelaySupplyEntries`, `TestPredictedHeaderWithOtherEntriesDoesNotStopTheNextLeader` | No member can spoil a correct leader's block | `TestForgedCutOrBatchDisplacesNoGenuineOne`, `TestBlockDependsOnlyOnItsParentAndDraft` |

Two promises that the fourth release kept were expected failures at `985428ab`, with their limits unchanged: that on a nearly late leader, and the strategy `costly-padding-beside-an-overload`. Both have passed again since.

## Review of the last changes before `985428ab`

By the same model, from the texts.

| Test | Verdict |
|---|---|
| mempool `TestFloodUsesSpareCapacityUntilACongestion`, `TestFloodsShareTheBudgetAndSpareAPrincipalWithinItsShare` | Required: the target fell to 53%, and each range is as narrow as before. But the second now lets a flood fall a tenth below `minShareRate`, which the manual gives as a floor. The honest principal's rate is still exact. |
| mempool `TestQueueThatTheBlocksDoNotDrainIsShed` | Required: 140 to 150 inputs remain instead of 1, which is the documented 800 ms of half of the least share. |
| The client's deleted unit tests; sim `TestOpenViolations` | See above. Its three strategies run unchanged, beside the copies in which Byzantine members serve clients. No limit in package `client` changed. |
| The tests of retention and archives | As strict. Those in [the earlier table](#review-of-the-tests-that-left-after-the-fourth-release) expect the new exact values, and the others changed only a helper's signature. |
| The scenario `incident`, without equivocation | **Weaker, and the workload of a failing fault test was changed.** The guarantee of evidence does exclude a peer with 512 unsettled statements. But the journal also has a missed conviction 1.2 s after the flood had ended, and nobody found its cause. On later code, 46 runs of 46 with that pause had the conviction. `test/promises` still requires all ten convictions, from members that flooded in earlier rounds. |
| promises `checkAnswer`, for an altered retry of an expired principal | As strict. It accepts only `REVOKED`, for a logged ID whose altered request is not logged, and within 3 s of the bounds of that principal's own period. A certificate or a logged request still fails. |
| consensus `cached_blocks` | As strict: a member no longer builds the child of an untimely block, so the old form dropped a block that was never cached. Both disabled rules still name this transcript. |

## Members check proposals, and origins verify certificates

| Test | Change |
|---|---|
| client `TestSelfSignedProposalThatHidesAnAttributeIsNotAccepted` | It was an expected failure, and now requires the denial. |
| client's three other tests of harmful proposals | Their change sets have waivers, so that the members accept what `SubmitUnchecked` sends. `Submit` and `Review` must still report the problem. |
| Script `inherited_attributes` | The dry run exits 3 instead of 1, because the council would now deny the import. |
| state `TestRecentApprovalNeedsNoSignatureOfAMember` | Stricter: admission must refuse the unsigned certificate that a block's check passes. |

## Slow leaders

[slow-leaders](slow-leaders.md) has the changes of the product.

| Test | Change |
|---|---|
| relay `TestChoiceOfRelay/the leader` | The leader now uses a relay. Four more cases cover a new leader and a single site. |
| sim `TestOnlyCriticalSitesSendVotesBesideTheirBundles`, `TestRelaysThatSuppressVotesCostOneShortDelay`, `startDeferralScenario` | The relay of the leader's site is member 5 instead of the leader, so they observe that member and two of its users. No limit changed. |
| relay `TestRelayIsDroppedOnlyIfItWithholdsACutThatAPeerHasSent/the cut from the leader` | Stricter: the relay is now dropped in that case too, since the leader's site no longer gets cuts directly. A new leader's direct cut has its own test. |
| sim `TestOneCopyOfALargeCutCrossesEachLink` | 25 members must get each cut from a relay instead of 20, since the leader's site now does too. |
| sim `checkAgreement` | It skips a vote for the base of a new view, which no cut of that view has built. At seed 140, twin leaders signed two new views with different bases, and one cut at the other's base height. Other checks cover such votes as before. |
| pacemaker `TestEachCauseOfComplaintHasItsTimeout/no commit`, sim `TestTimeoutAtTheDecidingVoteKeepsTheBlock` | Stricter: the commit timeout is 1.14 s again instead of 3 s, and the delays surround that. |
| sim `TestLeaderThatIsAlwaysNearlyLateMeetsItsBound` | It is no longer an expected failure. The strategy and the bound are the same. |

## After the repairs of the shares

| Test | Change |
|---|---|
| sim `TestFiveTimesTheCapacityMeetsItsBoundsAtAnySeed` | As an expected failure it found no failure in 32 seeds, which took 750 s. It is now a plain test of three seeds with the same load and limits, and also limits the wasted commits. `-stress-seed` selects others. |
| sim `TestRecoveryFromCostlyPaddingBesideAnOverload` | It is a plain test of the same strategy at three seeds, and requires every bound. It passed at 16 seeds of 16. |

## Withheld calls

[withheld-calls](withheld-calls.md) has the changes of the product.

| Test | Change |
|---|---|
| sim `TestCallLeavesAPoolWhoseHonestMemberRestarts` | It is no longer an expected failure. The strategy, the seed and the bound are the same. The simulated API port now ends the streams of a member that does not vote, as the real one does. The earlier client still fails it. |
| admission `TestStallNeedsAWaitingRequestAndNoCommit` | A long delay is no stall while blocks are committed, because that rule is deleted. |
| failover `TestWindowFollowsTheSuccessesInAnOverload` | It passes a council delay of zero, and shares a helper with two new tests. Its assertions are the same. |
| failover `TestSwitchingRule` | One penalty now leads to the other member of the same site. A new case has two penalties, which lead to another site. |

## A script that assumed a fast run

`bad_input.txtar` expected its second valid request at index 2. A run of over a minute has a snapshot entry there, as a `sleep` of 70 s showed. It now counts the requests in an export.

## Review of the changes after `985428ab`

By the model that accounted for the tests that are gone. It read every changed or deleted line of a test, a fault schedule and a checker, up to `bf8aefdc`, and ran no planted bug for them.
The rows that their authors wrote above are accurate. No limit, load or seed of a fault test from before `985428ab` was loosened.

| Test | Verdict |
|---|---|
| sim `TestFiveTimesTheCapacityMeetsItsBoundsAtAnySeed` | Stricter at its three seeds, but no longer tries the other 29. |
| sim `checkAgreement` | Narrower only for the exact vote that a new view names. `checkVote` and the checks of QCs still apply to it. |
| failover `TestWithheldCallsGoToThePoolInALastingOverload`, itself newer than `985428ab` | Looser: the copies may follow the queue time by 200 ms instead of 100. It also covers two more latencies, of which one has a queue time of 400 ms instead of 1 s. |
| lab `TestExternalFaultMustNotDependOnTheLeader`, deleted; `incident.json` | Required: an external partition can now name the leader's site. The incident's does, at the same times, so it always hits the leader. |
| api's tests of the listener | As strict after the split of that package. The test of the remote budget has a constant site size of 7, and so no longer covers the counting of a site's members. |
| The tests of reused confirmations, and of `multiscalar` | They came and left with their code. |
| consensus `time_discontinuity` | Required: a small fleet costs 12 units instead of 36. |
| cli `acknowledge.txtar`, `helpdesk.txtar`, `review.txtar`; changeset `diff_test.go` | Stricter: each requires more of the output, and the first also a refusal without `--yes`. |

## A disabled rule that another attack shows

Without the rule "An inline input that no block orders goes in a batch", `leader_inlines_forgeries_in_place_of_requests` now stays within its bounds, probably because a late leader gets no inline requests.
The rule's check therefore names `acknowledgements_are_withheld_beside_a_flood_of_batches`, which waits 1.31 s without it, against a bound of 1.2 s. Neither attack has changed.

## Review of what the fifth release had loosened

By a model that wrote none of these changes. It ran each restored test.

| Test or workload | Verdict |
|---|---|
| promises `checkAnswer`, for an inactive principal | **Weaker, against the earlier review, and now stricter than before.** Its 3.5 s on each side of a period of 2 s covered every instant, a suspended contractor could be refused at any time, and a conflict passed after the expiry. `REVOKED` now needs a logged ID and a period or suspension that the model has accepted, with no staleness for the client. A conflict is a violation from 3.5 s after the expiry was certified. That [found a bug](bugs/api/expired-key-reads-through-a-conflict.md). `TestAlteredRetryGetsAConflictOnlyWhileItsPrincipalMayBeActive` has each limit from both sides. |
| promises `checkTiming` | Looser by this reviewer, in one case: a refused request is not timed for P7, as one that is built to be invalid never was. The altered retry of an expired principal had waited 5.6 and 5.9 s on separate machines, because a client waits 5 s for a member that withholds its refusal. The refusal of a valid request is still a violation. |
| The bounds | Restored in the manual: 4,500 units a second, 300 for a principal, the p99 under a leader that stays, urgent requests and ten equivocating leaders. The simulator had no load above 2,000 requests a second outside stress runs, and timed no honest urgent request. `incident_test.go` and the search now have both. |
| The scenario `incident` | It has its equivocation again. |
| The scenarios' targets | Every attack has the manual's bound or a lower limit, with gateways and with light clients, and redemptions count too. `leader-slow` and `leader-censors-site` went from 1.5 to 1.2 s, `ten-mute-colluders` from 5 to 3.5 s, and `leader-site-frozen-peak` from 1 s to 600 ms. `TestEveryAttackMissesATargetJustOverItsBound` keeps that so. |
| sim `padding-leader-beside-a-busy-principal` | Restored to 2,000 requests a second from 1,750. It passes at 4 seeds of 4. |
| sim `overload-of-slow-hosts`, as first written | Restored as `overload-of-slow-hosts-beside-floods`. It passes at 6 seeds of 6. |
| sim `TestStabilityUnderColluders` | Its constants were tuned on its one seed. All six cases also pass at the seeds 2 to 7, with a highest p99 of exactly the limit of 500 ms. |
| sim `TestRollingRestartAfterClockCorrectionKeepsDeciding` | Restored to 2 s from the restart. |
| sim `TestStartupGraceCoversLateLeader` | The old form was wrong once a restart of all members needed a view change. `TestLeaderThatRestartsLateCostsOneViewChange` has its restart and its limit, and allows exactly that view change. |
| provision `TestGenesisHoldsARegistryOfAnySize` | Restored to 80 MiB, except under `-short`. |
| sim `TestSlowLeaderIsReplacedOrWithinItsBound`; the pacemaker's tests of overdue time | The old ones required a mechanism, which no promise names. A leader may stay if the p99 is 450 ms, and the new test holds every wait to that. |
| sim `TestTimeoutAtTheDecidingVoteKeepsTheBlock`, state `TestLargeInputGetsATurnBesideFloods` | The commit timeout is 1.14 s again. Costly requests now have turns instead of a draw. |
| client `TestBadRequestIsRefusedOnceEnoughMembersAgree`, `TestColdHistoryTakesThreeRoundTripsAndAWarmOneTakesOne`, `TestDisputedEntriesDoNotDelayListPending` | The old ones were wrong, as the earlier review says: each required an answer from fewer members, or sooner, than a right answer allows. |
| evidence `TestSplitProposalIsFoundBeforeSettleTimeout` | Its promise is not kept, and `TestLeaderWithTwoCutsForOneHeightIsConvicted` is its expected failure. |
| sim `isBlockedByFence` | Looser twice, and required by the fence. With f members that withhold or delay their votes, and one more that may not vote in the view, only a view change gives a quorum. The second form adds delayed votes to withheld ones. The waits are still scored. It could hide a replacement by load during a restart, so `TestRestartInAnIncidentReplacesNoLeader` allows none. The handover is now a known issue. |
| lab `TestExternalFaultMustNotDependOnTheLeader` | Required: it demanded the refusal of what the lab now does. `TestExternalFaultHitsTheSiteWhoseLeadershipTheMembersRecorded` checks the site that such a fault hits. |
| relay `TestLeaderSendsALargeCutToOneMemberOfAnotherSite` | Stricter: it was renamed `TestLeaderSendsALargeCutToOneMemberOfEachSite`, with all five cases unchanged and a sixth. |
| The simulator's proposals | Weaker: `ignore-problems` skipped the logged checks. Simulated members now check and log as an API server does, and `TestApprovalOfAProposalIsOrderedOnlyAfterAnHonestCheck` has a Byzantine leader, f false checks and a restart. The random safety runs still propose only memberships, which need no check. |
| `test/cases` | Not restored. Nothing searches `proxy`, the archive, mirrors or upgrades at random. |

## Review of the changes after `c0ac8b2a`

By a model that wrote none of them. It read the changed and deleted lines of tests and checkers up to `8ae9d136`, and ran nothing. No test was deleted without a successor, and no fault test has a lower load or another seed.

| Test | Verdict |
|---|---|
| promises `checkTiming` | **Looser, after the check had failed, but the old form was wrong.** P7 covers honest requests. The only refusal that `checkAnswer` still accepts here is that of an inactive principal's altered retry. Conflicts are still timed. Only the minute of P6 now limits the wait for that refusal. |
| ordering `TestLateLeaderGetsNoInlineInputs` | **Looser for a first hold-down, which the product shortened from 2 s to 250 ms for speed.** The manual has the new value, and no bound rests on the inline path. The test checks the end from both sides, and requires the old 2 s at the fourth hold-down. |
| failover `TestSlowCouncilGetsCopiesInTwoRounds` | Required by the timeout for copies. At a delay of 400 ms the second round is still due at 600 ms. The case without a timer moved from 600 ms to 1.2 s, because its old expectation was the bug. |
| failover `TestOnlyTwoCopiesGoWithoutAReport` | As strict. At the old delay of 900 ms the timeout sent copies within the test's 400 ms. At 500 ms only the two tokens do, and the expected counts are the same. |
| client `TestWithheldCallsMeetBoundAtAnyDelayOfTheCouncil` | Stricter: it is no longer an expected failure, and adds a delay of 850 ms. Its clients have seen that delay for 2 s, so it does not cover one whose usual latency is still low. |
| `TestConfirmationFromAFastClockLastsNoLongerThanTheLimit`, moved from `certificate` to `enforce` | The old form was wrong: it wrote a false record itself, which no reader can detect. The new one has a guard write it, but checks only the record's time, and does not wait for the limit. |
| certificate `TestVerifierRefusesACouncilFileThatIsNotConfirmed`; wire `TestClockReplyCarriesItsFlags`, renamed | Stricter: each keeps its assertions and has more. |
| sim `TestRollingRestartAfterClockCorrectionKeepsDeciding` | Stricter: its 2 s count from the restart. |
| state `snapshot-v6.bin` | Required: a change set that no check reads no longer writes the row `checked state`, which is the only string that differs. Rules 6 are unreleased, and the fixtures of the earlier rules are unchanged. |
| state `TestChecksOfAProposalExpireOnlyAfterAnotherChange` | The old form was wrong: it required a check to outlast a new principal, which can disable a restriction. A check must now outlast a suspension, for a minute instead of one block. |
| state `TestPrecheckIsIgnoredOnceTheRegistryHasChanged` | Required: only a waiver lets both reviews share a block. It still requires the second to be stale. |
| state `TestProposalThatDisablesARestrictionIsNotInstalledWithoutAnAdmission` | As strict: a literal 5 s replaces the deleted constant. |
| state `TestUseOfBreakGlassStaysListedBehindAnyNumberOfLaterOnes`, replaced | An expected failure before and after. The new one requires that the displaced use can be acknowledged, and a passing test requires its count. None requires its listing. |
| state `TestLargeInputGetsATurnBesideFloods`, moved | Stricter: 44 blocks instead of 160, five times in a row. |
| audit `TestAuditReadsHeldSegmentsBeforeTheStart`; sim `TestLeaderWithTwoCutsForOneHeightIsConvicted` | Stricter: neither is an expected failure now. |
| consensus `restarted_leader_beside_a_liar`, `TestFenceCoversEveryEarlierVoteOfASmallModel` | Required: the transcript let a restarted leader cut a height again, which now convicts it. The model has the old condition for a member without its disk. |
| promises `checkAnswer`, `checkTimeline` | The first is stricter. The second computes the same condition in another way. |
| promises `recordRun` | It derives its keys before the start, and has the lab's setting for garbage collection. That shortens the measured waits, but changes no limit and no rate. |
| The lab's targets; sim `padding-leader-beside-a-busy-principal`, `observeCut`; provision `TestGenesisHoldsARegistryOfAnySize` | Stricter, or with a higher load. |
| Forged cuts in `ordering`, `sim`, `lab` and `test/membership`; the disabled rule of a restarted leader; `largest_test.go`; `links_test.go`; statesync `large_snapshot_test.go`; state `inheritance_test.go` | The same assertions, for a new signature, field or helper. |

## Every test of the fifth release that is gone

By a model that wrote none of these changes. Thirteen tests of `985428ab` are gone, and the reviews above cover three. It ran each test that it added or changed.

| Test | What checks its properties now |
|---|---|
| relay `TestBundleWaitsBrieflyForTheRestOfTheSite`, `TestSiteIsCriticalWhileItsBundlesCompleteTheQuorum` | Nothing has to: a relay forwards no vote, so none waits, and no site is critical. |
| relay `TestRelayTakesVotesDirectlyWhileBundlesAreLate` | A relay always takes votes directly: `TestChoiceOfRelay`. `TestMemberWaitsBeforeItTriesAnotherRelayOrTheSame` has a user's fallback and its return. |
| relay `TestVotesGoDirectlyOnlyWhereABundleWillNotDo` | `TestVotesGoToEveryMemberWithoutARelay` requires the recipients of its second case at all times. |
| sim `TestOnlyCriticalSitesSendVotesBesideTheirBundles` | `TestEachVoteGoesOnceToEachRelay` has the exact recipients. That is up to 248 votes between sites for a block, against 124 votes and 80 bundles, which is [the choice](responsive-relays.md) of the new design. |
| sim `TestRelaysThatSuppressVotesCostOneShortDelay` | **A gap, now closed.** `TestByzantineRelaysCostOneShortDelay` has its first limit of 150 ms, but nothing required 60 ms afterwards, or withheld only the commit phase. `TestRelaysThatSuppressVotesOrQCsCostOnlyOneDelay` has both, with the old loads and limits. |
| sim `TestVoteSplitBetweenBundlesIsConvicted` | `TestVoteSplitBetweenRelaysIsConvicted` has the same limits, and each vote reaches only one honest member. |
| client `TestDeviceConfirmsOnStreamsBeyondTheirLifetime` | Renamed `TestDeviceConfirmsByQueryFramesBeyondTheIdleTimeouts`, with the same counts. |
| client `TestFaultyConfirmStreamsDelayNoConfirmationForLong` | **Two gaps, now closed.** `TestFaultyQueryFramesDelayNoConfirmationForLong` had only one unsolicited answer, which was empty, and now also has a flood of valid ones. Its members all negotiate query frames, so `TestMembersWithoutQueryFramesDelayNoConfirmationForLong` has the case of an earlier release. |
| failover `TestWindowFollowsTheSuccessesInAnOverload` | Its limit by the successes [was a bug](bugs/api/client-withholds-its-own-calls.md), and `TestClientThatGetsLateAnswersFromAllMembersSendsEveryCall` requires the opposite. `TestWindowSkipsACallThatHasWaitedUntilJustBeforeItsDeadline` and `TestWindowAdmitsOldestCallAfterSuccessAndNewestAfterFailure` have the rules that remain. |

The same model looked again at the tests that those reviews call looser:

| Test | Verdict |
|---|---|
| operator `TestInspectReportsWhatASurvivorLacks` | The old pattern was wrong, since members log statements after the change. The wider one still refused every field of a loss, but accepted any entry in the WAL, even the change itself. No such entry may now hold a request. |
| failover `TestWithheldCallsGoToThePoolInALastingOverload` | Restored to 100 ms, and the copies take 25 and 45. The case with a latency of a minute has 110 ms, because the margin of an overdue call is itself 100 ms there. |
| promises `checkTiming` | The old form was wrong, and stays changed. `checkAnswer` reports every refusal that it leaves out, except that of an inactive principal's altered retry, which P7 does not cover. |
| ordering `TestLateLeaderGetsNoInlineInputs` | It stays. The 2 s were a constant of the product, and [a bug](bugs/consensus/stall-closes-inline-path-for-seconds.md) for a first stall. The test checks the present value from both sides. |
| sim `isBlockedByFence` | It stays. The old form called a view change wrong that [P7 requires](bugs/consensus/trickled-votes-outlast-a-fence.md). |

## Review of the changes after `31019870`

By a model that wrote none of the changes below. It read the changed and deleted lines of tests and checkers up to `e77d5c1f`, and ran nothing. No limit, load or seed of a fault test changed, and no test of `31019870` is gone.

| Test | Verdict |
|---|---|
| enforce `TestMiddlewareReportsNoSuccessWithoutACompleteResponse` | **Looser for a while, and restored.** Its handler was made to wait for its context, so that a fix could pass which certified an aborted call as a success. That fix and its own two tests are undone. |
| supervisor `TestGroupSignalDuringTheStartReachesTheCommandOnce` | Stricter: it is no longer an expected failure. It now runs only on Linux, where a second test shows the start without a gate. |
| audit `TestIndexedSearchFindsARefusedResultWithAFalseResource`; statesync `TestMemberFetchesHeldObjectsOfTheArchiveBeforeAHole`, `TestSuccessorClientGetsAnAnswerOverRoundTripsOfOverTwoSeconds` | Stricter: each must now pass, the last at its first attempt. A new expected failure shows what remains of each bug. |
| sim `TestFindingsOfTheSearchMeetTheirBounds/fleet-floods-beside-a-restart` | Required: the call now gets its certificate late, so the expected failure is its wait. The strategy is unchanged. |
| promises `checkOverloads` | Stricter: an overload beside more than f faults must now reach a council that decides. Its clients follow the membership beforehand, so more of it does. |
| doctor `TestNoDiskIsReleasedWhileExpiredEntriesAreKept` | The same expectations for a replaced machine, and none of a warning after a key rotation, which releases no disk. |
| roster `TestNewResourceThatStandsForSeveralIsRefused`, itself newer than `31019870` | Required: it accepts a name with a space before a second path, because valid names have that form. |
| client `TestListOfLeasesEndsWhileEveryBlockChangesThem`; audit's tests of the report's backlog; roster `TestRotaReplacesGrantsFromItsFirstShiftOn`; enforce `TestHTTPCallIsRepeatedOnlyAfterAKnownFailure`; two scripts of `cli` | The same assertions for the old inputs, and most have more cases. |
