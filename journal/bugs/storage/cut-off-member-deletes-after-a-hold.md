# A member that was cut off deleted for 5 s after a hold

**Found by** a model that read the fix of [the running deletion](hold-does-not-stop-deletion.md).

**Symptom.** A member that was cut off, and then began a deletion, removed its expired segments after the others had committed a hold. It could delete the archive's last copies in the same way.

**Cause.** It acted on any block that was up to 5 s old.

**Fix.** `Store.ConfirmDeletion` waits for a block that was built after the call, and then checks the limit. The store calls it between the move of its start and the removal of those files, so it removes no entry
that it still served when the hold was committed. The archiver calls it before each object, which limits an idle council to one object a second.

| Option | Verdict |
|---|---|
| A shorter age of the last block | An idle council commits once a second, so a window of seconds remains. |
| Confirm the hold to its administrator only after 5 s | That moves the promise and saves no entry. |
| A deletion that the log announces first | It needs a new kind of entry, which released auditors cannot parse. |
| Add the permitted skew of 3 s to the wait | It would take 53 hours more for the objects of seven years. Without it, a cut-off member still gets no later block, and only one that both lags and has a slow clock acts early, by that error. |

**What remains.** A request that is on its way when the hold is committed cannot be recalled, so each member can delete one more object.

**Tests.** `TestMemberThatIsCutOffBeforeAHoldRemovesNoSegment` and `TestMemberThatIsCutOffDeletesNoFurtherObject`.
