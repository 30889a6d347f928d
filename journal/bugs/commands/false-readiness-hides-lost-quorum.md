# One member's false readiness suppressed `BulwarkQuorumLost`

- **Found by** a model that tested the [fix of that alert](quorum-alert-while-committing.md) with synthetic series.
- **Symptom.** A log that was ahead of the clocks had halted, and one member claimed to be ready. Neither `BulwarkQuorumLost` nor `BulwarkNoProgress` fired.
- **Cause.** Both dated the last block by the clock, so every block of such a log counted as recent.
- **Fix.** Both use `bulwark:min_block_age_seconds`, in which a block that the member also reported a minute ago is a minute old.
- **Test.** The last case of `deploy/alerts_test.yml`.
- **Cost.** In such a halt the two alerts take 90 s. With a scrape interval of over a minute, they may still miss it.
