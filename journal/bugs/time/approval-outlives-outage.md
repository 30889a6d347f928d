# In a log that was ahead, an approval did not age during an outage

A model that tested durability redeemed an approval of 5 minutes after an outage of 30, in a log that was an hour ahead.
The lead was computed from the tip alone, so without commits council time stayed within 20 s of the tip. A lost quorum had that effect without any restart.

The lead is now state of `clock.Clock`, which shrinks by 1% of the elapsed time. A member stores it in `data/log-lead`, and one without that file gets it from its peers.

Cost: if a quorum starts with slow clocks, and again with clocks that are less slow but still over a minute behind the log, the difference counts as an outage and the log moves ahead by it.

## The remainder

From rules version 5, such an outage [ends the approvals](../../time-discontinuity.md).

A stopped member cannot tell elapsed time from a correction of its clock. So two outages of the whole council are not fully counted, and each extends approvals by at most about the lead:

- The clocks are corrected during the outage. An outage of 30 minutes with a correction of an hour reads like an immediate restart with a correction of 30 minutes.
- The outage ends with the log under a minute ahead, or under 6 s for members that kept running. That reads like a restart after slow clocks were corrected.
  Keeping the lead there would move the log decades ahead, irreversibly, after one start with clocks at 1970. Running members must drop it too, to agree with those that restarted.

Telling these apart needs a time source that outlives the process and is independent of the wall clock. `CLOCK_BOOTTIME` is none, since the outage of a whole council is usually a power cut.
No cautious estimate exists either: the readings fit an outage of any length with a correction that is as much larger.

Tests: `TestLogThatIsAheadAgesWhileAllMembersAreStopped`, `TestLogThatIsAheadAgesWithoutAQuorum`, `TestCorrectionOfASlowClockIsNotAddedToCouncilTime`.

