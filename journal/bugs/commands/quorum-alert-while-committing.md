# `BulwarkQuorumLost` fired while the council committed

- **Found by** a model that read the [fix of the fault margin](broken-link-misstates-fault-margin.md).
- **Symptom.** With 3 of 4 members and a broken link between the followers, requests were approved and only the leader was ready. For those metrics the alert said that nothing is approved. It did the same if too few members could be scraped.
- **Cause.** `bulwark:spare_members` only counted ready members.
- **Fix.** It is at least 0 while a member is ready and over n - quorum members report a block of the last 15 s. `BulwarkQuorumAtRisk` pages then.
  Block times alone would hide the halt of a log that is ahead of the clocks.
- **Test.** Two cases in `deploy/alerts_test.yml`.
- **Cost.** In a halted log that was ahead, one faulty member could suppress the page, until a [later fix](false-readiness-hides-lost-quorum.md).
